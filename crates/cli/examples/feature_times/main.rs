//! One client of `scripts/bench-features.sh`: `feature_times URL GROUP N` times a group of features on an empty store.
//!
//! A `harbor://` URL goes through the library, and a `redis://` one through that protocol. It prints a feature and its
//! median seconds on each line, and panics at a wrong answer. `python/benchmarks/feature_times.py` is its twin.
//!
//! Only the library makes tables, so the protocol's group `table` needs a guest's URL in `HARBOR_URL`. The group `feed`
//! needs the prefix `key:` watched.

mod library;
mod orders;
mod protocol;
mod timing;

fn main() -> anyhow::Result<()> {
    let [_, url, group, n] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("usage: feature_times URL GROUP N");
    };
    let run = if url.starts_with("redis://") { protocol::run } else { library::run };
    run(url, group, n.parse()?)
}
