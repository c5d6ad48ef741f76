//! What a world is made of.

use super::machines::TUNNELS_RTT;
use super::{DiskModel, MachineModel, NetworkModel};
use harbor_core::client::MAX_BUSY_BODIES;
use harbor_core::settings::Timing;
use harbor_core::views::Member;
use harbor_core::{NodeId, Settings};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    /// For every node, but for its id. `members` are the founders, numbered from 0.
    pub settings: Settings,
    /// The machines that run guests from the start. With the founders, they are numbered from 0.
    pub guests: Vec<Member>,
    /// The nodes that should hold the roles.
    pub prefer_roles: BTreeSet<NodeId>,
    pub network: NetworkModel,
    pub disk: DiskModel,
    /// The nodes of a rack share a store.
    pub stores: bool,
    /// Whose key each node holds, if they sign what third nodes pass on, as with TLS.
    pub key_of: Option<fn(NodeId) -> NodeId>,
    /// What each rack runs on. With `None`, every node has an ideal machine, which charges nothing.
    pub machines: Option<MachineModel>,
    /// Keeps the batch intervals from stretching on a busy machine, as setting one by hand does.
    pub fixed_intervals: bool,
    /// A node polls at most once in this span, so a busy one takes its inputs in batches.
    pub loop_time: Duration,
    /// How many bodies may work at once on a node.
    pub threads: usize,
    /// If paused bodies keep their threads, as Rust's do: how many threads a node may have for bodies.
    pub kept_threads: Option<usize>,
    /// Sends every packet through its wire format, and checks after every step that no object is writable
    /// twice and no bound on bytes is broken. Too slow for millions of objects.
    pub thorough: bool,
    /// The most that the feed's notes add to a record of so many writes.
    pub notes_bytes: fn(usize) -> usize,
    /// How often the log has each write: twice, if the feed keeps patches.
    pub copies_of_writes: usize,
    /// Prints every step to standard error. `HARBOR_TRACE=1` turns it on too.
    ///
    /// It shows why a seed fails, and is off because it prints so much; its cost was not measured. Turn it on for one
    /// seed. See `journal/simulator.md`.
    pub trace: bool,
    /// Ends a random run early, as a failure. With a planted bug one may take many minutes, after another has caught that.
    pub is_called_off: Arc<AtomicBool>,
}

impl Setup {
    /// One rack of nodes, each on a machine of its own.
    pub fn new(nodes: usize) -> Setup {
        let member = |id| Member { id: NodeId(id), site: 0, rack: 0, address: String::new() };
        let mut settings = Settings::new(NodeId(0), (0..nodes as u16).map(member).collect());
        settings.timing = Timing::for_cluster(nodes, 1, 1);
        Setup {
            seed: 0,
            settings,
            guests: Vec::new(),
            prefer_roles: BTreeSet::new(),
            network: NetworkModel::default(),
            disk: DiskModel::default(),
            stores: false,
            notes_bytes: |_| 0,
            copies_of_writes: 1,
            key_of: None,
            machines: None,
            fixed_intervals: false,
            loop_time: Duration::from_micros(10),
            threads: MAX_BUSY_BODIES,
            kept_threads: None,
            thorough: true,
            trace: std::env::var_os("HARBOR_TRACE").is_some(),
            is_called_off: Arc::default(),
        }
    }

    pub fn seed(self, seed: u64) -> Setup {
        Setup { seed, ..self }
    }

    /// Assigns the nodes evenly, in order, to sites and then racks.
    pub fn spread(mut self, sites: usize, racks_per_site: usize) -> Setup {
        let nodes = self.settings.members.len();
        for (index, member) in self.settings.members.iter_mut().enumerate() {
            let rack = index * sites * racks_per_site / nodes;
            (member.site, member.rack) = ((rack / racks_per_site) as u16, (rack % racks_per_site) as u16);
        }
        self
    }

    /// Puts each rack on one such machine, or all if it is shared, with the batch intervals that its nodes would choose there.
    pub fn on(mut self, model: MachineModel) -> Setup {
        let (members, network) = (&self.settings.members, &mut self.network);
        let racks = members.chunk_by(|a, b| (a.site, a.rack / model.racks) == (b.site, b.rack / model.racks));
        let neighbours =
            if model.is_shared { members.len() } else { racks.map(<[Member]>::len).max().unwrap_or(1) };
        let widest_rtt = self.settings.timing.widest_rtt;
        self.settings.timing =
            Timing { widest_rtt, ..Timing::for_cluster(members.len(), neighbours, model.cores) };
        self.settings.limits.fit_rounds_to(members.len(), neighbours);
        // The machines now take the time that these figures stood for.
        (network.per_packet, self.loop_time) = Default::default();
        let cell_size = Settings::crowded_cell_size(members.len(), neighbours, model.cores);
        self.settings.cell_size = self.settings.cell_size.or(cell_size);
        self.stores |= model.is_shared || model.racks > 1;
        if model.is_shared {
            self.settings.ample_slack = cell_size;
        } else {
            network.rack_rtt = Duration::ZERO;
            network.site_rtt = network.site_rtt.max(model.least_rtt).saturating_sub(TUNNELS_RTT);
            network.wide_rtt = network.wide_rtt.max(model.least_rtt).saturating_sub(TUNNELS_RTT);
        }
        self.disk = DiskModel { sync: Duration::from_micros(600), jitter: 1.0, ..self.disk };
        Setup { machines: Some(model), ..self }
    }

    /// Leaves only so many of the nodes members, evenly spread, and makes the rest guests. Call it last.
    pub fn with_servers(mut self, servers: usize) -> Setup {
        let servers = harbor_workload::Servers { members: servers, nodes: self.settings.members.len() };
        self.guests =
            self.settings.members.extract_if(.., |node| !servers.include(node.id.0.into())).collect();
        self.settings.cell_size = self.settings.cell_size.or(servers.cell_size());
        self
    }

    pub fn with(mut self, change: impl FnOnce(&mut Settings)) -> Setup {
        change(&mut self.settings);
        self
    }
}
