//! How many members must store a write, and how many must be heard before a start or a recovery goes on.
//!
//! Both of the things that Harbor stores leave ⌊N/2⌋ disks to spare: a Raft entry is on a majority and needs one
//! copy, and an epoch is on k + ⌊N/2⌋ and needs k. Up to f of those may be lost or old without showing it. What
//! is left over, one in an even cluster and none in an odd one, may be missing. `tests/model` checks these rules,
//! and `journal/cold-start.md` says why no rule can spare more.

/// f: how many members may be lost, with their disks.
pub fn largest_minority(members: usize) -> usize {
    (members - 1) / 2
}

/// How many members must sync an epoch that any `k` fragments rebuild. With k = 1 it is a majority.
pub fn write_quorum(members: usize, k: usize) -> usize {
    k + members / 2
}

/// Whether those who have answered are sure to show all that a quorum has stored. The `missing` may be alive
/// and sound. The `doubtful` cannot vouch for their disks, but only a minority of them can be wrong.
pub fn has_heard_enough(members: usize, missing: usize, doubtful: usize) -> bool {
    missing + doubtful.min(largest_minority(members)) <= members / 2
}

/// Whether an epoch may be durable, though so many members `lack` it that have sealed its view and vouch for their disks.
pub fn may_be_durable(members: usize, k: usize, lack: usize) -> bool {
    members - lack >= write_quorum(members, k)
}

/// Whether a view's log ends with the epoch that is known to be `durable`, if a hub has left the view and had `closed`
/// only the epochs through that one. No member need then be heard.
pub fn has_ended_cleanly(closed: u64, durable: u64) -> bool {
    closed <= durable
}

/// Whether a member marks an epoch only once it knows that every member has synced it.
pub fn marks_only_what_all_hold(members: usize) -> bool {
    members <= 2
}

/// Whether an epoch that cannot be rebuilt may have been acknowledged. So many members may have `lost` it, and it `is_marked`
/// if any mark reaches it. Where one mark speaks for all, so does one that is sound and falls short.
pub fn may_have_been_acknowledged(members: usize, lost: usize, is_marked: bool) -> bool {
    if marks_only_what_all_hold(members) {
        is_marked || lost == members
    } else {
        lost > largest_minority(members)
    }
}

/// Whether an epoch outlasts a minority of the `members`, once so many of its own are `gone`. But joiners that come in the
/// place of dead members count against it, as the dead did.
pub fn outlasts_a_minority(coded_for: usize, gone: usize, members: usize, for_the_dead: usize) -> bool {
    (coded_for / 2).checked_sub(gone).is_some_and(|spare| spare + for_the_dead >= largest_minority(members))
}

/// How many disks a cold start can do without: a minority that is lost, and any that it may spare.
pub fn most_absent(members: usize) -> usize {
    largest_minority(members) + members - fewest_to_start(members)
}

/// Whether it outlasts all of those, though only a write quorum may have it. If it is one short, it must be seen on more.
pub fn may_keep_code(coded_for: usize, gone: usize, members: usize, for_the_dead: usize) -> bool {
    (coded_for / 2).checked_sub(gone).is_some_and(|spare| spare + for_the_dead >= most_absent(members))
}

/// How many of those that are known to be behind must vote in a cold start, beside the `others` who are there.
pub fn early_votes(members: usize, others: usize) -> usize {
    (members / 2 + 1).saturating_sub(others)
}

/// Whether the disks of all the `members` may hide that the `joiners` have joined them. The order was on a majority
/// of those disks, which must then be a minority of the grown cluster.
pub fn may_hide_growth(members: usize, joiners: usize) -> bool {
    members / 2 < largest_minority(members + joiners)
}

/// How few of the `members` a cold start can do with. Any that is written off counts among them, as an empty disk does.
pub fn fewest_to_start(members: usize) -> usize {
    let spares_one = largest_minority(members) > 0 && has_heard_enough(members, 1, members);
    members - usize::from(spares_one)
}

/// How large a cluster may grow before the `fewest` that could ever start it are a minority, whose disks may be put back.
pub fn most_members(fewest: usize) -> usize {
    fewest.saturating_mul(2)
}

/// How many of the `members` that a removal leaves must first have stored its order. A start from before that may spare
/// one of them, and a minority may have forgotten.
pub fn witnesses(members: usize) -> usize {
    members.min(largest_minority(members.max(1)) + 2)
}

/// Whether an empty disk on which a node first saves Raft's log is the first that can have stored an epoch for it: the
/// process is of its first `generation`, or the node is not yet placed in any view.
pub fn is_first_disk(generation: u64, is_placed: bool) -> bool {
    generation <= 1 || !is_placed
}

/// Whether a disk without a birth mark lacks nothing that its node has acknowledged. A [first disk](is_first_disk) does
/// not, however late it is marked. But if the node has reported to a recovery, it had a mark.
pub fn has_lost_nothing(is_first_disk: bool, has_reported: bool) -> bool {
    is_first_disk && !has_reported
}

#[cfg(test)]
mod tests {
    #[test]
    fn bug_410_no_count_from_a_disk_overflows() {
        assert_eq!(super::most_members(usize::MAX / 2 + 1), usize::MAX);
    }
}
