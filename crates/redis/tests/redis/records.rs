//! The libraries' records and tables, through the Redis protocol.

use crate::cluster::Cluster;
use harbor::collections::{AnyKey, IndexWork};
use harbor::{Index, Map, Object, Table};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Container {
    block: String,
    seal: u32,
    tonnes: f64,
    heat: f64,
    ship: Option<String>,
    ports: Vec<String>,
}

fn container(seal: u32) -> Container {
    let (block, ports) = (format!("B{}", seal % 10), vec!["Oslo".into()]);
    Container { block, seal, tonnes: 0.1 + 0.2, heat: f64::INFINITY, ship: None, ports }
}

fn connect(cluster: &Cluster) -> impl FnMut(&[&str]) -> Result<Vec<Value>, String> + use<> {
    let mut connection =
        redis::Client::open(format!("redis://{}", cluster.address(0))).unwrap().get_connection().unwrap();
    move |words| {
        let texts = redis::cmd(words[0]).arg(&words[1..]).query::<redis::Value>(&mut connection);
        let texts = match texts.and_then(redis::Value::extract_error).map_err(|error| error.to_string())? {
            redis::Value::Okay => Vec::new(),
            redis::Value::Int(number) => vec![number.to_string()],
            reply => redis::from_redis_value(&reply).unwrap(),
        };
        Ok(texts.iter().map(|text| serde_json::from_str(text).unwrap()).collect())
    }
}

fn with(row: &Value, field: &str, value: Value) -> String {
    let mut row = row.clone();
    row[field] = value;
    row.to_string()
}

fn yard(cluster: &Cluster) -> Table<String, Container> {
    let yard = Table::new("yard")
        .with_index(Index::new("block", ["block", "seal"]))
        .with_index(Index::new("seal", ["seal"]).unique());
    let filled = yard.clone();
    cluster.nodes[0]
        .atomically(move |tx| filled.extend(tx, (0..500).map(|n| (format!("C{n:03}"), container(n)))))
        .unwrap();
    yard
}

#[test]
fn a_record_is_changed_as_json_only_into_one_that_its_shared_type_can_read() {
    let cluster = Cluster::start(1);
    let (object, mut ask) = (Object::<Container>::new("box"), connect(&cluster));
    let stored = object.clone();
    cluster.nodes[0].atomically(move |tx| tx.set(&stored, &container(7))).unwrap();
    let old = ask(&["JSON.GET", "box"]).unwrap().remove(0);
    assert_eq!((&old["seal"], ask(&["JSON.GET", "box", "$"]).unwrap()), (&json!(7), vec![json!([old])]));
    assert!(ask(&["JSON.SET", "box", "$", &old.to_string()]).unwrap_err().contains("call `share_type`"));
    cluster.nodes[0].share_type::<u8>("b").and(cluster.nodes[0].share_type::<Container>("box")).unwrap();
    for (new, says) in [
        (with(&old, "seal", json!(-1)), "`$.seal` must be an integer from 0 up to 4294967295"),
        (with(&old, "seal", json!("7")), "`$.seal` must be an integer"),
        (with(&old, "seal", json!(7.5)), "`$.seal` must be an integer"),
        (with(&old, "block", Value::Null), "`$.block` must be a string"),
        (with(&old, "ship", json!(3)), "`$.ship` must be null, or a string"),
        (with(&old, "ports", json!(["Oslo", 3])), "`$.ports[1]` must be a string"),
        (with(&old, "colour", json!("red")), "has the field \"colour\""),
        ("{seal: 7}".into(), "that is not JSON"),
        ("[".repeat(100_000), "that is not JSON"),
    ] {
        let error = ask(&["JSON.SET", "box", "$", &new]).unwrap_err();
        assert!(error.contains(says), "{error}");
    }
    assert!(ask(&["JSON.SET", "crate", "$", "{}"]).unwrap_err().contains("call `share_type`"));
    ask(&["JSON.SET", "box 2", "$", &with(&old, "ship", json!("Aurora"))]).unwrap();
    let new = cluster.nodes[0].atomically(|tx| tx.get(&Object::<Container>::new("box 2")));
    assert_eq!(new.unwrap(), Some(Container { ship: Some("Aurora".into()), ..container(7) }));
    assert!(ask(&["JSON.GET", "box", "$.seal"]).unwrap_err().contains("only whole records"));
    ask(&["JSON.SET", "box", "$", &with(&old, "ports", json!(["Hull", "Riga"]))]).unwrap();
    let ports = vec!["Hull".into(), "Riga".into()];
    assert_eq!(
        cluster.nodes[0].atomically(move |tx| tx.get(&object)).unwrap(),
        Some(Container { ports, ..container(7) })
    );
}

#[test]
fn a_row_that_is_changed_as_json_has_its_new_place_in_each_index() {
    let cluster = Cluster::start(1);
    let (yard, mut ask) = (yard(&cluster), connect(&cluster));
    let old = ask(&["TABLE.GET", "yard", r#""C017""#]).unwrap().remove(0);
    assert_eq!(
        ask(&["TABLE.SET", "yard", r#""C017""#, &with(&old, "block", json!("B3"))]),
        Ok(vec![json!(0)])
    );
    assert_eq!(ask(&["TABLE.SET", "yard", r#""D""#, &with(&old, "seal", json!(500))]), Ok(vec![json!(1)]));
    assert_eq!(ask(&["TABLE.DEL", "yard", r#""C023""#]), Ok(vec![json!(1)]));
    assert!(ask(&["TABLE.SET", "yard", r#""E""#, &old.to_string()]).unwrap_err().contains("is unique"));
    assert!(
        ask(&["TABLE.SET", "yard", "7", &old.to_string()]).unwrap_err().contains("`key` must be a string")
    );
    assert!(ask(&["TABLE.GET", "yard", "7"]).unwrap_err().contains("`key` must be a string"));
    let wide = with(&old, "seal", json!(1_u64 << 32));
    assert!(ask(&["TABLE.SET", "yard", r#""E""#, &wide]).unwrap_err().contains("up to 4294967295"));
    for query in [&["BY", "seal", "EQUAL", r#""7""#][..], &["BY", "block", "FROM", "3"], &["BELOW", "3"]] {
        assert!(ask(&[&["TABLE.RANGE", "yard"], query].concat()).unwrap_err().contains("could match no row"));
    }
    assert!(ask(&["TABLE.GET", "yard", "C017"]).unwrap_err().contains("a string has its quotes"));
    assert!(ask(&["TABLE.RANGE", "yard", "BY", "ship"]).unwrap_err().contains("no index"));

    let mut keys = |words: &[&str]| {
        Value::from_iter(ask(&[&["TABLE.RANGE", "yard"], words].concat()).unwrap().into_iter().step_by(2))
    };
    assert_eq!(
        keys(&["BY", "block", "EQUAL", r#""B3""#, "FROM", "13", "BELOW", "43"]),
        json!(["C013", "C017", "C033"])
    );
    assert_eq!(
        keys(&["BY", "seal", "AFTER", r#""C017""#, &old.to_string(), "REV", "LIMIT", "2"]),
        json!(["C016", "C015"])
    );
    assert_eq!(keys(&["PREFIX", r#""D""#]), json!(["D"]));
    let found = cluster.nodes[0].atomically(move |tx| yard.by("block").equal("B3").range(14..33).rows(tx));
    assert_eq!(found.unwrap(), [("C017".into(), Container { block: "B3".into(), ..container(17) })]);
}

#[test]
fn a_table_is_copied_renamed_and_watched_as_any_key_is() {
    let cluster = Cluster::start(1);
    let (yard, mut client) = (yard(&cluster), cluster.client(0));
    cluster.nodes[0].atomically(|tx| Map::new("map").insert(tx, &1, &1)).unwrap();
    client.converse(
        r#"COPY yard copy -> :1
        RENAME copy moved -> +OK
        TABLE.DEL moved "C001" -> :1
        TABLE.DEL missing 1 -> :0
        TABLE.RANGE missing BY block -> *[]
        TABLE.SET missing 1 {} -> -ERR the table "missing": there is no such table...
        TABLE.GET map 1 -> -WRONGTYPE...
        JSON.GET yard -> -WRONGTYPE...
        WATCH yard -> +OK"#,
    );
    let counts = cluster.nodes[0].atomically(move |tx| {
        yard.insert(tx, &"C002".into(), &Container { tonnes: 9.0, ..container(2) })?;
        Ok([
            yard.by("seal").rows(tx)?.len(),
            Table::<String, Container>::new("moved").by("seal").rows(tx)?.len(),
        ])
    });
    assert_eq!((counts.unwrap(), &client.exec(&["DEL yard"])[..]), ([500, 499], "*-1"));
}

#[test]
fn bug_2201_each_key_and_row_that_a_range_gives_can_be_given_back() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Reading {
        heat: f64,
        tag: i128,
    }
    let cluster = Cluster::start(1);
    let table = Table::<AnyKey, Reading>::new("log")
        .with_index(Index::new("heat", ["heat"]))
        .with_index(Index::new("tag", ["tag"]));
    let rows = || {
        let keys = [i128::MIN, 7, i128::MAX].map(AnyKey::Int).into_iter();
        let keys = keys.chain([b"a", b"b"].map(|key| AnyKey::Bytes(key.into())));
        let heats = [f64::NEG_INFINITY, 1.5, f64::INFINITY, f64::INFINITY, 2.5];
        let readings = heats.into_iter().zip([i128::MIN, 1 << 100, 1 << 64, 3, 1 << 100]);
        keys.zip(readings.map(|(heat, tag)| Reading { heat, tag }))
    };
    cluster.nodes[0].atomically(move |tx| table.extend(tx, rows())).unwrap();
    let mut ask = connect(&cluster);
    for query in [
        &["TABLE.RANGE", "log"][..],
        &["TABLE.RANGE", "log", "BY", "heat"],
        &["TABLE.RANGE", "log", "BY", "tag"],
    ] {
        let all = ask(query).unwrap();
        assert_eq!(all.len(), 10);
        for (at, pair) in all.chunks(2).enumerate() {
            let (key, row) = (&pair[0].to_string()[..], &pair[1].to_string()[..]);
            assert_eq!(
                ask(&[query, &["AFTER", key, row]].concat()).unwrap(),
                all[2 * at + 2..],
                "{key} {row}"
            );
            assert_eq!(ask(&["TABLE.GET", "log", key]).unwrap(), pair[1..], "{key}");
            assert_eq!(ask(&["TABLE.SET", "log", key, row]), Ok(vec![json!(0)]), "{key}");
        }
    }
}

#[test]
fn a_row_is_added_changed_and_read_with_no_trip_once_its_table_is_known() {
    let cluster = Cluster::start(1);
    let (yard, mut ask) = (yard(&cluster), connect(&cluster));
    let trips = || cluster.nodes[0].internal().counters().times(harbor_core::Rare::BodyAsksForMoreObjects);
    let row = |seal: u32, tonnes: u32| {
        json!({"block": "B1", "seal": seal, "tonnes": tonnes, "heat": 0, "ship": null, "ports": []})
            .to_string()
    };
    let mut count = |tonnes| {
        let before = trips();
        for seal in 1000..3000 {
            let key = format!(r#""D{}""#, seal * 7919 % 2000);
            ask(&["TABLE.SET", "yard", &key, &row(seal, tonnes)]).unwrap();
            assert_eq!(ask(&["TABLE.GET", "yard", &key]).unwrap()[0]["seal"], seal);
        }
        trips() - before
    };
    // Each took two or more. Some leaves split meanwhile, and the hints must learn of that.
    let (added, changed) = (count(1), count(2));
    assert!(added < 500 && changed < 50, "{added} trips to add 2,000 rows, and {changed} to change them");
    let by_seal = cluster.nodes[0].atomically(move |tx| yard.by("seal").range(1000..).rows(tx)).unwrap();
    assert!(by_seal.iter().map(|(_, row)| (row.seal, row.tonnes)).eq((1000..3000).map(|seal| (seal, 2.0))));
}

#[test]
fn bug_4101_an_index_that_is_built_across_a_rename_has_every_row() {
    let cluster = Cluster::start(1);
    let (node, mut client) = (&cluster.nodes[0], cluster.client(0));
    let yard = yard(&cluster).with_index(Index::new("ship", ["ship"]));
    for away in 1..9 {
        let (mut next, mut steps) = (Some(IndexWork::to_build(&yard).in_batches_of(200)), 0..);
        while let Some(work) = next {
            let is_away = steps.next() == Some(away);
            if is_away {
                client.converse("RENAME yard old -> +OK");
            }
            next = node.atomically(move |tx| work.run(tx)).unwrap();
            if is_away {
                client.converse("RENAME old yard -> +OK");
            }
        }
        let table = yard.clone();
        assert_eq!(node.atomically(move |tx| table.by("ship").count(tx)).unwrap(), 500);
        node.drop_index(&yard, "ship").unwrap();
    }
}

#[test]
fn bug_3054_a_table_forgets_an_older_type_for_one_that_cannot_be_described() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        depth: f32,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        depth: f64,
        length: u32,
        #[serde(flatten)]
        other: harbor::OtherFields,
    }
    let cluster = Cluster::start(1);
    let (node, mut ask, index) = (&cluster.nodes[0], connect(&cluster), Index::new("depth", ["depth"]));
    node.build_indexes(&Table::<u32, Old>::new("berths").with_index(index.clone())).unwrap();
    let berths = Table::<u32, New>::new("berths").with_index(index);
    node.build_indexes(&berths).unwrap();
    let found = node.atomically(move |tx| {
        berths.insert(tx, &1, &New { depth: 12.1, length: 300, other: Default::default() })?;
        berths.by("depth").equal(12.1).keys(tx)
    });
    assert_eq!(found.unwrap(), [1]);
    assert_eq!(ask(&["TABLE.RANGE", "berths", "BY", "depth", "EQUAL", "12.1"]).unwrap().len(), 2);
    assert!(ask(&["TABLE.SET", "berths", "2", r#"{"depth": 9}"#]).unwrap_err().contains("only by a program"));
}
