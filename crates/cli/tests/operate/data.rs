//! `harbor get`, `export` and `import`.

mod files;
mod round_trips;

use crate::support::Cluster;
use harbor::collections::AnyKey;
use harbor::{Harbor, Index, Map, Object, Queue, Table};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Cargo {
    Dry,
    Reefer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Container {
    block: String,
    cargo: Cargo,
    seal: Option<u32>,
    net_tonnes: f32,
    note: Option<String>,
    stops: Vec<(String, u8)>,
}

fn container(n: u32) -> Container {
    let notes = [None, Some(""), Some("007"), Some("=1+1"), Some(" a, \"b\"\r\nÆrø "), Some("'=x")];
    let (note, stops) = (notes[n as usize % 6].map(String::from), vec![("Oslo".into(), 1); n as usize % 2]);
    Container {
        block: format!("B{}", n % 7),
        cargo: Cargo::Dry,
        seal: Some(n),
        net_tonnes: n as f32 / 10.0,
        note,
        stops,
    }
}

fn yard() -> Table<String, Container> {
    Table::new("yard")
        .with_index(Index::new("block", ["block", "seal"]))
        .with_index(Index::new("seal", ["seal"]).unique())
}

fn guest(cluster: &Cluster) -> Harbor {
    Harbor::connect(&format!("harbor://{}", cluster.config().nodes[0].guest.as_ref().unwrap())).unwrap()
}

fn by_block(guest: &Harbor) -> Vec<(String, Container)> {
    guest.atomically(|tx| yard().by("block").rows(tx)).unwrap()
}

fn file(cluster: &Cluster, name: &str, contents: impl AsRef<[u8]>) -> String {
    let path = cluster.scratch(name);
    fs::write(&path, contents).unwrap();
    path
}

#[test]
fn an_export_and_an_import_reproduce_every_value() {
    let [source, target] = [(); 2].map(|()| Cluster::up("--nodes 1"));
    let (from, to) = (guest(&source), guest(&target));
    let odd = || {
        (
            Object::new("odd"),
            (
                BTreeMap::from([(1_u8, f64::INFINITY)]),
                u128::MAX,
                BTreeMap::from([("base64".to_owned(), "AA==".to_owned())]),
            ),
        )
    };
    from.atomically(move |tx| {
        yard().extend(tx, (0..2500).map(|n| (format!("C{n:04}"), container(n))))?;
        Queue::new("crane").extend(tx, 0..3000_u32)?;
        Map::new("slots").extend(tx, [((1.5, vec![0_u8]), true), ((2.0, vec![255]), false)])?;
        Map::new("by number").insert(tx, &AnyKey::Int(-7), &"7".to_owned())?;
        tx.set(&odd().0, &odd().1)?;
        tx.set(&Object::new("bytes"), &b"12".to_vec())?;
        tx.set(&Object::new("count"), &12)?;
        tx.set_raw(b"\xfe", b"\xff\n")?;
        tx.expire_after("count", Duration::from_secs(9000))?;
        tx.expire_after("crane", Duration::from_secs(9000))
    })
    .unwrap();
    source.redis::<u8>(0, "HSET hash a b").unwrap();
    assert_eq!(source.run("get count").trim(), "12");
    assert_eq!(
        source.run("get yard C0002").trim(),
        r#"{"block":"B2","cargo":"Dry","seal":2,"net_tonnes":0.20000000298023224,"note":"007","stops":[]}"#
    );
    assert_eq!(source.run("get crane").lines().count(), 3000);
    source.refuses("get yard C9", "has no key C9");
    source.refuses("get yar", "there is no key");

    let export = |cluster: &Cluster, name: &str| {
        let (path, mut command) = (cluster.scratch(name), cluster.command("export"));
        let output = command.args(["", "--out", &path]).output().unwrap();
        (fs::read_to_string(&path).unwrap(), path, String::from_utf8(output.stderr).unwrap())
    };
    let (all, path, said) = export(&source, "all.jsonl");
    assert!(said.contains("Exported 5,507 values") && said.contains("Left out 1 key"), "{said}");
    // The second finds it all there.
    (0..2).for_each(|_| assert!(target.run(&format!("import {path}")).contains("Imported 5,507 values")));
    assert!(export(&target, "again.jsonl").0 == all);
    assert_eq!(by_block(&to), by_block(&from));
    assert_eq!(to.atomically(move |tx| tx.get(&odd().0)).unwrap(), Some(odd().1));
    assert!(to.atomically(|tx| tx.time_to_live("crane")).unwrap().is_some());

    let csv = source.scratch("yard.csv");
    source.run(&format!("export yard --out {csv}"));
    assert!(fs::read_to_string(&csv).unwrap().contains("\nC0003,B3,Dry,3,0.30000001192092896,'=1+1,"));
    to.atomically(|tx| yard().clear(tx)).unwrap();
    target.run(&format!("import {csv} --table yard"));
    assert_eq!(by_block(&to), by_block(&from));
    source.refuses("export c --format csv", "is another collection");
}

#[test]
fn a_stream_is_imported_with_its_ids_and_keeps_its_groups() {
    let [source, target] = [(); 2].map(|()| Cluster::up("--nodes 1"));
    let (from, to, moves) = (guest(&source), guest(&target), || harbor::Stream::<Container>::new("moves"));
    source.redis::<String>(0, "XADD jobs 9-9 b 1 a 2 b 3").unwrap();
    from.atomically(move |tx| moves().extend(tx, (0..1500).map(container))).unwrap();
    let path = source.scratch("moves.jsonl");
    source.command("export").args(["", "--out", &path]).output().unwrap();
    (0..2).for_each(|_| assert!(target.run(&format!("import {path}")).contains("Imported 1,501 values")));
    let all = |guest: &Harbor| guest.atomically(move |tx| moves().range(tx, .., usize::MAX)).unwrap();
    assert!(all(&to) == all(&from) && target.run("get jobs") == source.run("get jobs"));

    let first = to.atomically(move |tx| Ok(moves().group("cranes").read(tx, "north", 1)?[0].0)).unwrap();
    to.atomically(move |tx| moves().remove(tx, [first])).unwrap();
    target.refuses(&format!("import {path}"), "without it");
    target.run(&format!("import {path} --overwrite"));
    assert!(all(&to) == all(&from));
    assert_eq!(to.atomically(move |tx| moves().group("cranes").acknowledge(tx, [first])).unwrap(), 1);
    target.refuses(
        &format!("import {}", file(&target, "bad", r#"{"stream": "s", "key": "x", "value": 1}"#)),
        "an id",
    );
}

#[test]
fn a_bad_line_is_named_and_nothing_is_written() {
    let cluster = Cluster::up("--nodes 1");
    let (guest, header) = (guest(&cluster), "id,block,cargo,seal,net_tonnes,note,stops\n");
    guest.atomically(|tx| yard().insert(tx, &"old".into(), &container(6))).unwrap();
    let import = |rows: &str| {
        let path = file(
            &cluster,
            "in.csv",
            format!("{header}A,B1,Dry,1,2.5,\"two\nlines\",[]\n\n{rows}\nZ,B1,Dry,9,1,,[]\n"),
        );
        format!("import {path} --table yard")
    };
    for (row, says) in [
        ("B,B1,Refer,2,1,,[]", r#"line 5: `$.cargo` must be one of ["Dry", "Reefer"], and not "Refer""#),
        ("B,B1,Dry,\"1,234\",1,,[]", "line 5: `$.seal` must be null, or an integer"),
        ("B,B1,Dry,2,1", "line 5: it has 5 cells, and the header 7"),
        ("B,B1,Dry,2,1,a,b,[]", "line 5: its cell \"[]\" is in no column"),
        ("B,B1,Dry,2,1,,\"[]", "line 5: a quote is not closed"),
        (",B1,Dry,2,1,,[]", "line 5: its key, in the column \"id\", is empty"),
        ("A,B1,Dry,2,1,,[]", "line 5: line 2 has the same key"),
        ("B,B1,Dry,1,1,,[]", "line 5: the index \"seal\" is unique"),
        ("old,B1,Dry,2,1,,[]", "line 5: the cluster has another value there"),
    ] {
        cluster.refuses(&import(row), says);
    }
    let lines = file(&cluster, "in.jsonl", "{\"key\": \"a\", \"value\": 1}\n{\"key\": \"b\", \"value\": \n");
    cluster.refuses(&format!("import {lines}"), "line 2: it is not one whole JSON object");
    cluster.refuses(
        &format!("import {} --table yard", file(&cluster, "latin.csv", b"id,a\n1,\xc6r\n")),
        "line 2 of",
    );
    cluster.refuses("get a", "there is no key");
    assert_eq!(by_block(&guest), [("old".into(), container(6))]);

    // Only the cluster knows of this one.
    cluster.refuses(&import("B,B1,Dry,6,1,,[]"), "line 5: the index \"seal\" is unique");
    cluster.run(&(import("old,B1,Reefer,2,1,,[]") + " --overwrite"));
    assert_eq!(Vec::from_iter(by_block(&guest).into_iter().map(|it| it.0)), ["A", "old", "Z"]);
}

#[test]
fn no_integer_is_rounded() {
    let cluster = Cluster::up("--nodes 1");
    let import = |name, text: &str| format!("import {} --key id", file(&cluster, name, text));
    for digits in ["89014103211118510720", "-9223372036854775809"] {
        let line = format!(r#"{{"id": "a", "path": "\\", "sims": [1, {digits}]}}"#);
        cluster.refuses(&import("in.jsonl", &line), &format!("line 1: {digits} has over 64 bits"));
    }
    let exact = r#"{"id":"a","text":"\" 89014103211118510720","most":18446744073709551615,"round":100000000000000000000}"#;
    cluster.run(&import("in.jsonl", exact));
    assert!(cluster.run("get a").contains(r#"89014103211118510720","most":18446744073709551615"#));
    cluster.run(&import("in.csv", "id,sims\nb,[89014103211118510720]\n"));
    assert_eq!(cluster.run("get b").trim(), r#"{"sims":"[89014103211118510720]"}"#);
}

#[test]
fn a_file_as_a_spreadsheet_saves_it_reads_like_a_clean_one() {
    let cluster = Cluster::up("--nodes 1");
    let guest = guest(&cluster);
    guest.build_indexes(&yard()).unwrap();
    let clean = "id,block,cargo,seal,net_tonnes,stops\nÆ,007,Dry,,2.5,[]\n";
    let utf16 =
        |text: &str| Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    for (contents, flags) in [
        (clean.into(), "--format csv"),
        ("block,cargo,stops,net_tonnes,number,by\n007,Dry,[],2.5,Æ,me\n".into(), "--format csv --skip by"),
        ("\u{feff}The yard;;;\r\n;;;\r\nID;Block;Cargo;Seal;Net Tonnes;Stops;\r\nÆ;007;Dry ;;2,5;[];\r\n;;;;;;\r\n".into(), "--format csv"),
        (utf16(&clean.replace(',', "\t")), "--format csv"),
        (clean.replace(',', ", ").replace('\n', "\r").into(), "--format csv"),
        (r#"{"stops": [], "id": "Æ", "block": "007", "cargo": "Dry", "net_tonnes": 2.5}"#.into(), "--key id"),
    ] {
        guest.atomically(|tx| yard().clear(tx)).unwrap();
        cluster.run(&format!("import {} --table yard {flags}", file(&cluster, "in", contents)));
        let row = Container { block: "007".into(), seal: None, net_tonnes: 2.5, ..container(0) };
        assert_eq!(by_block(&guest), [("Æ".into(), row)]);
    }
    cluster.run(&format!("import {}", file(&cluster, "notes.csv", "key;value\nnote;a, b, c\n")));
    assert_eq!(cluster.run("get note").trim(), r#""a, b, c""#);
    let tags = file(&cluster, "tags.csv", "id,tags\n2,d,x|e|f\n1,a|b|c\n3,g|h|i\n");
    cluster.refuses(&format!("import {tags}"), "line 2: its cell");
    let ships = file(&cluster, "ships.csv", "name,code,crew\nAurora,007,9\nBorealis,12,\n");
    assert!(
        cluster
            .run(&format!("import {ships} --table ships"))
            .contains("`code` as a string; `crew` as null, or an integer")
    );
    cluster.run(&format!("import {ships} --prefix ship:"));
    for place in ["ships Borealis", "ship:Borealis"] {
        assert_eq!(cluster.run(&format!("get {place}")).trim(), r#"{"code":"12","crew":null}"#);
    }
}

#[test]
fn bug_2430_a_column_with_no_type_has_the_numbers_of_its_file_and_none_that_is_in_doubt() {
    let cluster = Cluster::up("--nodes 1");
    let import = |contents: &str| format!("import {} --overwrite", file(&cluster, "in.csv", contents));
    for (contents, stored) in [
        ("id;tonnes\na;2,5\nb;12\n", r#"{"tonnes":2.5}"#),
        ("id;tonnes\na;1,4000\n", r#"{"tonnes":1.4}"#),
        ("id,tonnes\na,1.2505E+03\nb,0.25\n", r#"{"tonnes":1250.5}"#),
        ("id,tonnes\na,1.405\n", r#"{"tonnes":1.405}"#),
        ("id,tonnes\na,1.400\n", r#"{"tonnes":"1.400"}"#),
        ("id,code\na,1E5\n", r#"{"code":"1E5"}"#),
    ] {
        cluster.run(&import(contents));
        assert_eq!(cluster.run("get a").trim(), stored);
    }
    for cell in ["1.400", "1,400"] {
        cluster.refuses(&import(&format!("id;tonnes\na;12\nb;{cell}\n")), "Write 1400 or 1,4000");
    }
    cluster.refuses(&format!("import {} --key id", file(&cluster, "in", "[\n{\"id\": 1}\n]")), "a JSON list");
}
