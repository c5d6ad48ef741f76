//! What each way of storing the main job's objects loses when disks chosen at random are gone for good, all at once.
//! Every figure is exact: these are draws without replacement.

const SITE: usize = 200;
const NODES: usize = 3 * SITE;
const SHARDS: usize = 24;
const OBJECTS: f64 = 5e6;
const K: usize = 200;
const F: usize = (NODES - 1) / 2;

struct Loss {
    /// That anything at all is lost.
    chance: f64,
    /// Of all objects, on average.
    share: f64,
}

pub fn run() {
    println!("storage,nodes_lost,chance_of_any_loss,expected_objects_lost");
    for gone in [2, 3, 10, 30, 100, 200, 299, 330, 360, 401] {
        for (storage, loss) in [
            ("coded", coded(gone)),
            ("three copies of each shard", copies_of_shards(gone)),
            ("three copies of each object", copies_of_objects(gone)),
        ] {
            println!("{storage},{gone},{:.3e},{:.3e}", loss.chance, loss.share * OBJECTS);
        }
    }
}

/// At its worst: the log is on just the k + f disks that it must be on. We count a gap in it as the loss of everything.
fn coded(gone: usize) -> Loss {
    let ways = |hit| ln_choose(K + F, hit) + ln_choose(NODES - K - F, gone - hit);
    let chance = (F + 1..=gone).fold(0.0, |sum, hit| sum + (ways(hit) - ln_choose(NODES, gone)).exp());
    Loss { chance, share: chance }
}

/// As `three-copies.patch` places them: no node holds two. By inclusion and exclusion over the shards.
fn copies_of_shards(gone: usize) -> Loss {
    let all_gone = |nodes| (ln_choose(gone, nodes) - ln_choose(NODES, nodes)).exp();
    let term = |shards| -(-1f64).powi(shards as i32) * ln_choose(SHARDS, shards).exp() * all_gone(3 * shards);
    Loss { chance: (1..=SHARDS).map(term).sum(), share: all_gone(3) }
}

/// Each object on a random node of each site, which spreads the work of a repair.
fn copies_of_objects(gone: usize) -> Loss {
    let mut loss = Loss { chance: 0.0, share: 0.0 };
    for first in 0..=gone {
        for second in 0..=gone - first {
            let sites = [first, second, gone - first - second];
            let odds =
                (sites.map(|hit| ln_choose(SITE, hit)).iter().sum::<f64>() - ln_choose(NODES, gone)).exp();
            let share: f64 = sites.map(|hit| hit.min(SITE) as f64 / SITE as f64).iter().product();
            loss.chance += odds * (1.0 - (1.0 - share).powf(OBJECTS));
            loss.share += odds * share;
        }
    }
    loss
}

fn ln_choose(of: usize, taken: usize) -> f64 {
    if taken > of {
        return f64::NEG_INFINITY;
    }
    (0..taken).map(|index| ((of - index) as f64 / (index + 1) as f64).ln()).sum()
}
