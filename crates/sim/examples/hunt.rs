use harbor_core::planted::Bug::*;
use harbor_sim::random::{self, Skew};
use rayon::prelude::*;
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let bug = match a.get(3).map(|s| &s[..]) {
        Some("1") => Some(WatchWithoutConfirming),
        Some("13") => Some(KeepMarksUncommitted),
        Some("x") => Some(ForgetRefusedWatch),
        _ => None,
    };
    let is = |w: &str| a.get(3).is_some_and(|s| s == w);
    let skew = if is("p") {
        Skew::Partitions
    } else if is("s") {
        Skew::StandIns
    } else {
        Skew::None
    };
    let t = std::time::Instant::now();
    let seeds: Vec<u64> = (a[1].parse().unwrap()..a[2].parse().unwrap())
        .filter(|&s| random::has_redis_clients(s) != is("plain"))
        .collect();
    let r: Vec<_> = seeds
        .iter()
        .par_bridge()
        .map(|&s| {
            let t = std::time::Instant::now();
            let (tx, rx) = std::sync::mpsc::channel::<()>();
            std::thread::spawn(move || {
                if rx.recv_timeout(std::time::Duration::from_secs(8))
                    == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
                {
                    println!("SLOW {s}");
                    _ = rx.recv();
                    println!("done {s}");
                }
            });
            let r = random::run(s, skew, |s| s.settings.planted = bug);
            drop(tx);
            if r.is_err() {
                println!("fail {s}")
            }
            (r, t.elapsed(), s)
        })
        .collect();
    let f: Vec<_> = r.iter().filter_map(|r| r.0.as_ref().err()).collect();
    let mut times: Vec<_> = r.iter().map(|r| (r.1, r.2)).collect();
    times.sort();
    for x in f.iter().take(12) {
        println!("{} {} {} | {}", x.seed, x.place, x.message.lines().next().unwrap(), x.circumstances);
    }
    if f.len() == 1 {
        println!("{}", f[0]);
    }
    println!(
        "{} of {} failed in {:?}; median {:?}, mean {:?}, worst {:?}",
        f.len(),
        r.len(),
        t.elapsed(),
        times[times.len() / 2].0,
        times.iter().map(|t| t.0).sum::<std::time::Duration>() / times.len() as u32,
        times.last()
    );
}
