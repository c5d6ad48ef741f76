//! Files as people edit them and other programs save them, and what the commands are told.

use super::*;
use std::os::unix::fs::PermissionsExt;

/// A table of the type that Python gives a dataclass with a `Decimal` and a `datetime`.
const FEES: &str = r#"{"table": "fees", "definition": {"types": {"keys": "text", "rows": {"record": [
    {"name": "ship", "type": "text", "presence": "needed"},
    {"name": "fee", "type": "decimal", "presence": "needed"},
    {"name": "seal", "type": {"integer": {"min": 0, "max": 79228162514264337593543950335}}, "presence": "needed"},
    {"name": "due", "type": {"time": {"digits": [0, 6], "has_zone": null, "in_utc": false}}, "presence": "needed"}]}}}}"#;

fn import(cluster: &Cluster, name: &str, contents: &str, flags: &str) -> String {
    format!("import {} {flags}", file(cluster, name, contents))
}

fn with_fees() -> Cluster {
    let cluster = Cluster::up("--nodes 1");
    cluster.run(&import(&cluster, "fees.jsonl", &FEES.replace('\n', ""), ""));
    cluster
}

#[test]
fn bug_3176_a_definition_may_have_a_bound_of_over_64_bits() {
    assert!(with_fees().run("export fees").contains("79228162514264337593543950335"));
}

#[test]
fn bug_3077_a_row_is_the_same_however_a_spreadsheet_spells_it() {
    let cluster = with_fees();
    for (name, contents) in [
        ("a.csv", "id,ship,fee,seal,due\nA,B7,1250.50,71,2030-02-01T00:00:00\n"),
        ("a.csv", "\"id\", \"ship\", fee, seal, due\nA, \"B7\", 1250.50, 71, 2030-02-01\n"),
        (
            "a.csv",
            "id,ship,fee,seal,due\nA,B7,\"1,250.50\",71.00,2/1/2030 0:00\nB,B7,1,2,1/31/2030 1:00 PM\n",
        ),
        ("a.csv", "id;ship;fee;seal;due\nA;B7;1.250,50;71,00;01.02.2030 00:00\n"),
        ("a.txt", "id\tship\tfee\tseal\tdue\nA\tB7\t1250,50\t71\t2030/02/01 0:00\n"),
        ("a.csv", ",id,ship,fee,seal,due\n0,A,B7,1250.50,71,2030-02-01 00:00:00\n"),
        ("a.csv", "sep=;\nid;ship;fee;seal;due\nA;B7;1250,50;71;1 Feb 2030\n"),
        ("a.csv", "Arrivals, week 12;;;;\nnumber;ship;fee;seal;due\nA;B7;1250,50;71;2030-02-01\n"),
        ("a.csv", "Arrivals,2030-01-10,by,me,today\nid,ship,fee,seal,due\nA,B7,1250.50,71,2030-02-01\n"),
    ] {
        cluster.run(&import(&cluster, name, contents, "--table fees"));
        let row = cluster.run("get fees A");
        assert_eq!(
            row.trim(),
            r#"{"ship":"B7","fee":"1250.50","seal":71,"due":"2030-02-01T00:00:00"}"#,
            "{contents}"
        );
        cluster.redis::<()>(0, "TABLE.DEL fees \"A\"").unwrap();
    }
}

#[test]
fn bug_3073_what_has_two_readings_is_refused_with_both() {
    let cluster = with_fees();
    for (rows, says) in [
        (
            "id;ship;fee;seal;due\nA;B7;1.250;1;2030-02-01",
            "line 2: \"1.250\", in the column \"fee\", can be read in two ways",
        ),
        ("id\tship\tfee\tseal\tdue\nA\tB7\t1.250\t1\t2030-02-01", "Write 1250 or 1,2500"),
        ("id,ship,fee,seal,due\nA,B7,1.250,1,2030-02-01\nB,B7,\"2,5\",1,2030-02-01", "line 2: \"1.250\""),
        ("id,ship,fee,seal,due\nA,B7,1,1,01/02/2030", "Write 2030-02-01 or 2030-01-02"),
        (
            "id,ship,fee,seal,due\nA,B,1,1,1/2/2030\nB,B,1,1,13/2/2030\nC,B,1,1,2/13/2030",
            "line 2: \"1/2/2030\"",
        ),
        ("ship,fee,seal,due\nB7,1,1,2030-02-01", "Name the key's with --key"),
        (",id,ship,fee,seal,due\n7,A,B7,1,1,2030-02-01", "its first column has no name"),
        ("id,fee,seal,due,ship\nA,1,1,2030-02-01,\"B7\n", "line 2: a quote is not closed"),
    ] {
        cluster.refuses(&import(&cluster, "a.csv", rows, "--table fees"), says);
    }
}

#[test]
fn bug_3076_with_no_type_the_header_is_found_by_its_key_or_not_at_all() {
    let cluster = Cluster::up("--nodes 1");
    cluster.run(&import(&cluster, "a.csv", "Stock\nid;Weight, t\nA;2,5\nB;3,25\n", ""));
    assert_eq!(cluster.run("get A").trim(), r#"{"Weight, t":2.5}"#);
    for (contents, says) in [
        (
            "Stock,2030-01-10\n,\nkey,value\nbolts,12\n",
            "line 1 may be the header, or a title above the header in line 3",
        ),
        ("Stock,2030-01-10\n,\nname,count\nbolts,12\n", "line 1 has an empty row below it"),
        ("name;Weight, t\nA;2,5\n", "its delimiter may be ',' or ';'"),
        ("name,count\nbolts,12\nname,count\nnuts,1\n", "line 3: it repeats the header"),
        ("name,count\nbolts,12\nnuts,1\nTotal,13\n", "line 4: it may be the total"),
        (
            "name,count\nbolts,12\nnuts,\"1,300\"\n",
            "line 3: \"1,300\", in the column \"count\", may be a number or a text",
        ),
    ] {
        cluster.refuses(&import(&cluster, "a.csv", contents, ""), says);
    }
    cluster.run(&import(&cluster, "a.csv", "Stock,2030-01-10\nname,value\nbolts,12\n", "--key name"));
    assert_eq!(cluster.run("get bolts").trim(), "12");
}

#[test]
fn bug_3075_with_no_type_no_digit_is_lost_and_a_key_stays_one_row() {
    let cluster = Cluster::up("--nodes 1");
    for (table, first, second, key) in [("texts", "007", "12", "\"12\""), ("numbers", "7", "A", "12")] {
        for (other, berth) in [(first, "7.10"), (second, "7.20")] {
            let contents = format!("id,berth\n{other},{berth}\n12,{berth}\n");
            cluster.run(&import(&cluster, "a.csv", &contents, &format!("--table {table} --overwrite")));
        }
        let rows = cluster.run(&format!("get {table}"));
        let twelves = Vec::from_iter(rows.lines().filter(|it| it.contains("12")));
        assert_eq!(twelves, [format!(r#"{{"table":"{table}","key":{key},"value":{{"berth":"7.20"}}}}"#)]);
    }
}

#[test]
fn bug_3019_only_the_cells_that_somebody_has_edited_change() {
    let (cluster, row) = (Cluster::up("--nodes 1"), Container { net_tonnes: 21.0, ..container(1) });
    let (guest, stored) = (guest(&cluster), row.clone());
    guest.atomically(move |tx| yard().insert(tx, &"A".into(), &stored)).unwrap();
    let exported = cluster.run("export yard --format csv");
    let edited =
        |from, to| import(&cluster, "a.csv", &exported.replacen(from, to, 1), "--table yard --overwrite");
    cluster.refuses(
        &edited("seal", "Seal no"),
        r#"line 2: its cell "1" is in the column "Seal no", which is no field"#,
    );
    cluster.run(&edited("21.0", "21"));
    assert_eq!(by_block(&guest), [("A".into(), row.clone())]);
    cluster.run(&edited("B1", "'+1-555"));
    assert_eq!(by_block(&guest), [("A".into(), Container { block: "+1-555".into(), ..row })]);
}

#[test]
fn bug_3020_a_row_of_blanks_in_an_export_of_format_31_is_a_row() {
    let cluster = Cluster::up("--nodes 1");
    cluster.run(&import(&cluster, "a.csv", "key,value\n ,\n,\n  \nb,text\n", "--table notes"));
    assert!(cluster.run("get notes").lines().map(|it| it.contains(r#""key":" ""#)).eq([true, false]));
}

#[test]
fn bug_3078_stored_bytes_and_the_files_own_types_are_checked_too() {
    let cluster = with_fees();
    let guest = guest(&cluster);
    let wide = || Table::<u8, (u128, std::net::Ipv4Addr)>::new("wide");
    guest.share_type::<Container>("box:").unwrap();
    guest.atomically(move |tx| wide().insert(tx, &1, &(1, [10, 0, 0, 1].into()))).unwrap();
    guest.atomically(|tx| tx.set(&Object::new("box:1"), &container(1))).unwrap();
    let exported = cluster.run("export wide");
    assert!(exported.contains("stored"), "{exported}");
    cluster.refuses(
        &import(&cluster, "a", &exported.replace(r#""key":1"#, r#""key":"A""#), "--table fees"),
        "line 2: `$`",
    );
    cluster.refuses(
        &import(&cluster, "a", &exported.replace(r#""key":1"#, r#""key":"2""#), ""),
        "line 2: `key`",
    );

    let all = cluster.run("export box:").replace("Dry", "Wet") + &cluster.run("export harbor:types");
    cluster.redis::<()>(0, "FLUSHALL").unwrap();
    cluster.refuses(&import(&cluster, "a", &all, ""), "line 1: `$.cargo`");
    cluster.redis::<()>(0, "SET harbor:types none").unwrap();
    cluster.run(&import(&cluster, "a", &cluster.run("export harbor"), ""));
}

#[test]
fn bug_3006_a_prefix_goes_before_a_streams_name_and_csv_holds_no_stream() {
    let cluster = Cluster::up("--nodes 1");
    cluster.redis::<String>(0, "XADD moves 5-0 tier 1").unwrap();
    cluster.run(&import(&cluster, "a", &cluster.run("export moves"), "--prefix 2 --overwrite"));
    assert_eq!(cluster.run("get 2moves"), cluster.run("get moves").replace("moves", "2moves"));
    assert!(cluster.run("get moves").contains(r#""key":"5-0""#));
    cluster.refuses("export moves --format csv", "is another collection");
}

#[test]
fn bug_3080_an_overwrite_leaves_a_groups_lag_right() {
    let cluster = Cluster::up("--nodes 1");
    let redis = |line: &str| cluster.redis::<redis::Value>(0, line).unwrap();
    _ = ["XADD moves 1-0 a 1", "XADD moves 2-0 a 1", "XADD moves 3-0 a 1", "XGROUP CREATE moves cranes 0"]
        .map(redis);
    let again = import(&cluster, "a", &cluster.run("export moves"), "--overwrite");
    for change in ["XREADGROUP GROUP cranes north STREAMS moves >", "XDEL moves 2-0", "XTRIM moves MAXLEN 0"]
    {
        redis(change);
        cluster.run(&again);
        let groups = cluster.redis::<Vec<BTreeMap<String, redis::Value>>>(0, "XINFO GROUPS moves").unwrap();
        assert_eq!(
            (&groups[0]["lag"], redis("XLEN moves")),
            (&redis::Value::Int(0), redis::Value::Int(3)),
            "{change}"
        );
    }
}

#[test]
fn bug_3175_a_key_of_another_kind_is_named_before_anything_is_overwritten() {
    let cluster = Cluster::up("--nodes 1");
    _ = ["SET a old", "RPUSH list x", "SET text x"]
        .map(|line| cluster.redis::<redis::Value>(0, line).unwrap());
    for (line, says) in [
        (r#"{"key": "list", "value": 1}"#, "line 2: that key holds a queue"),
        (r#"{"queue": "text", "value": 1}"#, "line 2: that key holds a plain value"),
        (
            r#"{"key": {"base64": "/2hhcmJvcjp4"}, "value": 1}"#,
            "line 2: keys that begin with \\xffharbor: are reserved",
        ),
    ] {
        let lines = format!(
            "{{\"key\": \"a\", \"value\": \"new\"}}\n{line}\n{{\"map\": \"z\", \"key\": 1, \"value\": 1}}"
        );
        cluster.refuses(&import(&cluster, "a", &lines, "--overwrite"), says);
        assert_eq!(cluster.redis::<(String, Option<String>)>(0, "MGET a z").unwrap(), ("old".into(), None));
        cluster.refuses("get z", "there is no key");
    }
}

#[test]
fn bug_3004_the_environment_does_not_lead_a_command_away_from_the_cluster_that_it_names() {
    let [live, other] = [(); 2].map(|()| Cluster::up("--nodes 1"));
    let url = format!("harbor://{}", live.config().nodes[0].guest.as_ref().unwrap());
    let line = import(&other, "a", r#"{"key": "a", "value": 1}"#, "");
    assert!(other.command(&line).env("HARBOR_URL", &url).output().unwrap().status.success());
    assert_eq!(other.run("get a").trim(), "1");
    other.refuses(&format!("{line} --url {url}"), "leads to another cluster");
    live.refuses(&format!("get a --url {url}"), "there is no key");
}

#[test]
fn bug_3079_get_prints_the_entry_of_that_very_key() {
    let cluster = Cluster::up("--nodes 1");
    let keys = ["B7", "B7 ", "\"B7\"", "B8", "=x", "'=x", "7", "7.10"].map(|it| AnyKey::Text(it.into()));
    let keys = Vec::from_iter(keys.into_iter().chain([AnyKey::Int(7), AnyKey::Float(7.1)]).zip(0..));
    guest(&cluster).atomically(move |tx| Map::<AnyKey, u8>::new("slots").extend(tx, &keys)).unwrap();
    let get =
        |key| String::from_utf8(cluster.command("get slots").arg(key).output().unwrap().stdout).unwrap();
    let found = ["B7", "B7 ", "\"B7\"", " B8", "\"B8\"", "'=x", "\"7\"", "7.10", "7", "7.1"]
        .map(|key| get(key).trim().to_owned());
    assert_eq!(found, ["0", "1", "2", "", "", "5", "6", "7", "8", "9"]);
}

#[test]
fn bug_3113_get_reads_no_key_of_another_database() {
    Cluster::not_yet().refuses(r"get \xffharbor:db:01:session", "are reserved");
}

#[test]
fn bug_3110_no_text_of_a_csv_export_begins_a_cell_as_a_formula() {
    let cluster = Cluster::up("--nodes 1");
    let forms = [("=A1", "x"), ("a", "+1-555-0100"), ("a", "-2-3"), ("a", "\t=1"), ("a", "b;=1")];
    for (nth, (name, text)) in forms.into_iter().enumerate() {
        let form = BTreeMap::from([(name.to_owned(), text.to_owned())]);
        guest(&cluster).atomically(move |tx| tx.set(&Object::new(format!("form{nth}")), &form)).unwrap();
    }
    let row = |nth| cluster.run(&format!("export form{nth} --format csv"));
    for (nth, wanted) in
        ["key,value\n", ",'+1-555-0100,", ",'-2-3,", ",\"'\t=1\",", ",\"b;=1\"\n"].into_iter().enumerate()
    {
        assert!(row(nth).contains(wanted), "{}", row(nth));
    }
}

#[test]
fn bug_3111_a_new_export_is_closed_to_others_and_an_old_one_keeps_its_mode() {
    let cluster = with_fees();
    let path = cluster.scratch("all.jsonl");
    for mode in [0o600, 0o666] {
        cluster.run(&format!("export fees --out {path}"));
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, mode);
        fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).unwrap();
    }
    let log = fs::OpenOptions::new().append(true).open(&path).unwrap();
    assert!(cluster.command("export fees --out /dev/stdout").stdout(log).output().unwrap().status.success());
    assert_eq!(fs::read_to_string(&path).unwrap().lines().count(), 2);
}

#[test]
fn bug_3112_no_command_prints_a_files_control_characters() {
    let cluster = Cluster::up("--nodes 1");
    let lines = [
        import(&cluster, "a.csv", "key,\"t\u{1b}[2J\u{9b}\"\nA,5\n", ""),
        import(&cluster, "b.jsonl", r#"{"key": "B", "value": 1, "\u001b[2J": 1}"#, ""),
        import(&cluster, "c.jsonl", r#"{"key": "A", "value": 1}"#, ""),
        "get A".into(),
        "export A".into(),
    ];
    for line in lines {
        let output = cluster.command(&line).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("[2J") && !said.contains(['\u{1b}', '\u{9b}']), "{said:?}");
    }
}

#[test]
fn bug_4051_a_row_of_data_is_not_taken_for_the_header() {
    let cluster = Cluster::up("--nodes 1");
    for (contents, flags, rows) in [
        ("code,note\na,one\nb,lost; key; found\nc,x;y;z\nd,p;q;r\n", "", 4),
        ("name,label,kind\nseal,Seal,text\nID,Name,int\ntier,Tier,int\n", "--key name", 3),
        ("port,country,berths\nOslo,NO,3\nJakarta,ID,5\n", "", 2),
        ("key,value\nberths,3\ncranes,4\ntotal,7\n", "", 3),
    ] {
        cluster.run(&import(&cluster, "a.csv", contents, flags));
        assert_eq!(cluster.redis::<usize>(0, "DBSIZE").unwrap(), rows, "{contents}");
        cluster.redis::<()>(0, "FLUSHALL").unwrap();
    }
}

#[test]
fn bug_4052_an_overwrite_stores_no_id_twice_after_the_last_was_set_back() {
    let cluster = Cluster::up("--nodes 1");
    let redis = |line: &str| cluster.redis::<redis::Value>(0, line).unwrap();
    let lines = |last: u32, value: u32| {
        String::from_iter(
            (1..=last).map(|n| format!("{{\"stream\":\"s\",\"key\":\"{n}-0\",\"value\":{value}}}\n")),
        )
    };
    cluster.run(&import(&cluster, "a.jsonl", &lines(3000, 0), ""));
    redis(&format!("XDEL s{}", String::from_iter((501..=3000).map(|n| format!(" {n}-0")))));
    _ = ["XSETID s 500-0", "XADD s 501-0 value 1", "XADD s 502-0 value 1"].map(redis);
    cluster.run(&import(&cluster, "a.jsonl", &lines(502, 2), "--overwrite"));
    assert_eq!(cluster.redis::<Vec<redis::Value>>(0, "XRANGE s - +").unwrap().len(), 502);
}
