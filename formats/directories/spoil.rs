//! For `make.py`, to be built as an example of the library of format 31. It plays one node, and leaves what that release's
//! mistakes left: streams whose roots miscount their trees, and indexes in the wrong order.

use chrono::{DateTime, FixedOffset, NaiveDate, Utc};
use harbor::{Config, Harbor, Index, NodeId, OtherFields, Queue, Result, Stream, StreamId, Table};
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Call {
    due: DateTime<Utc>,
    slot: DateTime<FixedOffset>,
    #[serde(flatten)]
    other: OtherFields,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Lease {
    until: NaiveDate,
    holder: String,
}

fn main() -> Result<()> {
    let id = std::env::args().nth(1).unwrap().parse().unwrap();
    let harbor = Harbor::start(Config::load("cluster.toml")?, NodeId(id))?;
    while harbor.atomically(|_| Ok(())).is_err() {
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    streams(&harbor)?;
    tables(&harbor)?;
    harbor.atomically(|tx| ["Aurora", "007"].iter().try_for_each(|it| Queue::new("ships").push_back(tx, &it.to_string())))
}

/// The nth entry of each is n, padded.
fn streams(harbor: &Harbor) -> Result<()> {
    let add = |name: &'static str, numbers: std::ops::Range<usize>, width: usize| {
        harbor.atomically(move |tx| Stream::<String>::new(name).extend(tx, numbers.clone().map(|n| format!("{n:0width$}"))))
    };
    add("sound", 0..300, 50)?;
    // The root counts 200 trimmed entries. Each trim that gives 0 frees as many from the tree.
    for (name, kept, trims) in [("hidden", 800, 1), ("shortened", 800, 2), ("jammed", 1, 1)] {
        let stream = Stream::<String>::new(name);
        add(name, 0..1000, 50)?;
        if name == "jammed" {
            add(name, 1000..1001, 50)?;
        }
        harbor.atomically({
            let stream = stream.clone();
            move |tx| stream.trim_to(tx, kept)
        })?;
        for _ in 0..trims {
            let stream = stream.clone();
            assert_eq!(harbor.atomically(move |tx| stream.trim_before(tx, StreamId::ZERO))?, 0);
        }
    }

    // Eight of ten are pending, when an acknowledgement that gives 0 takes the group's record from the tree.
    let (ids, cranes) = (add("groupless", 0..10, 1000)?, Stream::<String>::new("groupless").group("cranes"));
    let (group, done) = (cranes.clone(), [ids[0], ids[1]]);
    harbor.atomically(move |tx| group.read(tx, "north", 10).and_then(|_| group.acknowledge(tx, done)))?;
    add("groupless", 10..1110, 1000)?;
    assert_eq!(harbor.atomically(move |tx| cranes.acknowledge(tx, done))?, 0);
    Ok(())
}

/// In each index the rows belong in the order of their keys. The last call has the second's slot.
fn tables(harbor: &Harbor) -> Result<()> {
    let time = |text| DateTime::parse_from_rfc3339(text).unwrap();
    let calls = Table::<u32, Call>::new("calls")
        .with_index(Index::new("by due", ["due"]))
        .with_index(Index::new("by slot", ["slot"]).unique());
    harbor.build_indexes(&calls)?;
    for (id, due, slot) in [
        (1, "2030-01-31T12:00:00Z", "2030-01-31T13:00:00+02:00"),
        (2, "2030-01-31T12:00:00.500Z", "2030-01-31T12:00:00Z"),
        (3, "2030-01-31T12:00:01Z", "2030-01-31T13:00:00+01:00"),
    ] {
        let (calls, row) = (calls.clone(), Call { due: time(due).to_utc(), slot: time(slot), ..Call::default() });
        harbor.atomically(move |tx| calls.insert(tx, &id, &row))?;
    }

    let leases = Table::<u32, Lease>::new("leases").with_index(Index::new("by end", ["until"]));
    harbor.build_indexes(&leases)?;
    for (id, until) in [(1, "2030-01-31".parse().unwrap()), (2, "2031-01-31".parse().unwrap()), (3, NaiveDate::MAX)] {
        let (leases, row) = (leases.clone(), Lease { until, holder: format!("0{id}.10") });
        harbor.atomically(move |tx| leases.insert(tx, &id, &row))?;
    }
    Ok(())
}
