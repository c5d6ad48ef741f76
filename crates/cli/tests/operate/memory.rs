//! The memory limit.

use crate::support::{Cluster, eventually, expect};

fn home_bytes(cluster: &Cluster) -> f64 {
    (0..3).map(|node| cluster.metric(node, "harbor_home_bytes")).sum()
}

#[test]
fn at_the_limit_writes_are_refused_none_is_lost_and_deleting_makes_room() {
    let cluster = Cluster::up_with("--nodes 3", |settings| settings.memory_limit_mb = Some(2));
    let cargo = "x".repeat(100_000);
    let load = |ship: usize| cluster.redis::<()>(ship as u16 % 3, &format!("SET ship:{ship} {cargo}"));
    let (loaded, refusal) =
        (0..200).find_map(|ship| Some((ship, load(ship).err()?))).expect("ten times the limit was accepted");
    assert_eq!(refusal.code(), Some("OOM"));

    cluster.run("cluster down");
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<usize>(0, "DBSIZE").unwrap(), loaded);
    for ship in 0..loaded {
        assert_eq!(cluster.redis::<String>(1, &format!("GET ship:{ship}")).unwrap(), cargo);
        cluster.redis::<()>(2, &format!("DEL ship:{ship}")).unwrap();
    }
    eventually(|| {
        expect(home_bytes(&cluster) < 1000.0, || format!("{} bytes are left", home_bytes(&cluster)))
    });
    eventually(|| load(0));
}
