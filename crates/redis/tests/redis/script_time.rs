//! What a script's time limit counts, and for how long its text is kept.

use crate::client::encode;
use crate::cluster::{Cluster, eventually};
use harbor::NodeId;
use harbor::internal::Fault;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::time::Duration;

/// The threads of a node that is started afterwards inherit this.
fn keep_to_one_core() {
    let mut one_core = CpuSet::new();
    one_core.set(sched_getcpu());
    sched_setaffinity(None, &one_core).unwrap();
}

#[test]
fn a_script_is_not_charged_while_it_waits_for_a_core() {
    keep_to_one_core();
    let cluster = Cluster::start(1);
    let script = "for i = 1, 1e7 do end return redis.call('incr', KEYS[1])";
    let mut clients = Vec::from_iter((0..32).map(|_| cluster.client(0)));
    clients[0].call(&["SCRIPT", "LOAD", script]);
    for (number, client) in clients.iter_mut().enumerate() {
        client.send(&encode(&["EVAL", script, "1", &number.to_string()]));
    }
    clients.iter_mut().for_each(|client| assert_eq!(client.reply(), ":1"));
}

#[test]
fn a_script_is_not_charged_while_it_waits_for_the_parts_of_a_collection() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.widest_rtt_ms = Some(100.0));
    let fields = String::from_iter((0..20_000).map(|number| format!(" f{number} 0")));
    assert_eq!(cluster.client(0).ask(&format!("HSET stock{fields}")), ":20000");
    let slow = Fault::Slow { nodes: Vec::from([0, 1, 2].map(NodeId)), delay: Duration::from_millis(15) };
    cluster.nodes.iter().for_each(|node| node.internal().inject(slow.clone()).unwrap());
    let script = "for i = 1, 60 do redis.call('hincrby', KEYS[1], 'f' .. i * 300, 1) end return 1";
    for node in 1..3 {
        assert_eq!(cluster.client(node).call(&["EVAL", script, "1", "stock"]), ":1");
    }
}

#[test]
fn making_the_reply_counts_toward_the_time_limit() {
    // The table is empty, but slow to walk, and the result names it a million times.
    let script = "local empty, row, rows = {}, {}, {}
        for i = 1, 2^18 do empty[i] = 1 end
        for i = 1, 2^18 do empty[i] = nil end
        local map = {map = empty}
        for i = 1, 1000 do row[i], rows[i] = map, row end
        return rows";
    let reply = Cluster::start(1).client(0).call(&["EVAL_RO", script, "0"]);
    assert!(reply.contains("time limit of 1 s"), "{reply:.200}");
}

#[test]
fn each_eval_keeps_its_script_for_a_day() {
    const DAY: i64 = 24 * 3600 * 1000;
    let (cluster, script) = (Cluster::start(1), "return 1");
    let mut client = cluster.client(0);
    client.call(&["EVAL", script, "0"]);
    let key = [b"\xffharbor:script:", sha1_smol::Sha1::from(script).hexdigest().as_bytes()].concat();
    // Leaves the script so long to live, and returns how long it had.
    let age = move |left: i64| {
        let key = key.clone();
        move |tx: &mut harbor::Tx| {
            let ((envelope, text), now) = (tx.get_stored(&key)?.unwrap(), tx.unix_millis());
            tx.set_stored(&key, Some((harbor::Envelope { expires: Some(now + left), ..envelope }, &text)))?;
            Ok(envelope.expires.unwrap() - now)
        }
    };
    for left in [DAY / 24, DAY / 2, DAY - DAY / 24] {
        cluster.nodes[0].atomically(age(left)).unwrap();
        assert_eq!(client.call(&["EVAL", script, "0"]), ":1");
        assert!(cluster.nodes[0].atomically(age(DAY)).unwrap() > DAY - DAY / 48);
    }
}

#[test]
fn no_choice_of_numbers_makes_a_table_slow_to_grow() {
    // By Lua's own hash, these are spread out in a table of 2^18 slots, and share one slot in a table of 2^19.
    let script = "local t, m = {}, 2^19 - 1
        local function key(i) return 2^52 + i % 8000 * m + (i - i % 8000) / 8000 * (2^32 + m - 1) end
        for i = 0, 2^18 do t[key(i)] = i end
        t[0], t[0.5] = 1, 2
        return t[key(7)] + t[-0] + t[0.5]";
    assert_eq!(Cluster::start(1).client(0).call(&["EVAL_RO", script, "0"]), ":10");
}

#[test]
fn endless_scripts_leave_threads_to_plain_commands() {
    keep_to_one_core();
    let cluster = Cluster::start(1);
    let (script, mut plain) = ("while true do end", cluster.client(0));
    plain.call(&["SCRIPT", "LOAD", script]);
    let mut spinners = Vec::from_iter((0..48).map(|_| cluster.client(0)));
    spinners.iter_mut().for_each(|spinner| spinner.send(&encode(&["EVAL_RO", script, "0"])));
    eventually("the scripts run", || cluster.nodes[0].inspect().usage().threads > 24);
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(plain.ask("SET berth Aurora"), "+OK");
    // They share one core, so none can have had its second in much under 24.
    for spinner in spinners {
        spinner.0.get_ref().set_nonblocking(true).unwrap();
        assert!(spinner.0.get_ref().peek(&mut [0]).is_err(), "the command had to wait for a script to end");
    }
}

/// Two passes of 700 ms are behind, so the third has a time to come. That one reads the leases, and fails.
#[test]
fn a_script_that_is_refused_deletes_no_key_that_has_expired_only_by_its_time_to_come() {
    let script = "local function clock()
            local time = redis.call('time') return time[1] * 1000 + math.floor(time[2] / 1000)
        end
        local now = clock()
        if now < ARGV[1] + 2100 then
            while clock() < now + 700 do end
            return redis.call('get', 'tick:' .. now)
        end
        redis.call('mget', unpack(KEYS))
        for part = 1, 4 do
            local keys = {}
            for at = 1, 4000 do keys[at] = part .. ':' .. at end
            redis.call('mget', unpack(keys))
        end";
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let cluster = Cluster::start(3);
    let mut client = cluster.client(0);
    client.call(&["SCRIPT", "LOAD", script]);
    let began = now();
    let ends = (1..=150).map(|number| began + 200 * number);
    client.pipeline(&Vec::from_iter(ends.clone().map(|end| format!("SET {end} mine PXAT {end}"))));
    let numbers = ends.clone().chain([began]).map(|number| number.to_string());
    let words = ["EVAL", script, "150"].map(String::from).into_iter().chain(numbers);
    let reply = client.call(&Vec::from_iter(words));
    assert!(reply.contains("size limit"), "{reply}");
    for end in ends {
        assert!(client.ask(&format!("EXISTS {end}")) == ":1" || end < now(), "a live key is gone");
    }
}

#[test]
fn a_text_that_is_stored_under_anothers_digest_is_not_run() {
    let (cluster, script) = (Cluster::start(1), "return 1");
    let (mut client, digest) = (cluster.client(0), sha1_smol::Sha1::from(script).hexdigest());
    for repair in [["SCRIPT", "LOAD", script], ["EVAL", script, "0"]] {
        let key = [b"\xffharbor:script:", digest.as_bytes()].concat();
        cluster.nodes[0].atomically(move |tx| tx.set_raw(&key, "return 666")).unwrap();
        assert!(client.call(&["EVALSHA", &digest, "0"]).starts_with("-NOSCRIPT"));
        client.call(&repair);
        assert_eq!(client.call(&["EVALSHA", &digest, "0"]), ":1");
    }
}
