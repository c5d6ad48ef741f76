//! The clusters in `formats/directories`, which released programs wrote until they were killed.

use super::{Cluster, Samples, connect, eventually, in_repository};
use harbor::{Format, Harbor, NodeConfig, Object};
use harbor_admin::cluster::addresses::on_free_ports;
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

/// What the old program had acknowledged.
#[derive(Deserialize)]
pub struct Manifest {
    /// Of the last program that ran on it.
    pub format: Format,
    /// Of the backup in `formats/` that the cluster began with.
    restored_format: Format,
    /// Those that `library.rs` was run with.
    library_prefixes: Vec<String>,
    accounts: usize,
    /// Each of these lists counts up from 0, to so many items or one more.
    tellers: BTreeMap<String, usize>,
    /// Commands, and their replies.
    answers: Vec<(Vec<String>, Value)>,
}

impl Cluster {
    /// A copy of the cluster of this name, on free ports. No node runs yet.
    pub fn old(name: &str) -> (Cluster, Manifest) {
        let cluster = Cluster::not_yet();
        let (dir, archive) = (cluster.dir(), in_repository(&format!("formats/directories/{name}.tar.xz")));
        fs::create_dir_all(dir.join("logs")).unwrap();
        assert!(Command::new("tar").arg("-xf").arg(archive).current_dir(&dir).status().unwrap().success());
        let mut config = cluster.config();
        let moved = on_free_ports(&dir, &Vec::from_iter(config.nodes.iter().map(|node| node.id))).unwrap();
        let keep_store = |(old, new): (NodeConfig, _)| NodeConfig { store: old.store, ..new };
        config.nodes = config.nodes.into_iter().zip(moved).map(keep_store).collect();
        config.test_cluster = true;
        config.save(dir.join("cluster.toml")).unwrap();
        (cluster, serde_json::from_slice(&fs::read(dir.join("manifest.json")).unwrap()).unwrap())
    }
}

impl Manifest {
    /// All that a Redis client can see.
    pub fn check(&self, address: &str) {
        fn ask<T: redis::FromRedisValue>(address: &str, words: &[impl AsRef<str>]) -> T {
            let words = Vec::from_iter(words.iter().map(AsRef::as_ref));
            eventually(|| redis::Cmd::new().arg(&words).query(&mut connect(address)?))
        }
        for (command, reply) in &self.answers {
            assert!(as_json(ask(address, command)) == *reply, "{:?} has another reply", &command[..2]);
        }
        for (teller, &acknowledged) in &self.tellers {
            let applied: Vec<usize> = ask(address, &["LRANGE", teller, "0", "-1"]);
            assert!(
                (acknowledged..=acknowledged + 1).any(|count| applied.iter().copied().eq(0..count)),
                "{teller} was told of {acknowledged} transfers, and has {applied:?}"
            );
        }
        let balance = |account| ask::<Option<i64>>(address, &["GET", &format!("account:{account}")]);
        assert_eq!((0..self.accounts).filter_map(balance).sum::<i64>(), 0, "a transfer was applied by half");
        Samples("pinned").check(address);
    }

    /// All that only the library can see.
    pub fn check_typed(&self, harbor: &Harbor) {
        Samples("pinned").check_typed(harbor, self.restored_format);
        for prefix in &self.library_prefixes {
            let berth = Object::new(format!("{prefix}:berth"));
            assert_eq!(harbor.atomically(move |tx| tx.get(&berth)).unwrap(), Some((7u8, 200u8)));
            let repeat = harbor.transaction().token(format!("{prefix}:library token"));
            assert_eq!(repeat.run(|_| Ok((0i64, String::new()))).unwrap(), (-1, "moored".into()));
        }
    }
}

fn as_json(reply: redis::Value) -> Value {
    match reply {
        redis::Value::Nil => Value::Null,
        redis::Value::Int(number) => number.into(),
        redis::Value::Array(items) => items.into_iter().map(as_json).collect(),
        text => redis::from_redis_value::<String>(&text).unwrap().into(),
    }
}
