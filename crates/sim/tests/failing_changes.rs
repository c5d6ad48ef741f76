//! A change of membership begins, and too few of the new members store. They still answer every heartbeat.

use harbor_core::views::Command;
use harbor_core::{Lane, NodeId};
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, ms, txn};
use std::time::Duration;

/// So many nodes, of which the last are `leaving`. The `faulty` are half of the new members, or more.
#[derive(Debug)]
struct Change {
    nodes: u16,
    leaving: u16,
    joining: u16,
    faulty: &'static [u16],
}

const CHANGES: [Change; 10] = [
    Change { nodes: 3, leaving: 1, joining: 0, faulty: &[0] },
    Change { nodes: 3, leaving: 1, joining: 0, faulty: &[1] },
    Change { nodes: 5, leaving: 1, joining: 0, faulty: &[0, 1] },
    Change { nodes: 5, leaving: 1, joining: 0, faulty: &[2, 3] },
    Change { nodes: 5, leaving: 2, joining: 0, faulty: &[1, 2] },
    Change { nodes: 1, leaving: 0, joining: 1, faulty: &[1] },
    Change { nodes: 1, leaving: 0, joining: 2, faulty: &[1, 2] },
    Change { nodes: 2, leaving: 0, joining: 2, faulty: &[2, 3] },
    Change { nodes: 3, leaving: 0, joining: 1, faulty: &[1, 3] },
    Change { nodes: 3, leaving: 1, joining: 1, faulty: &[1, 3] },
];

impl Change {
    /// The `fault` strikes as the new view begins.
    fn begin(&self, fault: impl Fn(&mut Story, NodeId)) -> Story {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(self.nodes.into()) });
        story.commit(NodeId(0), txn().set("crane", 7));
        let old = story.nodes();
        if self.joining > 0 {
            let newcomers = (0..self.joining).map(|_| story.start_newcomer(0, 0)).collect();
            story.command(NodeId(0), Command::AddVouched(newcomers));
        }
        if self.leaving > 0 {
            story.command(NodeId(0), Command::Remove(old[usize::from(self.nodes - self.leaving)..].to_vec()));
        }
        story.run_until("the change begins", |story| {
            let view = story.node(self.client()).unwrap().view().unwrap();
            !view.members.iter().map(|member| &member.id).eq(&old)
        });
        self.faulty.iter().for_each(|&id| fault(&mut story, NodeId(id)));
        story
    }

    fn client(&self) -> NodeId {
        NodeId((0..).find(|id| !self.faulty.contains(id)).unwrap())
    }

    /// Writes 120 times in a minute. Returns how many of those did not commit.
    fn write(&self, story: &mut Story) -> usize {
        let tickets = Vec::from_iter((0..120).map(|_| {
            story.run_for(ms(500));
            story.submit(self.client(), txn().add("berth", 1))
        }));
        story.happens_within(ms(20_000), |story| {
            tickets.iter().all(|&ticket| story.outcome(ticket).is_some())
        });
        tickets.iter().filter(|&&ticket| story.outcome(ticket) != Some(Outcome::Committed)).count()
    }

    fn expect_end(&self, story: &mut Story) {
        let has_ended = story.happens_within(ms(60_000), |story| {
            let views = story.node(self.client()).unwrap().status().views;
            views.live
                && views.membership.joining.is_empty()
                && views.membership.removed.len() == usize::from(self.leaving)
        });
        assert!(has_ended, "{self:?}\n{}", story.describe());
        assert_eq!(story.read_on(self.client(), "crane"), 7);
    }
}

fn sicken(story: &mut Story, sick: NodeId) {
    for node in story.nodes().into_iter().filter(|&node| node != sick) {
        story.hold(sick, node, Lane::Data);
        story.hold(node, sick, Lane::Data);
    }
}

#[test]
fn the_old_members_serve_while_the_disks_of_the_new_hang() {
    for change in CHANGES {
        let mut story = change.begin(|story, node| {
            let hung = DiskTrouble::HungUntil(story.now() + ms(90_000));
            story.set_disk_trouble(node, Some(hung));
        });
        assert_eq!(change.write(&mut story), 0, "{change:?}\n{}", story.describe());
        story.run_for(ms(30_000));
        change.expect_end(&mut story);
    }
}

#[test]
fn a_disk_that_hangs_at_every_write_does_not_have_the_change_tried_at_every_write() {
    for change in CHANGES {
        let mut story = change.begin(|story, node| {
            story.set_disk_trouble(node, Some(DiskTrouble::Slow(Duration::from_secs(3))))
        });
        let first = story.view().id;
        story.run_for(ms(15_000));
        assert!(story.view().id.0 <= first.0 + 3, "{change:?}\n{}", story.describe());
    }
}

#[test]
fn the_old_members_serve_between_tries_while_the_data_links_of_the_new_carry_nothing() {
    for change in CHANGES {
        let mut story = change.begin(sicken);
        let failed = change.write(&mut story);
        assert!(failed < 30, "{failed} writes failed, {change:?}\n{}", story.describe());
        let nodes = story.nodes();
        nodes.iter().for_each(|&from| nodes.iter().for_each(|&to| story.release(from, to)));
        change.expect_end(&mut story);
    }
}

#[test]
fn tries_at_a_change_whose_new_members_have_dead_data_links_fail_no_write() {
    for change in CHANGES {
        assert_eq!(change.write(&mut change.begin(sicken)), 0, "the majority refused, {change:?}");
    }
}
