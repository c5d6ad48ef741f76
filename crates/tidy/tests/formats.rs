//! Nobody changes what is stored by accident. `formats/README.md` says how to do it on purpose.

use harbor_tidy::schema;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// What each crate hands to postcard on its way to a disk or a backup. Whatever these contain is stored too.
const STORED: [(&str, &[&str]); 3] = [
    (
        "core",
        &[
            "Bookmarks",
            "ClusterEntry",
            "FeedPosition31",
            "Head",
            "LogMarks",
            "NoteSubject",
            "NotedCommit",
            "OldClusterEntry",
            "OldRaftFile",
            "PackHead",
            "Patch",
            "RaftFile",
            "RaftLog",
            "RaftLog29",
            "RaftLog30",
            "RaftLog31",
            "StoreMark",
            "Watermark",
        ],
    ),
    (
        "harbor",
        &[
            "ChangesHead",
            "ChangesHead31",
            "ChangesPage",
            "Consumer",
            "Delivery",
            "Frame",
            "Group",
            "Header",
            "KeyNote",
            "NodeHeader",
            "NotedCommit31",
            "Receipt",
            "RestoreSubject",
            "Schema",
            "StreamHead",
            "Tally",
        ],
    ),
    ("redis", &["Reply"]),
];

#[test]
fn every_stored_type_has_the_shape_that_is_pinned() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    let present = BTreeSet::from_iter(STORED.into_iter().flat_map(|(name, types)| {
        let lines = schema::read(&root.join(format!("crates/{name}/src")), types).unwrap();
        lines.into_iter().map(move |line| format!("{name}: {line}\n"))
    }));
    let pinned = fs::read_to_string(root.join("formats/stored.schema")).unwrap();
    let pinned = BTreeSet::from_iter(pinned.split_inclusive('\n').map(str::to_owned));
    let [lost, added] = [pinned.difference(&present), present.difference(&pinned)]
        .map(|lines| String::from_iter(lines.map(String::as_str)));
    assert!(
        lost.is_empty(),
        "This build would misread what is stored. Gone or changed:\n{lost}New:\n{added}Give the stored type a copy of \
         the old shape. If only a name has changed, change it in formats/stored.schema too."
    );
    assert!(added.is_empty(), "These are stored from now on, so add them to formats/stored.schema:\n{added}");
}

#[test]
fn every_change_to_stored_bytes_loses_a_line_or_adds_one() {
    let lines = |source: &str| {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("lib.rs"), source).unwrap();
        schema::read(folder.path(), &["Message"]).unwrap()
    };
    let source = "type Id = Raw; type Raw = u16; type Unused = u8; #[derive(Serialize)] struct OnlySent(u8);
        #[derive(Serialize)] struct Ack { from: Id, term: u64, #[serde(skip)] cached: u8 }
        wrapped! { #[derive(Deserialize)] enum Message { Ping, Ack(Ack), } }";
    let before = lines(source);
    for (old, new) in [
        ("u16", "u32"),
        ("from: Id, term: u64", "term: u64, from: Id"),
        ("#[serde(skip)]", ""),
        ("term:", "#[serde(with = \"fixint\")] term:"),
        ("Ping,", "Pong, Ping,"),
        ("Ping", "Ping(u8)"),
    ] {
        assert!(!before.is_subset(&lines(&source.replace(old, new))), "{new}");
    }
    let longer = lines(&source.replace("Ack(Ack),", "Ack(Ack), Pong"));
    assert!(before.is_subset(&longer) && before != longer);
    assert_eq!(
        before,
        lines(&source.replace("u8", "i8").replace("struct Ack", "/** Words. */ pub struct Ack"))
    );
}
