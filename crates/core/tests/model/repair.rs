//! A member that has lost epochs makes its own fragments of them again, from those of k others.
//!
//! One view logs two epochs. Members store them in order, but for those that are durable. Any minority may be emptied or
//! put back, again and again, and any process may end with whatever it has not synced.

use harbor_core::quorum::{largest_minority, may_have_been_acknowledged, write_quorum};
use stateright::{Model, Property};

pub const MARGIN_IS_KEPT: &str = "a durable epoch outlasts a minority, less those who have not caught up";
pub const NO_FALSE_GAP: &str = "a recovery takes no epoch for lost that was never durable";
pub const LOST_END_IS_TOLD: &str =
    "once all have caught up, their marks would show the loss of a durable epoch";
const OUTLIVES_ITS_WRITERS: &str = "an epoch is only on disks that it was repaired on";

const EPOCHS: u8 = 2;

#[derive(Clone, Copy)]
pub struct Repair {
    pub members: usize,
    pub k: usize,
    pub only_durable: bool,
    /// It makes the fragment of its own place in the code, and does not copy a donor's.
    pub own_index: bool,
    /// It has caught up only once the fragments are synced, and once its mark has reached them.
    pub awaits_sync: bool,
    pub awaits_mark: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    /// The last epoch that it was sent. Then a bit for each epoch that the hub has counted.
    sent: u8,
    counted: u8,
    /// On the disk: a bit for each epoch. A fragment that is another member's adds nothing.
    own: u8,
    copied: u8,
    repaired: u8,
    mark: u8,
    /// An epoch that it has made again, and not synced.
    unsynced: Option<u8>,
    is_behind: bool,
    is_emptied: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Store(u8),
    Lose { is_emptied: bool },
    Rebuild(u8),
    Sync,
    Mark(u8),
    Restart,
    CatchUp,
}

impl Model for Repair {
    type State = Vec<Member>;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Vec<Member>> {
        vec![vec![Member::default(); self.members]]
    }

    fn actions(&self, all: &Vec<Member>, actions: &mut Vec<(usize, Step)>) {
        let durable = self.durable(all);
        for (id, member) in all.iter().enumerate() {
            let mut steps = vec![Step::Sync, Step::Restart];
            let may_skip_to =
                |&epoch: &u8| !member.holds(epoch) && member.holds(epoch - 1) || epoch <= durable + 1;
            steps.extend((member.sent.max(1)..=EPOCHS).filter(may_skip_to).map(Step::Store));
            if member.is_behind || self.can_lose(all) > 0 {
                steps.extend([false, true].map(|is_emptied| Step::Lose { is_emptied }));
            }
            if member.is_behind {
                let reach = if self.only_durable { durable } else { EPOCHS };
                let may_rebuild = |&epoch: &u8| !member.holds(epoch) && fragments(all, epoch) >= self.k;
                steps.extend((1..=reach).filter(may_rebuild).map(Step::Rebuild));
                steps.extend((1..=reach).filter(|&epoch| member.holds(epoch)).map(Step::Mark));
                let has = |epoch| member.holds(epoch) || !self.awaits_sync && member.unsynced == Some(epoch);
                let is_marked = member.mark >= member.sent || !self.awaits_mark;
                steps.extend(((1..=member.sent).all(has) && is_marked).then_some(Step::CatchUp));
            }
            actions.extend(steps.into_iter().map(|step| (id, step)));
        }
    }

    fn next_state(&self, all: &Vec<Member>, (id, step): (usize, Step)) -> Option<Vec<Member>> {
        let mut next = all.clone();
        let member = &mut next[id];
        match step {
            Step::Store(epoch) => {
                (member.sent, member.mark) = (epoch, member.mark.max(epoch));
                (member.counted, member.own) = (member.counted | 1 << epoch, member.own | 1 << epoch);
            }
            Step::Lose { is_emptied } => {
                let Member { sent, counted, .. } = *member;
                *member = Member { sent, counted, is_behind: true, is_emptied, ..Member::default() };
            }
            Step::Rebuild(epoch) => member.unsynced = Some(epoch),
            Step::Sync => {
                let bit = 1 << member.unsynced.take()?;
                *if self.own_index || self.k == 1 { &mut member.own } else { &mut member.copied } |= bit;
                member.repaired |= bit;
            }
            Step::Mark(epoch) => member.mark = member.mark.max(epoch),
            Step::Restart => member.unsynced = None,
            Step::CatchUp => (member.is_behind, member.is_emptied) = (false, false),
        }
        // Members are alike, so their order is no part of the state.
        next.sort_unstable();
        (next != *all).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MARGIN_IS_KEPT, |model: &Repair, all: &Vec<Member>| {
                let sound = Vec::from_iter(all.iter().copied().filter(|member| !member.is_behind));
                (1..=model.durable(all))
                    .all(|epoch| fragments(&sound, epoch) >= model.k + model.can_lose(all))
            }),
            Property::always(NO_FALSE_GAP, |model: &Repair, all: &Vec<Member>| {
                (1..=EPOCHS).find(|&epoch| fragments(all, epoch) < model.k).is_none_or(|first| {
                    let has_reached = |it: &Member| it.mark >= first || (it.own | it.copied) >> first > 0;
                    let lost = all.iter().filter(|it| !it.holds(first) && (it.is_emptied || has_reached(it)));
                    !may_have_been_acknowledged(model.members, lost.count(), true)
                })
            }),
            Property::always(LOST_END_IS_TOLD, |model: &Repair, all: &Vec<Member>| {
                let marked = all.iter().filter(|member| member.mark >= model.durable(all)).count();
                all.iter().any(|it| it.is_behind) || may_have_been_acknowledged(model.members, marked, true)
            }),
            Property::sometimes(OUTLIVES_ITS_WRITERS, |model: &Repair, all: &Vec<Member>| {
                model.durable(all) > 0 && all.iter().all(|it| !it.is_behind && it.own & !it.repaired & 2 == 0)
            }),
        ]
    }
}

impl Repair {
    fn durable(&self, all: &[Member]) -> u8 {
        let counted = |epoch| all.iter().filter(|member| member.counted >> epoch & 1 == 1).count();
        (1..=EPOCHS).take_while(|&epoch| counted(epoch) >= write_quorum(self.members, self.k)).count() as u8
    }

    fn can_lose(&self, all: &[Member]) -> usize {
        largest_minority(self.members) - all.iter().filter(|member| member.is_behind).count()
    }
}

impl Member {
    fn holds(&self, epoch: u8) -> bool {
        (self.own | self.copied) >> epoch & 1 == 1
    }
}

/// How many different ones there are.
fn fragments(members: &[Member], epoch: u8) -> usize {
    members.iter().filter(|member| member.own >> epoch & 1 == 1).count()
}
