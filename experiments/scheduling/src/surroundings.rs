//! Stand-ins for the private parts of `harbor-core` that the scheduler's source names.

pub mod types {
    pub use harbor_core::{NodeId, ObjectId, Time, client, inspect, settings};

    pub(crate) mod prefetch {
        pub(crate) use crate::prefetch::element;
    }

    pub type CellId = u16;

    pub mod messages {
        use super::CellId;
        use harbor_core::client::{Mode, TxnId};
        use harbor_core::{NodeId, ObjectId};

        #[derive(Clone, Copy, PartialEq, Eq)]
        pub enum Level {
            Root,
        }

        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct Ticket {
            pub cell: CellId,
            pub number: u64,
        }

        pub struct Request {
            pub ticket: Ticket,
            pub member: NodeId,
            pub claims: Vec<Claim>,
            pub priority: u8,
            pub age_us: u64,
            pub lag_us: u32,
            #[allow(dead_code, reason = "only the directory reads it")]
            pub token_id: Option<Ticket>,
            pub reserved: Option<TxnId>,
        }

        #[derive(Clone, Copy)]
        pub struct Claim {
            pub object: ObjectId,
            pub mode: Mode,
            pub hot: bool,
        }
    }
}

pub mod context {
    pub struct Context {
        pub now: harbor_core::Time,
        pub settings: harbor_core::Settings,
        pub counters: harbor_core::inspect::Counters,
    }

    impl Context {
        pub fn reached(&mut self, path: &'static str) {
            *self.counters.rare.entry(path).or_default() += 1;
        }
    }
}

pub mod table {
    pub(crate) use crate::object_map::ObjectMap;

    pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;
    pub type Set<K> = rustc_hash::FxHashSet<K>;
}
