//! Building a stream anew from a root and parts that may be missing, or of different ages.
//!
//! Every write reaches the root, and the root holds the top's checksum. So what is kept is a part of one state, the root's.
//! A part that is newer shows that later writes are lost. They may have removed any entry, so then all are set aside.

use super::groups::{Consumer, Group, decode};
use super::keys::{self, CONSUMER, ENTRY, GROUP, PENDING};
use super::{Delivery, NewId, RawStream, StreamHead, StreamId, records};
use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::error::Result;
use crate::tree::node::Node;
use crate::tree::parts::{Parts, TOP, malformed};
use crate::tree::path::Shape;
use crate::tree::range::Found;
use crate::tree::root::{Root, id_of, stream_in};
use harbor_core::salvage::Moment;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};

/// What a stream had counted, as far as that is known.
#[derive(Clone)]
pub(in crate::tree) struct OldStream(StreamHead);

impl OldStream {
    /// With the records to keep, the entries to set aside, and whether it is damaged. `since` is the root's moment, if the
    /// log has a gap. Otherwise all are of one state, whatever their moments.
    pub fn sort_out(
        root: &Bytes,
        parts: &BTreeMap<u64, (Moment, Node)>,
        since: Option<Moment>,
    ) -> (OldStream, Found, Found, bool) {
        let parsed = records::parse(&stream_in(root));
        let mut has_holes = parsed.is_err();
        let (mut head, recent) = parsed.unwrap_or_default();
        let (older, mut kept, mut proved) = (head.older, Vec::new(), BTreeSet::new());
        // Each with the number of records before it.
        let mut due = Vec::from_iter(id_of(Kind::Stream, root).map(|_| (TOP, Some(older.checksum), 0)));
        // The entries that count are the last. Format 31 may have miscounted what comes before them.
        let first_live = parts.get(&TOP).map_or(0, |(_, top)| top.count().saturating_sub(older.entries));
        while let Some((number, checksum, mut before)) = due.pop() {
            let fits = |node: &&Node| checksum == Some(Shape::Ranked.checksum(node)) && proved.insert(number);
            match parts.get(&number).map(|(_, node)| node).filter(fits) {
                None => has_holes = true,
                Some(leaf) if leaf.is_leaf() => {
                    let records = (before..).zip(leaf.shared(0..leaf.len()));
                    let counted =
                        records.filter(|(rank, (key, _))| *rank >= first_live || key.first() != Some(&ENTRY));
                    kept.extend(counted.map(|(_, record)| record));
                }
                Some(inner) => {
                    for (child, checksum) in inner.links() {
                        due.push((child.number, checksum, before));
                        before += child.count;
                    }
                }
            }
        }
        kept.extend(recent.shared(0..recent.len()));
        let is_later = |number, moment| since.is_some_and(|since| moment > since) && !proved.contains(number);
        // A later write that emptied the tree has left no part to show it.
        let lacks_top = has_holes && since.is_some() && !parts.contains_key(&TOP);
        let is_outlived = lacks_top || parts.iter().any(|(number, &(moment, _))| is_later(number, moment));
        let is_damaged = has_holes || is_outlived;
        // What a whole tree lacks had been freed by then.
        let strays = parts.iter().filter(|(number, (moment, node))| {
            node.is_leaf() && (has_holes && !proved.contains(number) || is_later(number, *moment))
        });
        let mut aside = Vec::from_iter(strays.flat_map(|(_, (_, leaf))| leaf.shared(0..leaf.len())));
        let ids = aside.iter().filter_map(|(key, _)| keys::id_in(key));
        head.last_id = ids.fold(head.last_id, StreamId::max);
        if is_outlived {
            aside.extend(kept.extract_if(.., |(key, _)| key.first() >= Some(&PENDING)));
        }
        let ids = BTreeSet::from_iter(kept.iter().map(|(key, _)| &key[..]));
        let aside = aside.iter().filter(|(key, _)| key.first() == Some(&ENTRY) && !ids.contains(&key[..]));
        let aside =
            BTreeMap::from_iter(aside.map(|record| (&record.0[..], record.clone()))).into_values().collect();
        (OldStream(head), kept, aside, is_damaged)
    }

    /// The entries among these records.
    pub fn entries_of(records: Found) -> Found {
        records.into_iter().filter(|(key, _)| key.first() == Some(&ENTRY)).collect()
    }

    /// Groups count their consumers and pending entries anew. What is left of a group whose own record is lost goes.
    pub fn rebuild(
        &self,
        new: &mut dyn Parts,
        key: &[u8],
        records: &[(Bytes, Bytes)],
    ) -> Result<Option<Bytes>> {
        let records = BTreeMap::from_iter(records.iter().map(|(key, value)| (&key[..], value)));
        let under = |prefix: Vec<u8>| {
            let keys = keys::under(prefix);
            let found = records.range::<[u8], _>((Included(&keys.start[..]), Excluded(&keys.end[..])));
            Vec::from_iter(found.map(|(key, value)| (&key[keys.start.len()..], *value)))
        };
        let mut stream = RawStream::open(new, Root::open(key, Kind::Stream, None, None)?)?;
        stream.create();
        for entries in under(vec![ENTRY]).chunks(1024) {
            let entries = Vec::from_iter(
                entries.iter().map(|&(id, item)| (NewId::Exactly(StreamId::ending(id)), item)),
            );
            stream.add(&entries)?.ok_or_else(malformed)?;
            stream.0.finish(new, key)?;
        }
        for (name, stored) in under(vec![GROUP]) {
            let consumers = under(keys::prefix(CONSUMER, &[name])).into_iter();
            let consumers = consumers.map(|(name, it)| Ok(Consumer { name: name.into(), ..decode(it)? }));
            let pending = under(keys::prefix(PENDING, &[name])).into_iter();
            let pending = pending.map(|(id, it)| Ok(Delivery { id: StreamId::ending(id), ..decode(it)? }));
            let group = Group { name: name.into(), ..decode(stored)? };
            stream.restore_group(
                new,
                group,
                consumers.collect::<Result<_>>()?,
                pending.collect::<Result<_>>()?,
            )?;
            stream.0.finish(new, key)?;
        }
        stream.set_head(new, |head| {
            head.last_id = head.last_id.max(self.0.last_id);
            head.entries_added = head.entries_added.max(self.0.entries_added);
            head.greatest_deleted = self.0.greatest_deleted;
        })?;
        stream.0.finish(new, key)?;
        Ok(stream.0.root().bytes())
    }
}
