//! The log's last epoch, by which a recovery must tell a torn write from a lost one.
//!
//! The power fails at any step of its storing. Then any disks, however many, suffer any harm, and all members report.

use harbor_core::quorum::{
    largest_minority, marks_only_what_all_hold, may_have_been_acknowledged, write_quorum,
};
use std::collections::BTreeSet;

const LOSS_IS_TOLD: &str = "an acknowledged epoch is lost in silence only if a disk was put back";
const PAIR_TELLS: &str = "either member of a pair can tell of the loss, if it has its marks";
const MINORITY_IS_BORNE: &str = "harm to a minority costs neither the epoch nor the start";
const PAIR_SERVES: &str = "a pair serves without a damaged epoch that only one had synced";

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Step {
    Sent,
    Synced,
    Marked,
}

#[derive(Clone, Copy, PartialEq)]
enum Harm {
    None,
    Record,
    Marks,
    RecordAndMarks,
    Emptied,
    PutBack,
}

#[derive(Clone, Copy)]
struct Rules {
    acknowledges_at: Step,
    marks_early: bool,
    waits_for_all: fn(usize) -> bool,
    misses_lost_marks: bool,
    refuses: fn(usize, usize, bool) -> bool,
}

const RULES: Rules = Rules {
    acknowledges_at: Step::Marked,
    marks_early: false,
    waits_for_all: marks_only_what_all_hold,
    misses_lost_marks: true,
    refuses: may_have_been_acknowledged,
};

/// In any state of one to six members, with any code. Members are alike, so their order does not matter.
fn broken_by(rules: Rules) -> Vec<&'static str> {
    let harms = [Harm::None, Harm::Record, Harm::Marks, Harm::RecordAndMarks, Harm::Emptied, Harm::PutBack];
    let kinds = [Step::Sent, Step::Synced, Step::Marked].map(|step| harms.map(|harm| (step, harm))).concat();
    let (mut clusters, mut broken) = (vec![(0, Vec::new())], BTreeSet::new());
    for members in 1..=6 {
        for (least, disks) in std::mem::take(&mut clusters) {
            clusters.extend((least..kinds.len()).map(|kind| (kind, [&disks[..], &[kinds[kind]]].concat())));
        }
        for k in (1..).take_while(|&k| write_quorum(members, k) <= members) {
            broken.extend(clusters.iter().flat_map(|(_, disks)| broken_in(rules, k, disks)));
        }
    }
    broken.into_iter().collect()
}

fn broken_in(rules: Rules, k: usize, disks: &[(Step, Harm)]) -> Vec<&'static str> {
    let count =
        |is: &dyn Fn(Step, Harm) -> bool| disks.iter().filter(|&&(step, harm)| is(step, harm)).count();
    let (members, f) = (disks.len(), largest_minority(disks.len()));
    let all_have_synced = count(&|step, _| step == Step::Sent) == 0;
    if (rules.waits_for_all)(members) && !all_have_synced && count(&|step, _| step == Step::Marked) > 0 {
        return Vec::new();
    }
    let is_acknowledged = count(&|step, _| step >= rules.acknowledges_at) >= write_quorum(members, k);

    let holds = |step, harm| step >= Step::Synced && matches!(harm, Harm::None | Harm::Marks);
    let has_marks = |harm| matches!(harm, Harm::None | Harm::Record);
    let is_marked = |step, harm| (step == Step::Marked || rules.marks_early) && has_marks(harm);
    let is_blind = |harm| rules.misses_lost_marks && matches!(harm, Harm::Marks | Harm::RecordAndMarks);
    let emptied = count(&|_, harm| harm == Harm::Emptied);
    let lost = count(&|step, harm| !holds(step, harm) && (is_marked(step, harm) || is_blind(harm)));
    let is_rebuilt = count(&holds) >= k;
    let refuses = emptied > f
        || !is_rebuilt && lost > 0 && (rules.refuses)(members, lost + emptied, count(&is_marked) > 0);

    let is_silent = is_acknowledged && !is_rebuilt && !refuses;
    let with_marks = count(&|_, harm| has_marks(harm));
    let verdicts = [
        (LOSS_IS_TOLD, is_silent && count(&|_, harm| harm == Harm::PutBack) == 0),
        (PAIR_TELLS, is_silent && members == 2 && with_marks > 0),
        (MINORITY_IS_BORNE, (is_silent || refuses) && count(&|_, harm| harm != Harm::None) <= f),
        (PAIR_SERVES, refuses && members == 2 && !all_have_synced && emptied == 0 && with_marks > 0),
    ];
    verdicts.into_iter().filter_map(|(property, is_broken)| is_broken.then_some(property)).collect()
}

#[test]
fn a_lost_end_of_the_log_is_told_from_a_torn_one() {
    assert_eq!(broken_by(RULES), [""; 0]);
}

#[test]
fn no_rule_for_the_end_of_the_log_can_be_spared() {
    for (property, rules) in [
        (LOSS_IS_TOLD, Rules { acknowledges_at: Step::Synced, ..RULES }),
        (LOSS_IS_TOLD, Rules { misses_lost_marks: false, ..RULES }),
        // The mark is written side by side with the record, to save a sync's time.
        (MINORITY_IS_BORNE, Rules { marks_early: true, ..RULES }),
        (PAIR_SERVES, Rules { waits_for_all: |_| false, ..RULES }),
        (
            PAIR_TELLS,
            Rules { waits_for_all: |_| false, refuses: |members, lost, _| lost > members / 2, ..RULES },
        ),
    ] {
        assert!(broken_by(rules).contains(&property), "{property}");
    }
}
