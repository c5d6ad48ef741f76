//! A checkpoint's entry is stored in a later epoch than it belongs to, and others may write in between.

use super::*;
use crate::types::settings::Settings;
use crate::types::{Incarnation, Time};

const BERTH: ObjectId = ObjectId(7);

fn table(first: u64, state: ReplicaState) -> (Context, Replicas) {
    let mut cx = Context::new(Time(0), Settings::new(NodeId(0), Vec::new()), Incarnation::default(), 0);
    let mut replicas = Replicas::default();
    replicas.reset(&mut cx, 0, 1, ViewTag::default(), Epoch(first - 1));
    replicas.own(0, 1).state = state;
    (cx, replicas)
}

fn rebuilding_from(first: u64) -> (Context, Replicas) {
    let rebuild = Rebuild { first: Epoch(first), last: Epoch(100), deleted: Table::default() };
    table(first, ReplicaState::Rebuilding(rebuild))
}

fn write(object: ObjectId, value: &[u8]) -> ShardUpdate {
    let mut update = ShardUpdate::default();
    update.writes.push(Write { object, version: 0, value: value.into() });
    update
}

fn entry(object: ObjectId, epoch: u64, value: &[u8]) -> ShardUpdate {
    let entry = CheckpointEntry { object, epoch: Epoch(epoch), value: value.into() };
    ShardUpdate { checkpoint: vec![entry], ..ShardUpdate::default() }
}

#[test]
fn trap_22_a_checkpoint_does_not_outlive_a_trimmed_deletion() {
    // Epoch 4 deleted it, and is gone.
    let (_, mut replicas) = rebuilding_from(5);
    let replica = replicas.own(0, 1);
    replica.replay(Epoch(5), entry(BERTH, 4, b"old"));
    assert_eq!(replica.read(BERTH), Value::ABSENT);
    replica.replay(Epoch(6), entry(BERTH, 5, b"current"));
    assert_eq!(&*replica.read(BERTH), b"current");
}

#[test]
fn trap_23_a_warm_table_takes_no_value_from_a_checkpoint() {
    let (_, mut replicas) = table(4, ReplicaState::Complete);
    let replica = replicas.own(0, 1);
    replica.replay(Epoch(4), write(BERTH, b""));
    replica.replay(Epoch(5), entry(BERTH, 4, b"old"));
    assert_eq!(replica.read(BERTH), Value::ABSENT);
}

#[test]
fn trap_24_a_checkpoint_in_a_discarded_epoch_moves_no_log_start() {
    let (_, mut replicas) = table(1, ReplicaState::Complete);
    let replica = replicas.own(0, 1);
    let logged = |replica: &Replica| replica.objects.get(BERTH).unwrap().logged();
    for update in [write(BERTH, b"old"), ShardUpdate::default(), entry(BERTH, 2, b"")] {
        replica.push(update);
    }
    replica.apply(Epoch(2));
    replica.follow(ViewTag::default(), ViewTag::default());
    replica.push(ShardUpdate::default());
    replica.apply(Epoch(3));
    assert_eq!(logged(replica), Epoch(1));
    replica.push(entry(BERTH, 3, b""));
    replica.apply(Epoch(4));
    assert_eq!(logged(replica), Epoch(3), "the epoch that it belongs to, and not the one that holds it");
}

#[test]
fn trap_25_a_half_built_table_keeps_its_tombstones_across_views() {
    let (mut cx, mut replicas) = rebuilding_from(4);
    replicas.own(0, 1).replay(Epoch(4), write(BERTH, b""));
    replicas.settle(&mut cx, ViewTag::default(), Epoch(100));
    replicas.own(0, 1).replay(Epoch(5), entry(BERTH, 4, b"old"));
    assert_eq!(replicas.own(0, 1).read(BERTH), Value::ABSENT);
}

#[test]
fn trap_29_a_checkpoint_never_beats_an_outcome() {
    let outcome = ObjectId::outcomes_of(NodeId(3));
    let (_, mut replicas) = rebuilding_from(4);
    let replica = replicas.own(0, 1);
    let checkpoint = entry(outcome, 4, b"old").checkpoint;
    replica.replay(Epoch(4), ShardUpdate { checkpoint, ..write(outcome, b"new") });
    replica.replay(Epoch(5), entry(outcome, 4, b"old"));
    assert_eq!(&*replica.read(outcome), b"new");
}

#[test]
fn trap_55_updates_that_wait_for_a_rebuild_end_with_their_view() {
    let (mut cx, mut replicas) = rebuilding_from(4);
    // It is of epoch 101, which the next view takes from the log, as it does the later write.
    replicas.own(0, 1).push(write(BERTH, b"old"));
    replicas.settle(&mut cx, ViewTag::default(), Epoch(100));
    let replica = replicas.own(0, 1);
    replica.replay(Epoch(102), write(BERTH, b"new"));
    replica.state = ReplicaState::Complete;
    replica.apply(Epoch(103));
    assert_eq!(&*replica.read(BERTH), b"new");
}

#[test]
fn bug_3039_all_of_a_homes_tables_share_one_room_for_old_values() {
    let (mut cx, mut replicas) = table(1, ReplicaState::Complete);
    let (shards, value) = (48, [7; 1000]);
    cx.settings.limits.window_bytes = 120 * value.len();
    let object = |shard| {
        (0..).map(|it: u64| ObjectId::from_hash(it << 54)).find(|it| it.shard(shards) == shard).unwrap()
    };
    for shard in 0..shards {
        replicas.reset(&mut cx, shard, shards, ViewTag::default(), Epoch(0));
        replicas.own(shard, shards).state = ReplicaState::Complete;
        replicas.own(shard, shards).keep_from(&mut cx, Some(Epoch(0)));
    }
    for epoch in 1..=30 {
        (0..shards)
            .for_each(|shard| replicas.own(shard, shards).replay(Epoch(epoch), write(object(shard), &value)));
        replicas.bound_old_values(&cx);
    }
    // The room has nine epochs of all of them, or all thirty of one.
    for shard in 0..shards {
        let reaches = [20, 21]
            .map(|epoch| replicas.own(shard, shards).read_as_of(object(shard), Epoch(epoch)).is_some());
        assert_eq!(reaches, [false, true]);
    }
}
