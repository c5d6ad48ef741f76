//! A home's part: it fills a page from its table, once the page's epoch is durable.

use crate::context::Context;
use crate::log::objects::range_of;
use crate::log::replica::{Replica, Replicas};
use crate::table::PageSize;
use crate::types::ObjectId;
use crate::types::messages::{Read, Scanning, Sought};
use crate::types::scan::{Page, Summary};
use crate::types::view::View;

const PAGE_BYTES: usize = 1 << 20;

/// Reads that wait for their epoch. Each hub limits how many it sends.
#[derive(Default)]
pub(super) struct PageReads(Vec<Read>);

impl PageReads {
    pub fn enqueue(&mut self, read: Read) {
        self.0.push(read);
    }

    pub fn tick(&mut self, cx: &mut Context, view: &View, replicas: &Replicas) {
        for read in std::mem::take(&mut self.0) {
            match replicas.get(view.shard_of(read.from), view.shards.len()) {
                Some(replica) if replica.through >= read.after => fill(cx, view, replica, read),
                _ => self.0.push(read),
            }
        }
    }
}

/// A page with room left goes on to the next shard, so that few objects cost one epoch however many shards
/// there are.
fn fill(cx: &mut Context, view: &View, replica: &Replica, mut read: Read) {
    let end = *range_of(view.shard_of(read.from), view.shards.len()).end();
    let snapshot = read.snapshot_id.map(|snapshot_id| (read.hub, snapshot_id));
    let is_named = cx.settings.appraiser.is_named;
    let found = match read.sought {
        Sought::All => replica.page(read.from..=end, room(&read), snapshot, |object, value| {
            !object.is_internal() && (read.prefix.is_empty() || is_named(object, value, &read.prefix))
        }),
        Sought::Ended { from, before } => Some((replica.ended(from..before, room(&read)), None)),
        Sought::Summary { earlier, keeps_snapshot } => {
            snapshot.and_then(|id| replica.summary(id)).map(|own| {
                read.sought = Sought::Summary { earlier: earlier.and(own), keeps_snapshot };
                Default::default()
            })
        }
    };
    let Some((objects, next)) = found else {
        return cx.send_now(read.hub, Scanning::Found(Box::new(read), None));
    };
    read.found.extend(objects);
    let (next_shard, room) = (end.0.checked_add(1).map(ObjectId), room(&read));
    if let (None, Some(from), 1.., 1..) = (next, next_shard, room.objects, room.bytes) {
        return cx.send_now(view.home_of(from), Scanning::Read(Box::new(Read { from, ..read })));
    }
    let (summary, cursor) = match read.sought {
        Sought::Summary { earlier, keeps_snapshot } => (earlier, keeps_snapshot.then_some(0)),
        _ => (Summary::default(), next.or(next_shard).map(|next| next.0)),
    };
    let page = Page { objects: std::mem::take(&mut read.found), cursor, summary, feed: None };
    cx.send_now(read.hub, Scanning::Found(Box::new(read), Some(Box::new(page))));
}

fn room(read: &Read) -> PageSize {
    PageSize {
        objects: read.max_objects.saturating_sub(read.found.len()),
        bytes: PAGE_BYTES.saturating_sub(read.found.iter().map(|(_, value)| value.len()).sum()),
    }
}
