//! An older copy takes the place of a lone node's directory.

use crate::support::{Cluster, eventually, expect};
use std::fs;
use std::path::Path;

#[test]
fn a_lone_node_whose_directory_is_replaced_by_an_older_copy_neither_goes_on_nor_serves_that() {
    let cluster = Cluster::up("--nodes 1");
    let [path, copy, aside] = ["node-0", "copy", "aside"].map(|name| cluster.dir().join(name));
    let swap = |out, into| fs::rename(&path, out).and_then(|()| fs::rename(into, &path)).unwrap();
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    fs::create_dir(&copy).unwrap();
    for entry in fs::read_dir(&path).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.join(entry.file_name())).unwrap();
    }
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    swap(&aside, &copy);
    assert!(cluster.redis::<()>(0, "SET berth:2 Corona").is_err(), "it acknowledges into the old directory");
    cluster.run("cluster down");
    cluster.run("cluster start --node 0");
    eventually(|| {
        let status = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
        expect(status.contains("cannot be rebuilt"), || status.clone())
    });

    cluster.run("cluster down");
    swap(&copy, &aside);
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Borealis");
}

/// `put_back` gets the node's directory and an older copy, and stops the node.
fn a_lone_node_refuses_a_copy(put_back: impl Fn(&Cluster, &Path, &Path)) {
    let cluster = Cluster::up("--nodes 1");
    let [path, copy] = ["node-0", "copy"].map(|name| cluster.dir().join(name));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    copy_files(&path, &copy);
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    put_back(&cluster, &path, &copy);
    cluster.run("cluster start --node 0");
    eventually(|| {
        let status = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
        expect(status.contains("cannot be rebuilt"), || status.clone())
    });
}

/// `None` if the node refuses to serve.
fn berth_after_a_start(cluster: &Cluster) -> Option<String> {
    cluster.run("cluster start --node 0");
    eventually(|| {
        let status = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
        if status.contains("cannot be rebuilt") || status.contains("holds writes from a later view") {
            Ok(None)
        } else {
            cluster.redis::<Option<String>>(0, "GET berth:1")
        }
    })
}

fn stop_by_a_write(cluster: &Cluster) {
    assert!(cluster.redis::<()>(0, "SET berth:2 Corona").is_err());
    cluster.run("cluster down");
}

fn stop_while_idle(cluster: &Cluster) {
    cluster.run("cluster fault stop nodes:0-1");
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

#[test]
fn an_older_copy_that_was_once_started_is_not_served() {
    let cluster = Cluster::up("--nodes 1");
    let [path, copy, own, notes] = ["node-0", "copy", "own", "notes"].map(|name| cluster.dir().join(name));
    let kept = path.with_extension("kept-marks");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    copy_files(&path, &copy);
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    cluster.run("cluster down");
    // The copy runs as it would elsewhere: with no notes.
    for (from, to) in [(&path, &own), (&copy, &path), (&kept, &notes)] {
        fs::rename(from, to).unwrap();
    }
    fs::remove_file(spare_marks(&cluster)).unwrap();
    cluster.run("cluster up");
    eventually(|| cluster.redis::<()>(0, "SET berth:2 Corona"));
    cluster.run("cluster down");
    fs::rename(&notes, &kept).unwrap();
    for _start in 0..2 {
        cluster.run("cluster start --node 0");
        eventually(|| {
            let status = String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
            expect(status.contains("two histories"), || status.clone())
        });
        cluster.run("cluster down");
    }
}

#[test]
fn an_older_copy_that_is_renamed_in_file_by_file_is_not_served() {
    for stop in [stop_by_a_write, stop_while_idle] {
        a_lone_node_refuses_a_copy(|cluster, path, copy| {
            for entry in fs::read_dir(copy).unwrap().map(Result::unwrap) {
                fs::rename(entry.path(), path.join(entry.file_name())).unwrap();
            }
            stop(cluster);
        });
    }
}

#[test]
fn an_older_copy_that_is_written_over_a_running_nodes_files_is_not_served() {
    let cluster = Cluster::up("--nodes 1");
    let [path, copy] = ["node-0", "copy"].map(|name| cluster.dir().join(name));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster down");
    copy_files(&path, &copy);
    cluster.run("cluster up");
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Borealis"));
    copy_files(&copy, &path);
    cluster.run("cluster down");
    let served = berth_after_a_start(&cluster);
    assert_ne!(served.as_deref(), Some("Aurora"), "it serves the older copy");
}

#[test]
fn an_older_copy_that_follows_the_removal_of_a_running_nodes_directory_is_not_served() {
    a_lone_node_refuses_a_copy(|cluster, path, copy| {
        eventually(|| expect(fs::remove_dir_all(path).is_ok(), || "the node still makes files".to_owned()));
        stop_by_a_write(cluster);
        copy_files(copy, path);
    });
}

#[test]
fn an_older_copy_that_was_still_arriving_when_the_node_stopped_is_not_served() {
    a_lone_node_refuses_a_copy(|cluster, path, copy| {
        fs::rename(path, path.with_extension("aside")).unwrap();
        fs::create_dir(path).unwrap();
        fs::copy(copy.join("identity.toml"), path.join("identity.toml")).unwrap();
        stop_by_a_write(cluster);
        copy_files(copy, path);
    });
}

#[test]
fn an_older_copy_that_is_written_in_place_is_not_served_after_an_orderly_stop() {
    a_lone_node_refuses_a_copy(|cluster, path, copy| {
        cluster.run("cluster fault pause nodes:0-1");
        copy_files(copy, path);
        cluster.run("cluster fault heal");
        stop_while_idle(cluster);
    });
}

#[test]
fn an_older_copy_is_not_served_though_the_node_was_killed_before_it_had_looked() {
    a_lone_node_refuses_a_copy(|cluster, path, copy| {
        cluster.run("cluster fault pause nodes:0-1");
        fs::remove_dir_all(path).and_then(|()| fs::rename(copy, path)).unwrap();
        cluster.run("cluster fault kill nodes:0-1");
    });
}

fn remove_and_stop(cluster: &Cluster, path: &Path) {
    eventually(|| expect(fs::remove_dir_all(path).is_ok(), || "the node still makes files".to_owned()));
    stop_by_a_write(cluster);
}

#[test]
fn an_older_copy_is_not_served_though_nothing_can_be_written_beside_the_directory() {
    a_lone_node_refuses_a_copy(|cluster, path, copy| {
        // Not even root can make a file in the place of a folder.
        for place in ["kept-marks", "handed-marks"].map(|kind| path.with_extension(kind)) {
            eventually(|| {
                _ = fs::remove_file(&place);
                expect(fs::create_dir(&place).is_ok(), || "the node has made it again".to_owned())
            });
        }
        remove_and_stop(cluster, path);
        copy_files(copy, path);
    });
}

#[test]
fn an_older_copy_that_follows_starts_on_the_emptied_directory_is_not_served() {
    a_lone_node_refuses_a_copy(|cluster, path, copy| {
        remove_and_stop(cluster, path);
        for _ in 0..2 {
            cluster.run("cluster start --node 0");
            eventually(|| expect(path.join("identity.toml").exists(), || "it has not started".to_owned()));
            stop_while_idle(cluster);
        }
        copy_files(copy, path);
    });
}

#[test]
fn an_older_copy_may_be_put_back_after_an_orderly_stop() {
    let cluster = Cluster::up("--nodes 1");
    let [path, copy] = ["node-0", "copy"].map(|name| cluster.dir().join(name));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    copy_files(&path, &copy);
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    stop_while_idle(&cluster);
    eventually(|| expect(!path.with_extension("kept-marks").exists(), || "its marks are left".to_owned()));
    cluster.run("cluster down");
    copy_files(&copy, &path);
    cluster.run("cluster up");
    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap(), "Aurora");
}

#[test]
fn an_older_copy_of_the_whole_folder_is_not_served() {
    let cluster = Cluster::up("--nodes 1");
    let [path, copy, kept] = ["node-0", "copy", "node-0.kept-marks"].map(|name| cluster.dir().join(name));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster fault kill nodes:0-1");
    let old_marks = fs::read(&kept).unwrap();
    copy_files(&path, &copy);
    cluster.run("cluster start --node 0");
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Borealis"));
    cluster.run("cluster fault pause nodes:0-1");
    copy_files(&copy, &path);
    fs::write(&kept, old_marks).unwrap();
    cluster.run("cluster fault kill nodes:0-1");
    let served = berth_after_a_start(&cluster);
    assert_ne!(served.as_deref(), Some("Aurora"), "it serves the older copy");
}

/// Its spare is gone too, as when a container is made anew.
#[test]
fn an_orderly_stop_that_finds_a_copy_of_the_whole_folder_hands_on_its_own_marks() {
    let cluster = Cluster::up("--nodes 1");
    let [path, copy, kept] = ["node-0", "copy", "node-0.kept-marks"].map(|name| cluster.dir().join(name));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    let old_marks = fs::read(&kept).unwrap();
    copy_files(&path, &copy);
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    cluster.run("cluster fault pause nodes:0-1");
    copy_files(&copy, &path);
    fs::write(&kept, old_marks).unwrap();
    cluster.run("cluster fault heal");
    stop_while_idle(&cluster);
    eventually(|| expect(path.with_extension("handed-marks").exists(), || "it has left none".to_owned()));
    cluster.run("cluster down");
    fs::remove_file(spare_marks(&cluster)).unwrap();
    assert_eq!(berth_after_a_start(&cluster), None);
}

/// Where node 0 has last said that they are.
pub fn spare_marks(cluster: &Cluster) -> String {
    let log = cluster.log(0);
    let mut places = log.split([' ', '"', '\n']).filter(|word| word.ends_with(".spare-marks"));
    places.next_back().expect("its log names them").to_owned()
}

#[test]
fn a_copy_from_before_the_first_start_is_not_served() {
    let cluster = Cluster::only_a_file(1);
    let [path, copy] = ["node-0", "copy"].map(|name| cluster.dir().join(name));
    copy_files(&path, &copy);
    cluster.run("cluster start --node 0");
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Aurora"));
    cluster.run("cluster down");
    fs::remove_dir_all(&path).and_then(|()| fs::rename(&copy, &path)).unwrap();
    cluster.refuses("cluster start --node 0", "a copy from before the node's first start");
}

#[test]
fn a_second_copy_does_not_erase_the_marks_that_were_handed_on() {
    let cluster = Cluster::up("--nodes 2");
    let [path, copy, note] = ["node-0", "copy", "node-0.handed-marks"].map(|name| cluster.dir().join(name));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    copy_files(&path, &copy);
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    cluster.run("cluster fault kill nodes:1-2");
    let [first, second] = ["first", "second"].map(|name| {
        let (next, aside) = (cluster.dir().join("next"), cluster.dir().join(name));
        copy_files(&copy, &next);
        fs::rename(&path, aside).and_then(|()| fs::rename(next, &path)).unwrap();
        stop_while_idle(&cluster);
        eventually(|| expect(path.join("handed-marks").exists(), || "it has handed on none".to_owned()));
        cluster.run("cluster down");
        let marks = fs::read(&note).unwrap();
        let loads = cluster.log(0).matches("an earlier process has noted").count();
        cluster.run("cluster start --node 0");
        eventually(|| {
            let has_read = cluster.log(0).matches("an earlier process has noted").count() > loads;
            let is_open = cluster.command("status").output().is_ok();
            expect(has_read && is_open, || "it has not read its marks".to_owned())
        });
        marks
    });
    assert!(first.chunks(512).all(|slot| second.chunks(512).any(|kept| kept == slot)), "a mark is gone");
}

#[test]
fn an_orderly_stop_removes_the_note_of_a_node_that_was_started_empty() {
    let cluster = Cluster::up("--nodes 3");
    let [path, note] = ["node-0", "node-0.handed-marks"].map(|name| cluster.dir().join(name));
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster fault kill nodes:0-1");
    fs::write(&note, [0; 512]).and_then(|()| fs::remove_dir_all(&path)).unwrap();
    cluster.run("cluster start --node 0");
    cluster.wait_for_states("up up up");
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Borealis"));
    // The first write has only a checksum.
    let has_marked = || {
        fs::read(path.join("marks")).is_ok_and(|marks| marks.iter().take(512).skip(4).any(|&byte| byte != 0))
    };
    eventually(|| expect(has_marked(), || "it has marked nothing".to_owned()));
    stop_while_idle(&cluster);
    eventually(|| expect(!note.exists(), || "its note is left".to_owned()));
}

#[test]
fn a_lone_node_does_not_serve_without_its_last_write_though_its_marks_are_gone() {
    let cluster = Cluster::up("--nodes 1");
    let path = cluster.dir().join("node-0");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.redis::<()>(0, "SET berth:1 Borealis").unwrap();
    cluster.run("cluster down");
    for marks in [path.join("marks"), path.with_extension("kept-marks"), spare_marks(&cluster).into()] {
        fs::remove_file(marks).unwrap();
    }
    for file in fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = fs::read(&file).unwrap();
        if let Some(at) = bytes.windows(8).position(|text| text == b"Borealis") {
            bytes[at / 4096 * 4096..].fill(0);
            fs::write(file, bytes).unwrap();
        }
    }
    let served = berth_after_a_start(&cluster);
    assert!(served.is_none(), "it serves an old value");
}
