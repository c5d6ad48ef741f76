//! What an operator sees of guests.

use crate::support::{Cluster, eventually, expect};
use harbor::Harbor;

#[test]
fn status_and_the_metrics_show_a_guest_and_the_operator_can_drop_it() {
    let cluster = Cluster::up("--nodes 1");
    let guest =
        Harbor::connect(&format!("harbor://{}", cluster.nodes()[0]["guest"].as_str().unwrap())).unwrap();
    guest.atomically(|tx| tx.set_raw("berth", "Aurora")).unwrap();
    assert_eq!(cluster.redis::<String>(0, "GET berth").unwrap(), "Aurora");
    assert!(cluster.run("status").contains("1 guest."));
    assert_eq!(cluster.metric(0, "harbor_guests"), 1.0);

    let listed = cluster.json("guests")[0].clone();
    assert!(cluster.run("guests").contains(listed["address"].as_str().unwrap()));
    cluster.refuses("guests --drop 7", "no guest has seat 7");
    cluster.run(&format!("guests --drop {}", listed["seat"]));
    guest.atomically(|tx| tx.delete_raw("berth")).unwrap();
    assert_ne!(cluster.json("guests")[0]["address"], listed["address"]);
    drop(guest);
    eventually(|| expect(cluster.json("status")["guests"] == 0, || "it is still counted".into()));
}

#[test]
fn mending_walks_a_sound_cluster_and_changes_nothing() {
    let cluster = Cluster::up("--nodes 1");
    let pairs = String::from_iter((0..5000).map(|number| format!(" berth:{number} Aurora")));
    cluster.redis::<()>(0, &format!("MSET{pairs}")).unwrap();
    assert!(cluster.run("mend").contains("Mended 0 bad objects."));
    assert_eq!(cluster.redis::<usize>(0, "DBSIZE").unwrap(), 5000);
}
