//! What many paused bodies cost one node. Copy it to `crates/harbor/examples/`, and run it with `key 3000` (undeclared
//! bodies that add to one key), `keys 3000` (each to its own), `declared 3000` or `future 3000` (all wait for one moment).

use harbor::{Harbor, Object, Tx};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

fn add(tx: &mut Tx, key: &Object<u64>) -> harbor::Result<()> {
    let count = tx.get(key)?.unwrap_or(0);
    tx.set(key, &(count + 1))
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let (kind, count) = (args[1].as_str(), args[2].parse::<usize>().unwrap());
    let dir = tempfile::tempdir().unwrap();
    let harbor = Harbor::open(dir.path()).unwrap();
    harbor.atomically(|tx| add(tx, &Object::new("warm"))).unwrap();
    let (is_done, threads, begun) = (AtomicBool::new(false), AtomicUsize::new(0), Arc::new(AtomicUsize::new(0)));
    let (open, door) = futures_channel::oneshot::channel::<()>();
    let (door, began) = (Arc::new(std::sync::Mutex::new((door, Vec::new()))), Instant::now());
    let submit = |number: usize| {
        let key = Object::new(if kind == "keys" { number.to_string() } else { "berth".into() });
        let (door, begun) = (door.clone(), begun.clone());
        match kind {
            "declared" => harbor.transaction().writes([&key]).run_async(move |tx| add(tx, &key)),
            "future" => harbor.transaction().run_async(move |tx| {
                tx.block_on(std::future::poll_fn(|context| {
                    let mut door = door.lock().unwrap();
                    door.1.push(context.waker().clone());
                    begun.fetch_add(1, SeqCst);
                    if door.0.try_recv().is_err() { ().into() } else { std::task::Poll::Pending }
                }))
            }),
            _ => harbor.transaction().run_async(move |tx| add(tx, &key)),
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                threads.fetch_max(harbor.inspect().usage().threads, SeqCst);
                std::thread::sleep(Duration::from_millis(5));
            }
        });
        let pending = Vec::from_iter((0..count).map(submit));
        while kind == "future" && begun.load(SeqCst) < count {
            std::thread::sleep(Duration::from_millis(1));
        }
        drop(open);
        std::mem::take(&mut door.lock().unwrap().1).into_iter().for_each(std::task::Waker::wake);
        let failed = pending.into_iter().filter_map(|pending| pending.wait().err()).count();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
        println!("{kind}: {:.3?}, {threads:?} threads, {memory}, {failed} failed", began.elapsed());
        is_done.store(true, SeqCst);
    });
}
