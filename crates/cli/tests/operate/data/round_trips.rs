//! Drawn data is exported and imported into an empty cluster, and must then be the same to the byte.

use super::*;
use fastrand::Rng;
use harbor::collections::Item;
use harbor::feed::Change;
use harbor::records::Value;
use harbor::{Kind, Stream, Tx};

const TEXTS: [&str; 44] = [
    "",
    " ",
    "a",
    "007",
    "12",
    "7.10",
    "7.1",
    "-0",
    "1e5",
    "1.5E+05",
    "2,5",
    "1,234",
    "1.234",
    "1,234.5",
    "(3)",
    "true",
    "TRUE",
    "null",
    "[1]",
    "{}",
    "=1+1",
    "'=x",
    "+1-555",
    "'+1-555",
    "-2-3",
    "\t=1",
    "a;=1",
    "@",
    "'",
    "\"",
    "\"B7\"",
    " North ",
    "a\r\nb",
    "\n",
    "Ærø\u{9b}",
    "key",
    "value",
    "id",
    "$exact",
    "Total",
    "01/02/2030",
    "base64",
    "AA==",
    "$number",
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Older {
    block: u8,
    lost: String,
}

fn to_cbor(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).unwrap();
    bytes
}

fn text(rng: &mut Rng) -> String {
    rng.choice(TEXTS).unwrap().into()
}

fn value(rng: &mut Rng, depth: u8) -> Value {
    let count = rng.usize(..3);
    match rng.u8(..if depth == 0 { 9 } else { 12 }) {
        0 => Value::Null,
        1 => rng.bool().into(),
        2 => rng.choice([0, 12, -7, 1000, i128::from(u64::MAX), i128::MIN]).unwrap().into(),
        3 => rng.choice([0.1, 1.234, 21.0, -1e-7, 1e300, f64::INFINITY]).unwrap().into(),
        4 => Value::Bytes(vec![rng.u8(..); count]),
        5..9 => text(rng).into(),
        9 => Value::Array((0..count).map(|_| value(rng, depth - 1)).collect()),
        10 => Value::Map((0..count).map(|n| ((n as u8).into(), value(rng, depth - 1))).collect()),
        _ => record(rng, &TEXTS, depth - 1),
    }
}

fn record(rng: &mut Rng, names: &[&str], depth: u8) -> Value {
    let count = rng.usize(..4);
    let mut names = rng.choose_multiple(names, count);
    rng.shuffle(&mut names);
    Value::Map(names.into_iter().map(|&name| (name.into(), value(rng, depth))).collect())
}

fn key(rng: &mut Rng) -> AnyKey {
    match rng.u8(..8) {
        0 => AnyKey::Bool(rng.bool()),
        1 | 2 => AnyKey::Int(rng.choice([7, 12, -1, i128::MAX]).unwrap()),
        3 => AnyKey::Bytes(vec![rng.u8(..)]),
        4 => AnyKey::Tuple(vec![AnyKey::Int(1), AnyKey::Text(text(rng))]),
        _ => AnyKey::Text(text(rng)),
    }
}

/// Each collection's key, and each prefix of plain keys, begins with `at`.
fn draw(tx: &mut Tx, at: &str, rng: &mut Rng) -> harbor::Result<()> {
    let name = |rest: &str| format!("{at}{rest}");
    let mut stream_ids = Vec::new();
    for _ in 0..rng.usize(1..25) {
        let row =
            Container { block: text(rng), note: rng.bool().then(|| text(rng)), ..container(rng.u32(..)) };
        let older = Older { block: 7, lost: text(rng) };
        Table::new(name("typed")).with_index(Index::new("block", ["block"])).insert(tx, &text(rng), &row)?;
        Table::new(name("typed")).insert(tx, &format!("old {}", rng.u8(..2)), &older)?;
        Table::new(name("notes")).insert(tx, &text(rng), &rng.bool().then(|| text(rng)))?;
        let item = |value: Value| Item { kind: Kind::Typed, bytes: to_cbor(&value) };
        Table::new(name("loose")).insert(
            tx,
            &key(rng),
            &item(record(rng, &["a", "b", "key", "value"], 1)),
        )?;
        Map::new(name("map")).insert(tx, &key(rng), &item(value(rng, 2)))?;
        Queue::new(name("queue")).push_back(tx, &item(value(rng, 2)))?;
        stream_ids.push(Stream::new(name("stream")).add(tx, &item(value(rng, 2)))?);

        let any = item(value(rng, 2));
        let envelope = harbor::Envelope { kind: any.kind, ..Default::default() };
        tx.set_stored(name(&format!("keys:any:{}", text(rng))), Some((envelope, &any.bytes)))?;
        tx.set_raw(name(&format!("keys:text:{}", text(rng))), text(rng))?;
        tx.set(&Object::new(name(&format!("keys:count:{}", rng.u8(..3)))), &rng.i64(-9..9))?;
        tx.set(&Object::new(name(&format!("records:{}", text(rng)))), &row)?;
        tx.set(&Object::new(name("records:old")), &older)?;
    }
    let kept = rng.usize(..3).min(stream_ids.len());
    Stream::<Item>::new(name("stream")).remove(tx, stream_ids.split_off(kept))?;
    for rest in
        ["typed", "notes", "map", "queue", "stream", "records:old"].into_iter().filter(|_| rng.u8(..4) == 0)
    {
        tx.expire_after(name(rest), Duration::from_secs(9000))?;
    }
    Ok(())
}

/// Without the exports' help.
fn state(guest: &Harbor, prefix: &str) -> Vec<Change> {
    let mut all = guest.snapshot_of(prefix).unwrap().collect::<harbor::Result<Vec<_>>>().unwrap().concat();
    all.sort_by(|a, b| a.key().cmp(&b.key()));
    all
}

#[track_caller]
fn must_be_equal(from: &Harbor, to: &Harbor, prefix: &str) {
    let (from, to) = (state(from, prefix), state(to, prefix));
    let differing = std::iter::zip(&from, &to).find(|(from, to)| from != to);
    assert!(differing.is_none() && from.len() == to.len(), "{prefix}: {differing:?}");
}

fn drawn_cluster(seeds: std::ops::Range<u64>) -> (Cluster, Harbor) {
    let cluster = Cluster::up("--nodes 1");
    let from = guest(&cluster);
    for seed in seeds {
        from.share_type::<Container>(&format!("{seed}:records:")).unwrap();
        from.share_type::<i64>(&format!("{seed}:keys:count:")).unwrap();
        from.atomically(move |tx| draw(tx, &format!("{seed}:"), &mut Rng::with_seed(seed))).unwrap();
    }
    (cluster, from)
}

#[test]
fn json_lines_give_the_same_data_of_every_kind() {
    let ((source, from), target) = (drawn_cluster(10..50), Cluster::up("--nodes 1"));
    let nested = |depth| (0..depth).fold(Value::Array(Vec::new()), |it, _| Value::Map(vec![(1.into(), it)]));
    for depth in 62..65 {
        let deep = to_cbor(&nested(depth));
        let envelope = harbor::Envelope { kind: Kind::Typed, ..Default::default() };
        from.atomically(move |tx| tx.set_stored(format!("deep:{depth}"), Some((envelope, &deep)))).unwrap();
    }
    let (to, export) =
        (guest(&target), |cluster: &Cluster| cluster.command("export").arg("").output().unwrap().stdout);
    let path = file(&source, "all.jsonl", export(&source));
    for flags in ["", "", "--overwrite"] {
        target.run(&format!("import {path} {flags}"));
        must_be_equal(&from, &to, "");
        // That has the definitions, and the streams' last ids.
        assert!(export(&target) == export(&source));
    }
    assert!(fs::read_to_string(&path).unwrap().contains(r#""last_id""#));
}

#[test]
fn csv_gives_the_same_data_with_the_types_and_without() {
    let ((source, from), target) = (drawn_cluster(10..18), Cluster::up("--nodes 1"));
    let to = guest(&target);
    for has_types in [false, true] {
        if has_types {
            target.redis::<()>(0, "FLUSHALL").unwrap();
            target.run(&format!("import {}", file(&source, "types", source.run("export harbor:types"))));
        }
        for (seed, part) in
            (10..18).flat_map(|seed| ["typed", "notes", "loose", "keys:", "records:"].map(|it| (seed, it)))
        {
            let (name, is_table) = (format!("{seed}:{part}"), !part.ends_with(':'));
            let path = source.scratch(if seed % 3 == 0 { "it.tsv" } else { "it.csv" });
            source.run(&format!("export {name} --out {path}"));
            if has_types && is_table {
                let definition = source.run(&format!("export {name}")).lines().next().unwrap().to_owned();
                target.run(&format!("import {}", file(&source, "definition", definition)));
            }
            target.run(&format!(
                "import {path} {}",
                if is_table { format!("--table {name}") } else { String::new() }
            ));
            must_be_equal(&from, &to, &name);
        }
    }
}
