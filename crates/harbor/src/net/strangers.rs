//! A port's callers that have not yet shown who they are, and which of them must go when there is no room.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// Where a call comes from. One host may have a whole IPv6 subnet. `None` is this machine, by a Unix socket.
type CallOrigin = Option<IpAddr>;

/// The port numbers them in the order of their coming.
#[derive(Default)]
pub struct Strangers {
    sources: BTreeMap<u64, CallOrigin>,
    crowds: BTreeMap<CallOrigin, BTreeSet<u64>>,
}

impl Strangers {
    pub fn insert(&mut self, number: u64, from: Option<SocketAddr>) {
        let source = from.map(|from| match from.ip().to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        });
        self.sources.insert(number, source);
        self.crowds.entry(source).or_default().insert(number);
    }

    /// Returns whether it was one.
    pub fn remove(&mut self, number: u64) -> bool {
        let Some(source) = self.sources.remove(&number) else { return false };
        let crowd = self.crowds.get_mut(&source).expect("each stranger is in a crowd");
        crowd.remove(&number);
        if crowd.is_empty() {
            self.crowds.remove(&source);
        }
        true
    }

    pub fn count(&self) -> usize {
        self.sources.len()
    }

    /// The oldest from the source that has most. So a flood pushes out only its own.
    pub fn next_to_go(&self) -> Option<u64> {
        self.crowds.values().min_by_key(|crowd| (Reverse(crowd.len()), crowd.first()))?.first().copied()
    }

    /// The same for a port that keeps its connections in a list: the place of the one that must go.
    pub(crate) fn choose(places: impl Iterator<Item = (usize, SocketAddr)>) -> Option<usize> {
        let mut strangers = Strangers::default();
        places.for_each(|(place, from)| strangers.insert(place as u64, Some(from)));
        strangers.next_to_go().map(|place| place as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_crowd_gives_way_and_then_the_oldest() {
        let mut strangers = Strangers::default();
        for (number, from) in
            (0..).zip(["[::ffff:10.0.0.1]:1", "[::ffff:10.0.0.2]:1", "[fd00::1]:1", "[fd00::2]:1"])
        {
            strangers.insert(number, from.parse().ok());
        }
        let order = std::iter::from_fn(|| strangers.next_to_go().filter(|&next| strangers.remove(next)));
        assert_eq!(Vec::from_iter(order), [2, 0, 1, 3]);
        assert!(strangers.crowds.is_empty());
    }
}
