//! What the feed shows of pipelines.

use crate::cluster::Cluster;

/// The commits after the lines, which are sent together or one by one, each as its changes.
fn commits_of(lines: &[&str], together: bool) -> Vec<Vec<String>> {
    let cluster = Cluster::start(1);
    let (node, mut client) = (&cluster.nodes[0], cluster.client(0));
    node.admin().watch("yard:").unwrap();
    let mut reader = node.changes("yard:", node.feed_position().unwrap());
    let replies = match together {
        true => client.pipeline(lines),
        false => lines.iter().map(|line| client.ask(line)).collect(),
    };
    assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{replies:?}");
    client.ask("SET yard:end 1");
    let commits = reader.by_ref().map(|it| Vec::from_iter(it.unwrap().changes));
    let commits = commits.take_while(|changes| changes[0].key() != Some(b"yard:end"));
    commits.map(|changes| changes.iter().map(|change| format!("{change:?}")).collect()).collect()
}

#[test]
fn bug_3065_no_command_of_a_pipeline_hides_another() {
    let script = "EVAL redis.call('set','yard:'..ARGV[1],ARGV[2]) 0";
    let (first, second) = (format!("{script} crane north"), format!("{script} crane south"));
    let lines = [
        ["SET yard:berth Aurora", "SET yard:berth Borealis", "DEL yard:berth"],
        ["MULTI", "INCR yard:moves", "EXEC"],
        ["MULTI", "INCR yard:moves", "EXEC"],
        ["RPUSH yard:jobs a", "LPOP yard:jobs", "RPUSH yard:jobs b"],
        ["XADD yard:log MAXLEN 1 1 a b", "XADD yard:log MAXLEN 1 2 c d", "XDEL yard:log 2"],
        ["HSET yard:ships a 1", "HSET yard:ships a 2", "HDEL yard:ships a"],
        ["ZADD yard:due CH 1 a", "ZADD yard:due GT CH 2 a", "ZREM yard:due a"],
        [&first, &second, "SET yard:crane east"],
    ];
    let [mut together, mut apart] = [true, false].map(|it| commits_of(lines.as_flattened(), it).concat());
    together.sort();
    apart.sort();
    assert_eq!(together, apart);
}

#[test]
fn each_block_and_each_script_of_a_pipeline_is_a_commit_of_its_own() {
    let script = "EVAL redis.call('set','yard:e',1) 0";
    let lines = [
        "SET yard:a 1",
        "MULTI",
        "SET yard:b 1",
        "SET yard:c 1",
        "EXEC",
        "SET yard:d 1",
        script,
        "SET yard:f 1",
    ];
    assert_eq!(Vec::from_iter(commits_of(&lines, true).iter().map(Vec::len)), [1, 2, 1, 1, 1]);
}

#[test]
fn commands_that_hide_nothing_still_share_commits() {
    let of = |n| {
        ["SET yard:{} 1", "RPUSH yard:jobs {}", "XADD yard:log * a {}", "HSET yard:ships {} 1", "INCR other"]
            .map(|line| line.replace("{}", &format!("{n}")))
    };
    let lines = Vec::from_iter((0..200).flat_map(of));
    assert!(commits_of(&Vec::from_iter(lines.iter().map(String::as_str)), true).len() < 150);
}
