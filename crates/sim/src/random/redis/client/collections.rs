//! What a client does with lists, sets and sorted sets, and how it waits for them.

use super::Client;
use crate::ms;
use crate::random::dice::Dice;
use crate::random::redis::connection::Reply;
use crate::random::redis::model::{Command, Key, KeyType};
use futures_lite::future::zip;
use std::ops::Range;
use std::time::Duration;

/// The keys of the ordinary traffic begin here, or at one of the next two, so that any kind may be the hottest.
pub const FIRST_KEY: Key = 15;
/// A list and a sorted set that get exactly as many items as there are pops that wait for ever.
const HANDED_OVER: [Key; 2] = [30, 32];
/// Each client has a list of its own from here on.
pub const FIRST_OWN_KEY: Key = 33;

impl Client {
    pub(super) fn change_collection(&mut self, key: Key) -> Command {
        let (kind, wait) = (KeyType::of(key), ms(self.rng.scale(1..=300)));
        match self.rng.u32(..20) {
            0..10 => Command::Push(key, self.fresh_number()),
            10..14 if kind != KeyType::Set => Command::Pop(key, Some(wait)),
            14..17 if kind == KeyType::List => Command::Move(key, self.rng.pick(&[18, 21]), wait),
            _ => Command::Pop(key, None),
        }
    }

    /// Pops wait with no timeout, until another client brings as many items. A lost wake-up leaves the run stuck.
    pub(super) async fn hand_over(&mut self) {
        let (key, [mut rival, mut producer]) = (self.rng.pick(&HANDED_OVER), [(); 2].map(|()| self.twin()));
        let (has_rival, delay) =
            (self.rng.bool(), self.rng.span(Duration::ZERO..=2 * self.habits.suspect_after));
        let produce = async {
            producer.runtime.sleep(delay).await;
            let pushes = (0..=u8::from(has_rival)).map(|_| Command::Push(key, producer.fresh_number()));
            let jobs = pushes.map(|push| producer.job(vec![push], false, true)).collect();
            producer.run_pipeline(jobs).await;
        };
        let compete = async {
            if has_rival {
                rival.wait_for_item(key).await;
            }
        };
        zip(self.wait_for_item(key), zip(compete, produce)).await;
        self.reached("redis: a pop that waits for ever gets its item");
    }

    async fn wait_for_item(&mut self, key: Key) {
        let pop = self.job(vec![Command::Pop(key, Some(Duration::ZERO))], false, true);
        self.run_pipeline(vec![pop]).await;
    }

    /// Hangs up on a pop, and only then brings an item. The history has no such pop, so the item must still be there.
    pub(super) async fn abandon_pop(&mut self) {
        let key = self.own_key;
        let patience = self.timeout.replace(self.rng.span(ms(1)..=self.habits.suspect_after));
        self.ask(vec![Command::Pop(key, Some(Duration::ZERO)).to_string()]).await;
        (self.connection, self.timeout) = (None, patience);
        self.runtime.sleep(ms(1)).await;
        for command in [Command::Push(key, self.fresh_number()), Command::Pop(key, None)] {
            let job = self.job(vec![command], false, true);
            self.run_pipeline(vec![job]).await;
        }
        self.reached("redis: a client hangs up on a pop");
    }

    /// The run then checks that no part of any collection is left.
    pub(super) async fn delete_everything(&mut self, keys: Range<Key>) {
        let line = format!("DEL{}", String::from_iter(keys.map(|key| format!(" k{key}"))));
        while self.ask(vec![line.clone()]).await.first().is_none_or(Reply::is_refusal) {
            self.back_off().await;
        }
        while self.runtime.collect_garbage(&mut self.rng).await != Some(false) {}
    }

    /// Another connection of the same application.
    fn twin(&mut self) -> Client {
        let (orders, history) = (self.orders.clone(), self.history.clone());
        Client::new(self.rng.fork(), self.habits, self.own_key, self.runtime.clone(), orders, history)
    }
}
