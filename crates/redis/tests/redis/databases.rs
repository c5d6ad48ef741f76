//! Numbered databases: what Redis cannot show. `against_redis.rs` compares the commands themselves.

use crate::client::{Client, strings};
use crate::cluster::{Cluster, eventually};
use crate::security::users;
use harbor::internal::Database;
use harbor::{Harbor, Object, Queue};
use std::time::Duration;

fn client_of(cluster: &Cluster, node: usize, database: u8) -> Client {
    let mut client = cluster.client(node);
    client.converse(&format!("SELECT {database} -> +OK"));
    client
}

fn listed(harbor: &Harbor) -> Vec<Vec<u8>> {
    let keys = Vec::from_iter(harbor.snapshot().flat_map(Result::unwrap).map(|entry| entry.key));
    let mut scanned = Vec::new();
    let mut next = Some(0);
    while let Some(page) = next.map(|cursor| harbor.scan(cursor, 1000).unwrap()) {
        scanned.extend(page.entries.into_iter().map(|entry| entry.key));
        next = page.cursor;
    }
    assert_eq!(scanned, keys);
    keys
}

fn push_many(client: &mut Client, key: &str) {
    let items = String::from_iter((0..3000).map(|number| format!(" container-{number}")));
    assert_eq!(client.ask(&format!("RPUSH {key}{items}")), ":3000");
}

#[test]
fn clearing_a_cache_spares_the_library_s_objects_and_they_never_see_it() {
    let cluster = Cluster::start(3);
    let (harbor, mut cache) = (&cluster.nodes[0], client_of(&cluster, 1, 1));
    harbor.atomically(|tx| tx.set_raw("berth", "Aurora")).unwrap();
    cache.converse("GET berth -> $-1 \n MSET berth cached page cached -> +OK \n DBSIZE -> :2");
    assert_eq!(listed(harbor), [b"berth"]);
    assert_eq!(harbor.internal().count_keys().unwrap(), 1);
    cache.converse("FLUSHDB -> +OK \n MGET berth page -> *[$-1, $-1] \n SET page again -> +OK");
    assert_eq!(&*harbor.atomically(|tx| tx.get_raw("berth")).unwrap().unwrap(), b"Aurora");
    cluster.client(2).converse("FLUSHDB -> +OK \n GET berth -> $-1");
    cache.converse("GET page -> \"again\" \n CLIENT INFO -> \"id=1 addr=127...");
    assert!(cache.ask("CLIENT INFO").contains(" name= db=1 "));
}

#[test]
fn no_key_of_one_database_can_be_named_from_another() {
    let cluster = Cluster::start(1);
    client_of(&cluster, 0, 1).converse("SET page cached -> +OK");
    let name = Database::new(1).unwrap().stored_name("page".into());
    for database in [0, 1, 2] {
        let mut client = client_of(&cluster, 0, database);
        let script = b"return redis.call('del', ARGV[1])";
        for words in [&[&b"DEL"[..], &name][..], &[b"MOVE", &name, b"3"], &[b"EVAL", script, b"0", &name]] {
            assert!(client.call(words).contains("are reserved"));
        }
    }
    let refusals = cluster.nodes[0].atomically(move |tx| {
        let object = Object::<u8>::new(&name);
        Ok([
            tx.get_raw(&name).err(),
            tx.get(&object).err(),
            tx.set_raw(&name, "forged").err(),
            tx.set(&object, &1).err(),
            tx.delete_raw(&name).err(),
            tx.expire_after(&name, Duration::ZERO).err(),
            Queue::new(&name).push_back(tx, &1u8).err(),
        ])
    });
    assert!(
        refusals.unwrap().iter().all(|error| error.as_ref().unwrap().to_string().contains("are reserved"))
    );
    client_of(&cluster, 0, 1).converse("GET page -> \"cached\"");
}

#[test]
fn a_pop_is_woken_by_its_own_database_alone() {
    let cluster = Cluster::start(3);
    let mut worker = client_of(&cluster, 0, 2);
    worker.send(b"BLPOP jobs 0\r\n");
    eventually("it waits", || cluster.client(0).ask("INFO clients").contains("blocked_clients:1"));
    client_of(&cluster, 1, 0).converse("RPUSH jobs shared -> :1");
    client_of(&cluster, 2, 3).converse("RPUSH jobs moved -> :1 \n MOVE jobs 2 -> :1");
    assert_eq!(worker.reply(), r#"*["jobs", "moved"]"#);
    cluster.client(1).converse("LLEN jobs -> :1");
}

#[test]
fn a_token_counts_once_in_all_databases_and_its_block_selects_again() {
    let cluster = Cluster::start(1);
    for _ in 0..2 {
        let mut client = cluster.client(0);
        assert_eq!(client.exec(&["ONCE fee", "SELECT 4", "INCR fees"]), "*[+OK, +OK, :1]");
        client.converse("GET fees -> \"1\" \n ONCE toll INCR tolls -> :1 \n DBSIZE -> :2");
    }
    cluster.client(0).converse("ONCE toll INCR tolls -> :1 \n DBSIZE -> :0");
}

#[test]
fn large_collections_move_and_outlast_a_backup_and_a_mend_and_go_with_their_database() {
    let (cluster, restored, dir) = (Cluster::start(1), Cluster::start(1), tempfile::tempdir().unwrap());
    let mut client = client_of(&cluster, 0, 1);
    push_many(&mut client, "yard");
    client.converse("COPY yard yard DB 2 -> :1 \n MOVE yard 3 -> :1 \n SET page cached EX 9000 -> +OK");
    assert_eq!(cluster.nodes[0].admin().mend().unwrap(), 0);
    let file = dir.path().join("backup");
    assert_eq!(cluster.nodes[0].admin().save_backup(&file).unwrap().keys, 3);
    restored.nodes[0].admin().restore_backup(&file, false).unwrap();
    assert!(listed(&restored.nodes[0]).is_empty());
    client_of(&restored, 0, 2).converse("LLEN yard -> :3000 \n FLUSHDB -> +OK \n LLEN yard -> :0");
    assert_eq!(strings(&client_of(&restored, 0, 3).ask("LRANGE yard 0 -1")).len(), 3000);
    client_of(&restored, 0, 1).converse("KEYS * -> *[\"page\"] \n FLUSHALL -> +OK");
    let is_part =
        |entry: &harbor::Entry| entry.hidden && entry.value.windows(10).any(|it| it == b"container-");
    eventually("the parts are freed", || {
        !restored.nodes[0].admin().backup().flat_map(Result::unwrap).any(|entry| is_part(&entry))
    });
}

#[test]
fn expired_keys_are_neither_listed_nor_kept() {
    let cluster = Cluster::start(1);
    let mut client = client_of(&cluster, 0, 9);
    client.converse("SET lease 1 PX 1 -> +OK \n SET berth 1 -> +OK");
    eventually("the sweeper frees it", || cluster.objects() == 1);
    client.converse("SET lease 1 PX 1 -> +OK");
    eventually("it is not counted", || client.ask("DBSIZE") == ":1");
}

#[test]
fn a_role_is_the_same_in_every_database_but_that_a_writer_may_clear_a_cache() {
    let cluster = Cluster::start_with(1, |config, _| config.users = users());
    cluster.client(0).converse(
        "SELECT 1                  -> -NOAUTH...
         AUTH default-secret       -> +OK
         FLUSHDB                   -> -NOPERM...
         SELECT 1                  -> +OK
         SET page stale            -> +OK
         FLUSHALL                  -> -NOPERM...
         FLUSHDB                   -> +OK
         SETNX page cached         -> :1
         AUTH viewer viewer-secret -> +OK
         FLUSHDB                   -> -NOPERM...
         GET page                  -> \"cached\"
         MOVE page 0               -> -NOPERM...
         SELECT 2                  -> +OK
         DBSIZE                    -> :0",
    );
}

#[test]
fn keys_of_any_database_count_against_a_transaction_s_limit() {
    let cluster = Cluster::start(1);
    let line = format!("MGET{}", String::from_iter((0..10_001).map(|number| format!(" {number}"))));
    let [shared, other] = [0, 1].map(|database| client_of(&cluster, 0, database).ask(&line));
    assert!(shared.starts_with("-ERR") && other == shared);
}
