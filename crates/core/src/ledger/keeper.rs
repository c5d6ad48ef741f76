//! Every member's part: keep one fragment of each block, and say truthfully what it holds.
//!
//! A restarted node cannot tell whether its disk is old, so it assumes that an earlier incarnation
//! acknowledged every round that it could have been sent: all up to its *horizon*. It is *whole* once it
//! holds each of those that the log still needs. Until then it counts as one of the f that may fail.
//! The same goes for a node that finds a fragment rotten.

use super::history::{Coverage, ENDLESS, History, Horizon, Progress, Tag};
use super::message::{Report, ToHub, ToMember};
use super::recovery::Supplier;
use super::replica::Replicas;
use super::store::Store;
use super::{Cut, hub_of};
use crate::disk::{File, OpId};
use crate::inspect::Holdings;
use crate::io::Io;
use crate::views::View;
use crate::{NodeId, Round, Time};
use smallvec::{SmallVec, smallvec};
use std::time::Duration;

pub(super) struct Keeper {
    store: Store,
    horizon: Option<Horizon>,
    whole: bool,
    /// Whether it started on a disk that had files, of whichever part.
    found_files: bool,
    /// From the newest cut that it has heard of.
    cut: Option<Cut>,
    /// Whether the store has yet to hear of that cut. It cannot while it is loading.
    cut_is_news: bool,
    /// When the audit may read its next segment. `None` until there is reason for one.
    audit_at: Option<Time>,
    /// A large bundle is written at the next poll. Making it has kept a hub from its heartbeats for long enough.
    write_at: Time,
    link: Option<Link>,
    supplier: Supplier,
}

/// Its dealings with its hub, in the current view.
struct Link {
    tag: Tag,
    hub: NodeId,
    live: bool,
    welcomed: bool,
    /// When to say hello or report again.
    repeat_at: Time,
    /// What the hub was last told that this member needs.
    needs: Option<Round>,
    heard_from_hub: bool,
}

impl Keeper {
    pub fn new(io: &mut Io, files: &[(File, u64)]) -> Keeper {
        let (store, supplier) = (Store::new(io, files), Supplier::default());
        Keeper {
            store,
            horizon: None,
            whole: false,
            found_files: !files.is_empty(),
            cut: None,
            cut_is_news: false,
            audit_at: None,
            write_at: Time(0),
            link: None,
            supplier,
        }
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn take_word_from_hub(&mut self) -> bool {
        self.link.as_mut().is_some_and(|link| std::mem::take(&mut link.heard_from_hub))
    }

    pub fn is_whole(&self) -> bool {
        self.whole
    }

    /// This is the seal: from here on it acknowledges nothing of an older view. That need not be on disk,
    /// because a later incarnation is admitted to no older view.
    pub fn enter(&mut self, io: &mut Io, view: &View) {
        self.store.clear_queue();
        self.supplier = Supplier::default();
        let last_live = view.previous.as_ref().map(|cut| cut.history.tag());
        if let Some(failed) = self.link.take().map(|link| link.tag).filter(|&tag| Some(tag) > last_live) {
            io.reached("ledger: a view never went live");
            self.store.retain(io, |tag, _| tag != failed);
        }
        self.horizon.get_or_insert(Horizon { view: view.id, round: ENDLESS });
        (self.cut, self.cut_is_news) = (view.previous.clone(), true);
        let (tag, hub) = (Tag::of(view), hub_of(view, io.me));
        self.link = Some(Link {
            tag,
            hub,
            live: false,
            welcomed: false,
            repeat_at: io.now,
            needs: None,
            heard_from_hub: false,
        });
    }

    pub fn go_live(&mut self, cut: &Cut) {
        if let Some(link) = &mut self.link {
            link.live = true;
            (self.cut, self.cut_is_news) = (Some(cut.clone()), true);
        }
    }

    pub fn receive(&mut self, io: &mut Io, from: NodeId, message: ToMember) {
        let Some(link) = self.link.as_mut().filter(|link| link.hub == from) else { return };
        match message {
            ToMember::Welcome { to, sent } if to == io.incarnation && self.store.is_loaded() => {
                (link.welcomed, link.repeat_at, link.needs) = (true, io.now, None);
                link.heard_from_hub = true;
                let horizon = self.horizon.as_mut().expect("entering a view sets the horizon");
                if horizon.view == link.tag.view {
                    horizon.round = horizon.round.min(sent);
                }
                // One that died while joining has no log, yet has lost none.
                let unheard = self.cut.as_ref().is_some_and(|cut| cut.history.unheard.contains(&io.me));
                self.store.mark_born(if unheard && self.found_files { Horizon::default() } else { *horizon });
                self.check_whole(io);
            }
            ToMember::Store { round, bundle, progress } if link.welcomed => {
                progress.into_iter().for_each(|progress| self.store.progress_mut().merge(*progress));
                if bundle.len() > io.settings.limits.packet_bytes() && self.write_at < io.now {
                    self.write_at = io.now + Duration::from_micros(1);
                }
                if self.store.holds(link.tag, round) {
                    io.send_now(from, ToHub::Stored(smallvec![round]));
                } else if !self.store.push(link.tag, round, bundle) {
                    io.reached("ledger: a member's queue overflowed");
                    self.link_broken(io, from);
                }
            }
            ToMember::Knock { attached: true } if link.welcomed => {
                io.send_now(from, ToHub::Stored(smallvec![]))
            }
            ToMember::Knock { .. } => (link.welcomed, link.repeat_at) = (false, io.now),
            ToMember::Recovering => link.heard_from_hub = true,
            ToMember::Fetch(fetch) => self.supplier.push(*fetch),
            ToMember::Welcome { .. } | ToMember::Store { .. } => {}
        }
    }

    pub fn link_broken(&mut self, io: &Io, peer: NodeId) {
        if let Some(link) = self.link.as_mut().filter(|link| link.hub == peer && link.welcomed) {
            (link.welcomed, link.repeat_at) = (false, io.now);
        }
    }

    pub fn disk_done(&mut self, io: &mut Io, op: OpId, data: &[u8]) {
        let stored = self.store.disk_done(io, op, data);
        let Some(link) = &self.link else { return };
        let rounds: SmallVec<_> = stored.iter().filter(|key| key.0 == link.tag).map(|key| key.1).collect();
        if !rounds.is_empty() {
            io.send_now(link.hub, ToHub::Stored(rounds));
        }
        let history = self.cut.as_ref().map(|cut| &cut.history);
        if let Some(damaged) = history.and_then(|history| self.supplier.disk_done(io, history, op, data)) {
            io.reached("ledger: a fragment rotted on disk");
            self.store.forget_damaged(io, &[damaged].into());
            self.distrust_disk(io);
        }
        if self.store.scrub_done(io, op, data) {
            io.reached("ledger: the scrub found damage");
            self.distrust_disk(io);
        }
        self.check_whole(io);
    }

    /// It has lost something that it acknowledged, so it starts over as if restarted. It says hello again to
    /// learn its horizon, and then tells its hub what it lacks.
    fn distrust_disk(&mut self, io: &Io) {
        let link = self.link.as_mut().expect("fragments are read back only in a view");
        (self.whole, self.horizon) = (false, Some(Horizon { view: link.tag.view, round: ENDLESS }));
        (link.welcomed, link.repeat_at, self.audit_at) = (false, io.now, Some(io.now));
    }

    pub fn tick(&mut self, io: &mut Io, replicas: &Replicas) -> Time {
        if !self.store.is_loaded() {
            return Time::NEVER;
        }
        if std::mem::take(&mut self.cut_is_news) {
            self.adopt_cut(io);
        }
        if io.now < self.write_at {
            return self.write_at;
        }
        self.store.flush(io);
        if let Some((link, cut)) = self.link.as_ref().zip(self.cut.as_ref()) {
            self.supplier.tick(io, link.hub, &cut.history, &self.store);
        }
        self.audit(io).min(self.scrub(io)).min(self.store.shrink(io)).min(self.speak(io, replicas))
    }

    /// Recovery and mending have more urgent uses for the disk.
    fn scrub(&mut self, io: &mut Io) -> Time {
        let at_ease = self.whole && self.link.as_ref().is_some_and(|link| link.live);
        if at_ease { self.store.scrub(io) } else { Time::NEVER }
    }

    /// In a live view the audit takes its time. Otherwise recovery may be waiting for it.
    fn audit(&mut self, io: &mut Io) -> Time {
        let Some(due) = self.audit_at.filter(|_| !self.store.is_audited()) else { return Time::NEVER };
        if io.now < due && self.link.as_ref().is_some_and(|link| link.live) {
            return due;
        }
        if self.store.audit(io) {
            self.audit_at = Some(io.now + audit_pause(io, &self.store));
        }
        Time::NEVER
    }

    /// Says hello until it is welcomed, and then reports until the view is live.
    fn speak(&mut self, io: &mut Io, replicas: &Replicas) -> Time {
        let Some(link) = &self.link else { return Time::NEVER };
        // Only a marked disk reports, so that a quorum of disks can always be told from wiped ones.
        if link.welcomed && (link.live || self.store.born().is_none()) {
            return Time::NEVER;
        }
        if io.now < link.repeat_at {
            return link.repeat_at;
        }
        match link.welcomed {
            true => io.send_now(link.hub, ToHub::Report(Box::new(self.report(io, replicas)))),
            false => io.send_now(link.hub, ToHub::Hello(io.incarnation)),
        }
        let repeat_at = io.now + io.settings.timing.suspect_after;
        self.link.iter_mut().for_each(|link| link.repeat_at = repeat_at);
        repeat_at
    }

    /// What a hub learned as such goes into its report like anything else.
    pub fn note(&mut self, progress: Progress) {
        self.store.progress_mut().merge(progress);
    }

    fn adopt_cut(&mut self, io: &mut Io) {
        let (Some(cut), Some(link)) = (&self.cut, &self.link) else { return };
        let progress = self.store.progress_mut();
        if link.live && progress.lineage != cut.history.lineage {
            *progress = cut.progress();
        }
        progress.merge(cut.progress());
        // Before the view is live nothing is dropped: the root may yet refuse, and the operator need it all.
        if link.live {
            let history = &cut.history;
            let counts = |tag, round| history.epoch_of(round).is_some_and(|epoch| epoch.tag == tag);
            self.store.retain(io, |tag, round| round >= history.base && counts(tag, round));
        }
        self.check_whole(io);
    }

    fn check_whole(&mut self, io: &mut Io) {
        let Some(horizon) = self.horizon.filter(|_| !self.whole && self.store.is_loaded()) else { return };
        let coverage = self.coverage(horizon);
        let covered = coverage == Coverage::Complete && self.store.born().is_some();
        self.whole = covered && self.store.is_audited();
        if covered && self.audit_at.is_none() {
            self.audit_at = Some(io.now + audit_pause(io, &self.store));
        }
        let needs = if let Coverage::Lacks(round) = coverage { Some(round.next()) } else { None };
        if let Some(link) = self.link.as_mut().filter(|link| link.welcomed && link.needs != needs) {
            link.needs = needs;
            io.send(link.hub, ToHub::Needs(needs));
        }
    }

    fn coverage(&self, horizon: Horizon) -> Coverage {
        let Some(Cut { history, .. }) = &self.cut else { return Coverage::Unknown };
        history.coverage(self.base(history), horizon, |tag, round| self.store.holds(tag, round))
    }

    fn base(&self, history: &History) -> Round {
        let progress = self.store.synced_progress();
        if progress.lineage == history.lineage { history.base.max(progress.base) } else { history.base }
    }

    pub fn holdings(&self) -> Holdings {
        let Some(Cut { history, .. }) = &self.cut else { return Holdings::default() };
        let rounds = self.store.runs(history, 0).into_iter().flat_map(|run| run.first.0..=run.last.0);
        let rounds = rounds.map(Round).filter_map(|round| Some((round, history.epoch_of(round)?.k)));
        Holdings { base: self.base(history), rounds: rounds.collect() }
    }

    fn report(&self, io: &Io, replicas: &Replicas) -> Report {
        let history = self.cut.as_ref().map(|cut| &cut.history);
        let wiped =
            !self.whole && self.store.born().is_none_or(|born| self.coverage(born) != Coverage::Complete);
        let run_bytes = super::batch_bytes(io) as u64;
        Report {
            whole: self.whole,
            wiped,
            progress: self.store.progress(),
            runs: history.map(|history| self.store.runs(history, run_bytes)).unwrap_or_default(),
            tables: history.map(|history| replicas.tables_of(history)).unwrap_or_default(),
        }
    }
}

/// The pace of rounds reflects how many nodes share the disk. Random, because they may all have restarted.
/// The more is left, the faster it goes, since until it ends the node counts as one of the f that may fail.
fn audit_pause(io: &mut Io, store: &Store) -> Duration {
    let longest = Duration::from_secs(10) / store.unaudited_segments().max(1) as u32;
    (io.settings.timing.round_pace * io.rng.u32(..100)).min(longest)
}
