//! Which nodes a census must hear from. A node lists itself once, however many connections come and go meanwhile.

use crate::keyspace::reserved_key;
use futures_timer::Delay;
use harbor::{Harbor, NodeId, Object, Tx};
use std::collections::BTreeSet;
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub enum Roll {
    /// Those that relay messages.
    Relays,
    /// Those that have a connection with a name.
    Named,
}

type Ids = BTreeSet<u16>;

impl Roll {
    pub async fn read(self, harbor: &Harbor) -> harbor::Result<BTreeSet<NodeId>> {
        let [listed, _] = self.keys();
        let ids = harbor.transaction().reads([&listed]).run_async(move |tx| tx.get(&listed)).await?;
        Ok(ids.into_iter().flatten().map(NodeId).collect())
    }

    pub async fn strike_off(self, harbor: &Harbor, nodes: BTreeSet<NodeId>) -> harbor::Result<()> {
        self.change(harbor, move |listed, struck| {
            struck.extend(listed.extract_if(.., |&id| nodes.contains(&NodeId(id))))
        })
        .await
    }

    /// Keeps this node listed, and calls `tell` after each try. It ends if it finds that a census has left the node out.
    pub async fn stay_on(self, harbor: &Harbor, tell: impl Fn()) {
        let (me, mut has_been_listed) = (harbor.id().0, false);
        loop {
            let enter = move |listed: &mut Ids, struck: &mut Ids| {
                listed.insert(me);
                struck.remove(&me)
            };
            let was_struck = self.change(harbor, enter).await.ok();
            if was_struck == Some(true) && has_been_listed {
                return;
            }
            has_been_listed |= was_struck.is_some();
            tell();
            // A restore takes it off too.
            let mut lists = harbor.follow(&self.keys()[0]);
            while was_struck.is_some()
                && matches!(lists.next_async().await, Some(Ok(Some(it))) if it.contains(&me))
            {}
            Delay::new(RETRY_PAUSE).await;
        }
    }

    /// If that fails, it is only asked in vain.
    pub async fn leave(self, harbor: &Harbor) {
        let me = harbor.id().0;
        _ = self.change(harbor, move |listed, _| listed.remove(&me)).await;
    }

    /// Those that are listed, and those that have been struck off and have yet to learn it.
    fn keys(self) -> [Object<Ids>; 2] {
        let names = match self {
            Roll::Relays => ["relays", "relays:struck"],
            Roll::Named => ["named", "named:struck"],
        };
        names.map(|name| Object::new(reserved_key("census", name.as_bytes())))
    }

    async fn change<T: Send + 'static>(
        self,
        harbor: &Harbor,
        change: impl Fn(&mut Ids, &mut Ids) -> T + Send + Sync + 'static,
    ) -> harbor::Result<T> {
        let body = move |tx: &mut Tx| {
            let old = self.keys().map(|key| tx.get_for_update(&key).unwrap_or_default().unwrap_or_default());
            let [mut listed, mut struck] = old.clone();
            let result = change(&mut listed, &mut struck);
            // So a full cluster takes it too.
            tx.handle().note_removal();
            for ((key, new), old) in self.keys().iter().zip([listed, struck]).zip(old) {
                if new != old {
                    if new.is_empty() { tx.delete(key).map(drop) } else { tx.set(key, &new) }?
                }
            }
            Ok(result)
        };
        harbor.transaction().writes(self.keys()).run_async(body).await
    }
}
