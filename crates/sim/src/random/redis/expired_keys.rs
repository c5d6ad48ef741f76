//! What a long script does to the writers of keys that expire.

use super::connection::Reply;
use super::watch_bound::{Client, far_apart, simulate};
use crate::ms;
use std::cell::Cell;

#[test]
fn a_script_that_reads_a_cache_does_not_hold_up_the_renewal_of_a_lease() {
    const COUNTS: &str = "redis.call('get', 'lease') local count = 0 \
        for at = 1, 2000 do count = count + redis.call('exists', 'page:' .. at) end return count";
    let mut setup = far_apart();
    setup.network.rack_rtt = ms(2);
    simulate(setup, ms(600_000), async |handle| {
        let mut client = Client::log_in_at(&handle, 1, "writer").await;
        let mut holder = Client::log_in_at(&handle, 2, "writer").await;
        let pages = (1..=2000).map(|at| format!("SET page:{at} 1 PX {}; ", 500 + at * 7919 % 4500));
        holder.ask(&format!("{}SET lease 1 EX 60", String::from_iter(pages))).await;
        let mut filler = Client::log_in_at(&handle, 2, "writer").await;
        handle.spawn(async move {
            for first in (1..=2000).step_by(50).cycle() {
                let fill = |at| format!("SET page:{at} 1 NX PX {}", 500 + at * 7919 % 4500);
                filler.ask(&Vec::from_iter((first..first + 50).map(fill)).join("; ")).await;
            }
        });
        handle.sleep(ms(1000)).await;
        let (is_done, mut longest) = (Cell::new(false), ms(0));
        let counts = async {
            let reply = client.ask(&format!("EVAL \"{COUNTS}\" 0")).await;
            is_done.set(true);
            reply
        };
        let renews = async {
            while !is_done.get() {
                let asked = handle.now();
                assert_eq!(holder.ask("EXPIRE lease 60").await, Reply::Text("1".into()));
                longest = longest.max(handle.now() - asked);
                handle.sleep(ms(20)).await;
            }
        };
        let (reply, ()) = futures_lite::future::zip(counts, renews).await;
        assert!(longest < ms(200), "a renewal took {longest:?}");
        let Reply::Text(count) = reply else { panic!("it got {reply:?}") };
        assert!((1..=2000).contains(&count.parse().unwrap()), "it counted {count}");
    });
}
