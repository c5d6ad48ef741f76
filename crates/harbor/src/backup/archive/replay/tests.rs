use crate::api::flush::{Flushed, close, commit};
use crate::api::restore_check::read_any_marker;
use crate::api::shutting_out::announce;
use crate::backup::attempt::{Attempt, take_roots};
use crate::backup::order::RestoreOrder;
use crate::backup::{Archive, Excerpt, Following, FollowingNews, Reader, RestoreMode, RestorePoint};
use crate::encoding::database::Database;
use crate::encoding::marker::Marker;
use crate::tree::garbage::{self, Census};
use crate::tree::{Parts, collect_some};
use crate::{Cancel, Harbor, Queue, Result, Tx};
use harbor_core::client::Mode;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

/// Enough for a queue to have parts.
const LONG: u32 = 5000;

/// A node, whose first full backup has been taken.
struct Followed {
    node: Harbor,
    dir: tempfile::TempDir,
}

/// Each key, with its text or its queue's items.
type State = BTreeMap<String, String>;

impl Followed {
    fn with(fill: impl Fn(&mut Tx) -> Result<()> + Send + Sync + 'static) -> Followed {
        let dir = tempfile::tempdir().unwrap();
        let followed = Followed { node: Harbor::open(dir.path().join("node")).unwrap(), dir };
        followed.node.atomically(fill).unwrap();
        let tell = |news| !matches!(news, FollowingNews::Saved(..));
        followed.node.admin().follow_backup(followed.archive(), Following::default(), tell).unwrap();
        followed
    }

    fn archive(&self) -> PathBuf {
        self.dir.path().join("archive")
    }

    /// Returns the point that the archive now has at least.
    fn catch_up(&self) -> RestorePoint {
        let goal = self.node.feed_position().unwrap();
        let tell = |news| !matches!(news, FollowingNews::Followed(at) if at >= goal);
        self.node.admin().follow_backup(self.archive(), Following::default(), tell).unwrap();
        RestorePoint::Position(goal)
    }

    fn marker(&self) -> Option<Marker> {
        Marker::transaction(&self.node, Mode::Read).run(read_any_marker).unwrap()
    }

    /// As a new cluster has it once its garbage is collected, which must leave no part without a key.
    fn restored(&self, point: RestorePoint) -> State {
        let (dir, archive) = (tempfile::tempdir().unwrap(), Archive::open(self.archive()).unwrap());
        let new = Harbor::open(dir.path()).unwrap();
        let excerpt = Excerpt::of_archive(&archive, point).unwrap();
        new.admin().restore_excerpt(&excerpt, RestoreMode::IntoEmpty).unwrap();
        let collect =
            |tx: &mut Tx| Ok(tx.part(garbage::LIST, Mode::Write)?.is_some() && collect_some(tx, 48)?);
        while new.atomically(collect).unwrap() {}
        let (mut census, mut state) = (Census::default(), State::new());
        for entry in new.admin().backup().flat_map(Result::unwrap) {
            census.count(entry.as_key(), entry.envelope.kind, &entry.value);
            let Some((database, name)) = Database::locate(&entry.key).filter(|_| !entry.hidden) else {
                continue;
            };
            let name = String::from_utf8(name.into()).unwrap();
            let value = match entry.envelope.kind.is_collection() {
                true => items_of(&new, Queue::new(name.clone())),
                false => String::from_utf8(entry.value).unwrap(),
            };
            state.insert(format!("{} {name}", database.number()), value);
        }
        assert_eq!(census.orphans(), []);
        state
    }
}

/// They must be consecutive numbers.
fn items_of(node: &Harbor, queue: Queue<u32>) -> String {
    let pop_all = move |tx: &mut Tx| std::iter::from_fn(|| queue.pop_front(tx).transpose()).collect();
    let items: Vec<u32> = node.atomically(pop_all).unwrap();
    let range = items[0]..items[0] + items.len() as u32;
    assert!(items.into_iter().eq(range.clone()));
    format!("{range:?}")
}

fn push(tx: &mut Tx, queue: &str, mut items: Range<u32>) -> Result<()> {
    items.try_for_each(|item| Queue::<u32>::new(queue).push_back(tx, &item))
}

fn set_in_database_1(tx: &mut Tx, key: &str, value: &str) -> Result<()> {
    let key = Database::new(1).unwrap().stored_name(key.into());
    tx.set_stored(key, Some((Default::default(), value.as_bytes())))
}

fn state(keys: &[(&str, &str)]) -> State {
    keys.iter().map(|&(key, value)| (key.into(), value.into())).collect()
}

/// The archive has come as far as the cluster, in which clients have written beside an unfinished flush.
fn in_a_flush(what: Flushed) -> (Followed, RestorePoint) {
    loop {
        let followed = Followed::with(|tx| {
            tx.set_raw("berth", "old").and(tx.set_raw("crane", "old")).and(push(tx, "ships", 0..LONG))?;
            push(tx, "trucks", 0..LONG).and(set_in_database_1(tx, "count", "0"))
        });
        let node = &followed.node;
        node.atomically(|tx| tx.set_raw("gate", "old").and(push(tx, "trains", 0..LONG))).unwrap();
        let closing = close(node, &Cancel::new()).unwrap();
        announce(node).unwrap();
        let flushing = commit(node, closing, what, &Cancel::new(), || Ok(())).unwrap();
        let write = |tx: &mut Tx| {
            tx.set_raw("crane", "new").and(push(tx, "trucks", LONG..2 * LONG))?;
            set_in_database_1(tx, "step", "10")
        };
        node.atomically(write).unwrap();
        let midst = followed.catch_up();
        // The root finishes a flush that was left, at its next look.
        if followed.marker() == Some(flushing) {
            return (followed, midst);
        }
    }
}

#[test]
fn a_moment_in_a_flush_has_what_clients_wrote_in_it_and_none_of_its_keys() {
    let written = [("0 crane", "new"), ("0 trucks", "5000..10000"), ("1 step", "10")];
    for (what, spared) in
        [(Flushed::Keys, &[][..]), (Flushed::Database(Database::SHARED), &[("1 count", "0")])]
    {
        let (followed, midst) = in_a_flush(what);
        let expected = state(&[&written, spared].concat());
        assert_eq!(followed.restored(RestorePoint::Latest), expected, "the cluster is lost in its midst");
        // A listing waits for its end.
        followed.node.count_keys().unwrap();
        followed.node.atomically(|tx| tx.set_raw("crane", "later")).unwrap();
        followed.catch_up();
        assert_eq!(followed.restored(midst), expected);
    }
}

#[test]
fn a_moment_in_the_restore_of_a_prefix_has_its_keys_from_before_and_all_that_clients_wrote_to_others() {
    let followed = Followed::with(|tx| {
        tx.set_raw("yard:1", "good").and(tx.set_raw("yard:3", "good")).and(push(
            tx,
            "yard:queue",
            0..LONG,
        ))?;
        tx.set_raw("gate:1", "old").and(push(tx, "gate:queue", 0..LONG)).and(push(tx, "gate:gone", 0..LONG))
    });
    let (node, archive) = (&followed.node, Archive::open(followed.archive()).unwrap());
    let excerpt = Excerpt::of_archive(&archive, RestorePoint::Latest).unwrap().only("yard:").unwrap();
    let spoil = |tx: &mut Tx| {
        tx.set_raw("yard:1", "bad").and(tx.set_raw("yard:2", "bad")).and(tx.delete_raw("yard:3"))?;
        push(tx, "yard:queue", LONG..2 * LONG)
    };
    node.atomically(spoil).unwrap();
    let backup = (excerpt.contents().id, excerpt.subject());
    let attempt = Attempt::begin(node, backup, RestoreMode::Exact, RestoreOrder::new(None)).unwrap().unwrap();
    // Both add to the garbage list.
    let write = |tx: &mut Tx| tx.set_raw("gate:1", "new").and(tx.delete_raw("gate:gone").map(drop));
    node.atomically(write).unwrap();
    let mut entries = Vec::from_iter(Reader::open(excerpt.path()).unwrap().flat_map(Result::unwrap));
    take_roots(&mut entries);
    attempt.write(node, entries).unwrap();
    node.atomically(|tx| push(tx, "gate:queue", LONG..2 * LONG)).unwrap();
    let midst = followed.catch_up();
    let expected = state(&[
        ("0 yard:1", "bad"),
        ("0 yard:2", "bad"),
        ("0 yard:queue", "0..10000"),
        ("0 gate:1", "new"),
        ("0 gate:queue", "0..10000"),
    ]);
    assert_eq!(followed.restored(RestorePoint::Latest), expected, "the cluster is lost in its midst");

    // An attempt that takes its place shuts all clients out.
    let attempt = Attempt::begin(node, backup, RestoreMode::Exact, RestoreOrder::new(None)).unwrap().unwrap();
    assert!(followed.marker().unwrap().wall.is_none());
    assert_eq!(followed.restored(followed.catch_up()), expected);
    attempt.finish(node, false).unwrap();
    assert_ne!(followed.restored(followed.catch_up()), expected);
    assert_eq!(followed.restored(midst), expected);
}
