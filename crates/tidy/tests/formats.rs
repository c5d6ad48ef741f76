//! Nobody changes what is sent or stored by accident. `journal/upgrades.md` says how to do it on purpose.

use harbor_tidy::schema;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// These hold JSON and TOML, which name their fields. A field can be added there, if it has a default.
const NAMED_FIELDS: [&str; 7] = [
    "core/src/types/inspect.rs",
    "core/src/types/settings.rs",
    "harbor/src/api/inspect.rs",
    "harbor/src/config/",
    "harbor/src/http/monitor/",
    "harbor/src/runtime/stats.rs",
    "redis/src/commands/script/",
];

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

fn present_schema() -> BTreeSet<String> {
    let of_crate = |name: &'static str| {
        let is_format =
            |file: &str| !NAMED_FIELDS.iter().any(|other| format!("{name}/src/{file}").starts_with(other));
        let lines = schema::read(&root().join(format!("crates/{name}/src")), is_format).unwrap();
        lines.into_iter().map(move |line| format!("{name}: {line}"))
    };
    ["core", "harbor", "redis"].into_iter().flat_map(of_crate).collect()
}

/// A constant of `Format`, read from the source, since this crate depends on no other.
fn format(name: &str) -> u32 {
    let source = fs::read_to_string(root().join("crates/core/src/types/format.rs")).unwrap();
    let (_, rest) = source.split_once(&format!("{name}: Format = Format(")).unwrap();
    rest.split_once(')').unwrap().0.parse().unwrap()
}

fn listed<'a>(lines: impl Iterator<Item = &'a String>) -> String {
    lines.map(|line| format!("\n    {line}")).collect()
}

#[test]
fn the_source_has_the_newest_format_and_still_reads_the_older_ones() {
    let (present, newest) = (present_schema(), format("NEWEST"));
    assert!(
        format("OLDEST") < newest || newest == format("FIRST"),
        "a build speaks the format before its own"
    );
    for number in format("FIRST")..=newest {
        let file = root().join(format!("formats/{number}.schema"));
        if number == newest && !file.exists() {
            fs::write(&file, String::from_iter(present.iter().map(|line| format!("{line}\n")))).unwrap();
            panic!("format {number} is new, so {} has been written; commit it", file.display());
        }
        let pinned = BTreeSet::from_iter(fs::read_to_string(&file).unwrap().lines().map(str::to_owned));
        let (lost, added) = (listed(pinned.difference(&present)), listed(present.difference(&pinned)));
        assert!(
            lost.is_empty(),
            "This build cannot read format {number}. Gone or changed:{lost}\nNew:{added}\nKeep the old shape, and add \
             a variant beside it: see journal/upgrades.md. If only a name has changed, change it in formats/ too."
        );
        assert!(
            number < newest || added.is_empty(),
            "Builds of format {number} cannot read these:{added}\nRaise `Format::NEWEST`: see journal/upgrades.md."
        );
    }
}

#[test]
fn every_change_to_the_bytes_loses_a_line_or_adds_one() {
    let lines = |source: &str| {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("lib.rs"), source).unwrap();
        schema::read(folder.path(), |_| true).unwrap()
    };
    let source = "type Id = Raw; type Raw = u16; type Unused = u8; struct Plain(u8);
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
