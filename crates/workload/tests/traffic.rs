//! The generated traffic has the shape that its file asks for.

use harbor_workload::{Access, Arrival, Arrivals, Generator, SECOND, Tag, Transaction, Workload};
use std::collections::BTreeSet;

fn workload(stream: &str) -> Workload {
    let head = "name = 't'\nnodes = 10\nobjects = 1000\nvalue_bytes = [1, 40]\nwarmup_s = 2\nduration_s = 10\n\
                [network]\nsites = 2\n[[stream]]\nname = 's'\n";
    Workload::parse(&format!("{head}{stream}")).unwrap()
}

fn arrivals(workload: &Workload) -> Vec<Arrival> {
    (0..workload.nodes).flat_map(|node| Arrivals::new(workload, 1, node)).collect()
}

fn transactions(workload: &Workload, node: usize) -> Vec<Transaction> {
    let generator = Generator::new(workload, 1, node);
    Arrivals::new(workload, 1, node).map(|arrival| generator.transaction(arrival)).collect()
}

fn objects(transactions: &[Transaction]) -> Vec<u32> {
    transactions.iter().flat_map(Transaction::declared).map(|access| access.object).collect()
}

fn share(objects: &[u32], of: impl Fn(u32) -> bool) -> f64 {
    objects.iter().filter(|&&object| of(object)).count() as f64 / objects.len() as f64
}

#[track_caller]
fn assert_near(value: f64, expected: f64) {
    assert!((value / expected - 1.0).abs() < 0.05, "{value} is not near {expected}");
}

#[test]
fn arrivals_are_poisson_at_the_rate_of_the_whole_cluster() {
    let workload = workload("rate = 5000\nfrom_nodes = [2, 4]\nstop_s = 8\nwrites = [1, 1]\nalways = [0]");
    let all = arrivals(&workload);
    assert_near(all.iter().filter(|arrival| arrival.due < 0).count() as f64, 10_000.0);
    assert_near(all.iter().filter(|arrival| arrival.due >= 0).count() as f64, 40_000.0);
    assert_eq!(Arrivals::new(&workload, 1, 4).count(), 0);

    let dues: Vec<i64> = Arrivals::new(&workload, 1, 2).map(|arrival| arrival.due).collect();
    assert!(dues.is_sorted());
    let longer_than_the_mean = dues.windows(2).filter(|pair| pair[1] - pair[0] > 400).count();
    assert_near(longer_than_the_mean as f64 / dues.len() as f64, (-1f64).exp());
}

#[test]
fn every_burst_has_its_exact_size() {
    let all = arrivals(&workload("burst = 37\nstart_s = 1.5\nevery_s = 4\nwrites = [1, 1]\nalways = [0]"));
    for due in [1_500_000, 5_500_000, 9_500_000] {
        assert_eq!(all.iter().filter(|arrival| arrival.due == due).count(), 37);
    }
    assert_eq!(all.len(), 3 * 37);
    assert_eq!(arrivals(&workload("burst = 3\nstart_s = 1\nwrites = [1, 1]\nalways = [0]")).len(), 3);
}

#[test]
fn objects_are_distinct_and_follow_the_shares() {
    let transactions = transactions(
        &workload(
            "rate = 5000\nwrites = [2, 8]\nreads = [0, 2]\n\
             [[stream.pick]]\nshare = 0.4\nrange = [0, 20]\nzipf = 3\n\
             [[stream.pick]]\nshare = 0.6\nrange = [20, 1000]",
        ),
        0,
    );
    for transaction in &transactions {
        let distinct: BTreeSet<u32> = transaction.declared().map(|access| access.object).collect();
        assert_eq!(distinct.len(), transaction.objects);
    }
    let writes: BTreeSet<usize> = transactions.iter().map(|transaction| transaction.writes).collect();
    assert_eq!(writes, (2..=8).collect());
    assert_near(share(&objects(&transactions), |object| object < 20), 0.4);
}

#[test]
fn skew_affinity_and_drift_shape_a_pick() {
    let pick =
        |keys: &str| workload(&format!("rate = 50000\nwrites = [1, 1]\n[[stream.pick]]\nshare = 1\n{keys}"));
    let skewed = objects(&transactions(&pick("range = [100, 200]\nzipf = 1"), 0));
    assert_near(share(&skewed, |object| object == 100), 2.0 * share(&skewed, |object| object == 101));

    let drawn_by_node_7 =
        |keys| objects(&transactions(&pick(keys), 7)).into_iter().collect::<BTreeSet<u32>>();
    assert_eq!(drawn_by_node_7("range = [100, 200]\naffinity = 'node'"), (170..180).collect());
    assert_eq!(drawn_by_node_7("range = [100, 200]\naffinity = 'site'"), (150..200).collect());

    for transaction in transactions(&pick("range = [900, 901]\ndrift_per_s = 20"), 0) {
        let slid = (transaction.arrival.due.max(0) * 20 / SECOND) as u32;
        assert_eq!(objects(&[transaction]), [(900 + slid) % 1000]);
    }
}

#[test]
fn always_counts_among_the_writes_or_else_among_the_reads() {
    let pick = "always = [7]\n[[stream.pick]]\nshare = 1\nrange = [0, 1000]";
    for (counts, write) in [("writes = [3, 3]", true), ("reads = [3, 3]", false)] {
        let transaction = &transactions(&workload(&format!("rate = 100\n{counts}\n{pick}")), 0)[0];
        assert_eq!(transaction.declared().count(), 3);
        assert_eq!(transaction.declared().next(), Some(Access { object: 7, write }));
    }
}

#[test]
fn always_reads_are_further_objects_that_are_never_written() {
    let stream =
        "rate = 100\nwrites = [2, 2]\nalways_reads = [1]\n[[stream.pick]]\nshare = 1\nrange = [0, 3]";
    for transaction in transactions(&workload(stream), 0) {
        let mut accesses = Vec::from_iter(transaction.declared().map(|access| (access.object, access.write)));
        accesses.sort();
        assert_eq!(accesses, [(0, true), (1, false), (2, true)]);
    }
}

#[test]
fn a_discovering_body_goes_where_the_values_lead_and_writes_what_depends_on_them() {
    let workload = workload(
        "rate = 100\nwrites = [4, 4]\nalways = [7]\naccess = 'discovered'\n[[stream.pick]]\nshare = 1\nrange = [0, 1000]",
    );
    let (generator, transactions) = (Generator::new(&workload, 1, 0), transactions(&workload, 0));
    let run_on = |transaction: &Transaction, seven: &[u8]| {
        let mut run = generator.run(transaction);
        while let Some(Access { object, .. }) = run.next_access() {
            run.read(&if object == 7 { seven.to_vec() } else { generator.initial_value(object) });
        }
        run.writes().collect::<Vec<_>>()
    };
    assert_eq!(transactions[0].declared().count(), 1);
    let loaded = generator.initial_value(7);
    let changed = run_on(&transactions[1], &loaded).remove(0).1;
    let (before, after) = (run_on(&transactions[0], &loaded), run_on(&transactions[0], &changed));
    assert_eq!(before, run_on(&transactions[0], &loaded));
    assert_ne!(before[0].1, after[0].1);
    assert_ne!(before[1].0, after[1].0);
}

#[test]
fn any_damage_to_a_value_shows() {
    let generator = Generator::new(&workload("rate = 1\nwrites = [1, 1]\nalways = [0]"), 1, 0);
    let read = |object: u32, value: &[u8]| {
        let census = generator.census(object..object + 1, 0);
        let mut run = generator.run(&census);
        run.read(value);
        run.seen()[0].tag
    };
    let mut sizes = BTreeSet::new();
    for object in 0..1000 {
        let value = generator.initial_value(object);
        sizes.insert(value.len());
        assert_eq!(read(object, &value), Tag::LOADED);
        assert_eq!(read(object, &value[1..]), Tag::DAMAGED);
        assert_eq!(read(object, &[]), Tag::MISSING);
        for index in 0..value.len() {
            let mut flipped = value.clone();
            flipped[index] ^= 4;
            assert_ne!(read(object, &flipped), Tag::LOADED);
        }
    }
    assert_eq!(sizes, (8..=40).collect());
}
