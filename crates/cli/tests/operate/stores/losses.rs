//! Stores that are lost, put back or damaged.

use super::{await_keepers, copy, counted, files_under};
use crate::support::{Bank, Cluster, Samples, eventually, expect};
use serde_json::json;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

fn store(cluster: &Cluster, site: u16) -> PathBuf {
    cluster.dir().canonicalize().unwrap().join(format!("store-{site}-0"))
}

fn start_all(cluster: &Cluster) {
    cluster
        .config()
        .nodes
        .iter()
        .for_each(|node| _ = cluster.run(&format!("cluster start --node {}", node.id)));
}

/// Returns what `status` then says.
#[track_caller]
fn expect_refusal(cluster: &Cluster, words: &[&str]) -> String {
    eventually(|| {
        let status = cluster.run("status");
        assert!(status.starts_with("Not serving"), "{status}");
        let gives_up = status.contains("refusing to serve") || status.contains("cannot be rebuilt");
        expect(gives_up && words.iter().all(|words| status.contains(words)), || status.clone())
            .map(|()| status)
    })
}

/// Flips a bit in every copy of `text`. A cluster of three stores values as they are. Returns how many there were.
fn rot(folder: &Path, text: &str) -> usize {
    let rot_in = |path: PathBuf| {
        let (bytes, file) = (fs::read(&path).ok()?, fs::File::options().write(true).open(&path).ok()?);
        let places = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(text.as_bytes()));
        let count = places.map(|at| file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap()).count();
        file.sync_all().map(|()| count).ok()
    };
    files_under(folder).into_iter().filter_map(rot_in).sum()
}

/// Three nodes that were killed just after they acknowledged these values of one key, and their keeper.
fn killed_after(ships: &[&str]) -> (Cluster, u16) {
    let cluster = Cluster::up("--nodes 3 --stores");
    let keeper = await_keepers(&cluster)[0];
    ships.iter().for_each(|ship| cluster.redis::<()>(keeper, &format!("SET berth:1 {ship}")).unwrap());
    cluster.run("cluster down");
    (cluster, keeper)
}

/// From the directories too, in case a member has fallen back on its own files.
fn rot_everywhere(cluster: &Cluster, text: &str) {
    assert!(rot(&cluster.dir(), text) > 0, "no disk has {text}");
}

#[test]
fn a_minoritys_stores_may_be_lost_under_load_and_one_more_makes_the_cluster_refuse_and_say_why() {
    let cluster = Cluster::up("--nodes 10 --sites 5 --stores");
    await_keepers(&cluster);
    let (status, said) = (cluster.json("status"), cluster.run("status"));
    assert_eq!((&status["can_lose"], &status["can_lose_stores"]), (&json!(4), &json!(2)));
    assert_eq!(status["nodes"][3]["store"], json!(store(&cluster, 1)));
    assert_eq!(
        status["stores"][1],
        json!({"path": store(&cluster, 1), "members": [2, 3], "up": 2, "lacking": []})
    );
    assert!(
        said.contains("It can lose 4 nodes and carry on. Or it can lose any 2 of its 5 stores."),
        "{said}"
    );
    assert!(status["problems"].as_array().unwrap().is_empty(), "{said}");

    let mut bank = Bank::open(&cluster, [8, 9]);
    for pair in ["nodes:0-3", "nodes:5-7"] {
        await_keepers(&cluster);
        cluster.run(&format!("cluster fault wipe-store {pair} --for-s 0"));
        bank.wait_for_progress();
    }
    await_keepers(&cluster);
    bank.close_and_audit(&cluster, 0);

    cluster.run("cluster down");
    let aside = PathBuf::from(cluster.scratch("aside"));
    copy(&store(&cluster, 2), &aside);
    cluster.run("cluster fault wipe-store nodes:0-6");
    start_all(&cluster);
    let lost = format!("The store {} lacks the log of nodes 4, 5", store(&cluster, 2).display());
    expect_refusal(
        &cluster,
        &[&lost, "6 of 10 disks", "put the store that they last ran with in that place"],
    );
    assert_eq!(cluster.metric(4, "harbor_log_lacks_store"), 1.0);

    cluster.run("cluster fault kill site:2");
    copy(&aside, &store(&cluster, 2));
    cluster.run("cluster up");
    bank.close_and_audit(&cluster, 0);
    assert_eq!(cluster.metric(4, "harbor_log_lacks_store"), 0.0);
}

#[test]
fn members_notice_a_store_that_is_deleted_while_they_run_and_catch_up() {
    const NOTICED: &str =
        r#"harbor_rare_events_total{event="log: a store is lost or put back, or a member's directory is"}"#;
    let cluster = Cluster::up("--nodes 5 --sites 3 --stores");
    await_keepers(&cluster);
    cluster.redis::<()>(4, "SET berth:1 Aurora").unwrap();
    fs::rename(store(&cluster, 0), cluster.scratch("gone")).unwrap();
    cluster.redis::<()>(4, "SET berth:2 Borealis").unwrap();
    eventually(|| {
        expect((0..2).all(|node| counted(&cluster, node, NOTICED) > 0.0), || cluster.run("status"))
    });
    eventually(|| {
        expect((0..2).all(|node| cluster.metric(node, "harbor_caught_up") == 1.0), || cluster.run("status"))
    });
    cluster.run("cluster down");
    cluster.run("cluster fault wipe nodes:3-5");
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<Vec<String>>(0, "MGET berth:1 berth:2").unwrap(), ["Aurora", "Borealis"]);
}

#[test]
fn status_warns_of_a_store_that_has_a_majority() {
    let said = Cluster::up("--nodes 3 --stores").run("status");
    assert!(said.contains("It can lose 1 node and carry on. It cannot lose its store."), "{said}");
    assert!(said.contains("store-0-0 has 3 of the 3 members, so losing it would lose"), "{said}");
    assert!(!Cluster::up("--nodes 3").run("status").contains("store"));
}

#[test]
fn directories_that_are_started_without_their_store_never_pass_for_an_older_state() {
    let (cluster, _) = killed_after(&["Aurora", "Borealis"]);
    let (file, aside) = (cluster.dir().join("cluster.toml"), PathBuf::from(cluster.scratch("aside")));
    let (whole, mut without) = (cluster.config(), cluster.config());
    without.use_stores(false);
    without.save(&file).unwrap();
    for _start in 0..2 {
        start_all(&cluster);
        expect_refusal(
            &cluster,
            &["Started without the store that holds their log: nodes 0 to 2", "name their `store`"],
        );
        cluster.run("cluster down");
    }

    whole.save(&file).unwrap();
    fs::rename(store(&cluster, 0), &aside).unwrap();
    for _start in 0..2 {
        start_all(&cluster);
        expect_refusal(&cluster, &["store-0-0 lacks the log of nodes 0 to 2"]);
        cluster.run("cluster down");
    }

    copy(&aside, &store(&cluster, 0));
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Borealis");
    assert!(!cluster.run("status").contains("damage"));
}

/// The members' bookmarks show it, once they have passed the copy.
#[test]
fn an_older_copy_of_a_store_is_not_served() {
    let cluster = Cluster::up("--nodes 3 --stores");
    let [old, own] = ["old", "own"].map(|name| PathBuf::from(cluster.scratch(name)));
    await_keepers(&cluster);
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    copy(&store(&cluster, 0), &old);
    (0..300).for_each(|_| cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap());
    cluster.run("cluster down");
    copy(&store(&cluster, 0), &own);
    copy(&old, &store(&cluster, 0));
    start_all(&cluster);
    expect_refusal(&cluster, &["lacks the log of nodes 0 to 2"]);

    cluster.run("cluster down");
    copy(&own, &store(&cluster, 0));
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Borealis");
}

#[test]
fn members_that_were_emptied_do_not_vouch_for_what_their_store_still_has() {
    let (cluster, _) = killed_after(&["Aurora"]);
    cluster.run("cluster fault wipe nodes:0-2");
    start_all(&cluster);
    expect_refusal(&cluster, &["2 of 3 disks"]);
}

#[test]
fn bug_803_a_neighbours_packs_and_bookmarks_change_no_value() {
    let cluster = Cluster::up("--nodes 9 --sites 3 --stores");
    let segments = |site| files_under(&store(&cluster, site).join("segments"));
    for (round, prefix) in ["packs", "pages", "bookmarks"].into_iter().enumerate() {
        await_keepers(&cluster);
        let samples = Samples::write(&cluster.resp_address(0), prefix);
        cluster.run("cluster down");
        for (ours, theirs) in segments(0).iter().zip(segments(1)) {
            let (mut bytes, foreign) = (fs::read(ours).unwrap(), fs::read(theirs).unwrap());
            // All of the neighbour's pages, or every other, so that some lie behind a sound head.
            let pages = bytes.chunks_exact_mut(4096).zip(foreign.chunks_exact(4096));
            pages
                .step_by(round + 1)
                .filter(|_| round < 2)
                .for_each(|(page, other)| page.copy_from_slice(other));
            fs::write(ours, bytes).unwrap();
        }
        if round == 2 {
            fs::copy(cluster.dir().join("node-1/marks"), cluster.dir().join("node-0/marks")).unwrap();
        }
        cluster.run("cluster up");
        samples.check(&cluster.resp_address(0));
    }
}

#[test]
fn bug_811_a_hole_before_the_last_pack_is_no_torn_write() {
    let (cluster, _) = killed_after(&["Aurora", "Borealis", "Corona"]);
    rot_everywhere(&cluster, "Borealis");
    start_all(&cluster);
    expect_refusal(&cluster, &[]);
}

#[test]
fn bug_1300_a_damaged_last_pack_is_no_torn_write() {
    let (cluster, _) = killed_after(&["Aurora", "Borealis"]);
    rot_everywhere(&cluster, "Borealis");
    start_all(&cluster);
    expect_refusal(&cluster, &[]);
}

#[test]
fn bug_1300_a_last_pack_that_is_all_gone_is_missed_though_the_stores_marks_are_gone_too() {
    for loses_marks in [false, true] {
        let (cluster, _) = killed_after(&["Aurora", "Borealis"]);
        for file in files_under(&store(&cluster, 0)) {
            let mut bytes = fs::read(&file).unwrap();
            if let Some(at) = bytes.windows(8).position(|text| text == b"Borealis") {
                bytes[at / 4096 * 4096..].fill(0);
            } else if loses_marks && file.parent().unwrap().ends_with("marks") {
                bytes.fill(0);
            }
            fs::write(file, bytes).unwrap();
        }
        start_all(&cluster);
        expect_refusal(&cluster, &[]);
    }
}

#[test]
fn bug_1500_a_damaged_last_pack_is_missed_though_its_keeper_has_lost_its_marks_or_its_disk() {
    for loses_disk in [false, true] {
        let (cluster, keeper) = killed_after(&["Aurora", "Borealis"]);
        rot_everywhere(&cluster, "Borealis");
        let own = cluster.dir().join(format!("node-{keeper}"));
        if loses_disk { fs::remove_dir_all(own) } else { fs::remove_file(own.join("marks")) }.unwrap();
        start_all(&cluster);
        expect_refusal(&cluster, &[]);
    }
}

#[test]
fn rot_in_a_store_is_found_and_mended_before_it_reaches_the_last_copy() {
    let cluster =
        Cluster::up_with("--nodes 3 --sites 3 --stores", |settings| settings.scrub_every_s = Some(1.0));
    for node in 0..3 {
        await_keepers(&cluster);
        if node == 0 {
            cluster.redis::<()>(0, "SET berth:1 Aurora-Borealis").unwrap();
        }
        eventually(|| {
            rot(&store(&cluster, node), "Aurora-Borealis");
            expect(cluster.metric(node, "harbor_log_damaged_total") > 0.0, || cluster.log(node))
        });
    }
    cluster.wait_until_healthy();
    assert!(cluster.run("status").contains("Found damage on disk: nodes 0 to 2."));
    cluster.run("cluster down");
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(1, "GET berth:1").unwrap(), "Aurora-Borealis");
}

#[test]
fn the_identity_of_a_store_may_rot() {
    let cluster = Cluster::up_with("--nodes 3 --stores", |settings| settings.scrub_every_s = Some(1.0));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    let path = store(&cluster, 0).join("store.toml");
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[0; 16], 0).unwrap();
    eventually(|| expect(!fs::read(&path).unwrap().contains(&0), || "it is still rotten".into()));
    cluster.run("cluster down");
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(1, "GET berth:1").unwrap(), "Aurora");
}

#[test]
fn the_store_of_another_cluster_or_rack_is_refused_and_left_alone() {
    let [ours, theirs] = [(); 2].map(|()| Cluster::up("--nodes 3 --sites 3 --stores"));
    [&ours, &theirs].into_iter().for_each(|cluster| _ = cluster.run("cluster down"));
    for (other, words) in
        [(store(&theirs, 0), "it belongs to cluster"), (store(&ours, 1), "rack 0 of site 1")]
    {
        copy(&other, &store(&ours, 0));
        let contents =
            || Vec::from_iter(files_under(&store(&ours, 0)).into_iter().map(|file| fs::read(file).unwrap()));
        let before = contents();
        ours.refuses("cluster start --node 0", words);
        assert!(contents() == before);
    }
}
