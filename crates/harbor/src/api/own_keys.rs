//! The keys that belong to the cluster itself, and what that leaves for guests to write.

use super::receipts::{holds_receipts, spoiled_list};
use super::restore_check::{LAST_ORDER, MARKER};
use crate::config::Secret;
use crate::encoding::database::Database;
use crate::encoding::keys::{self, Hasher, Key};
use crate::tree::PartId;
use harbor_core::line::WriteCheck;

/// Where the sweeper keeps its [tally](super::tally). What earlier formats have here is as good a start as any.
pub(super) const TALLY: Key = Key { name: b"sightings", hidden: true };
/// The id of the backup that restores have written from, in whole or in part. It is empty if there were several.
pub(crate) const RESTORED: Key = Key { name: b"restored backup", hidden: true };
/// The salt of the last attempt that a command has finished, by which it knows a repeat of that step.
pub(crate) const FINISHED: Key = Key { name: b"last finished restore", hidden: true };
/// The ids of the backups from whose states the cluster has gone on, with no restore of another since.
pub(crate) const TAKEN: Key = Key { name: b"backups taken", hidden: true };
/// Names keys that the unfinished restore has been given, and has yet to write.
pub(crate) const HELD_BACK: Key = Key { name: b"held back", hidden: true };
/// What the unfinished restore, or the last, is [of](crate::backup::subject).
pub(crate) const SUBJECT: Key = Key { name: b"subject of the restore", hidden: true };
/// The [sighting](super::sighting) that stands for all those by other clocks.
pub(crate) const FIRST_SIGHTING: Key = Key { name: b"first sighting", hidden: true };
/// The [time](crate::encoding::keys::FlushTime) of the last flush that was begun.
pub(super) const LAST_FLUSH: Key = Key { name: b"last flush", hidden: true };
/// No backup has these, and no guest may write them.
pub(crate) const OWN_KEYS: [Key; 10] =
    [MARKER, HELD_BACK, SUBJECT, RESTORED, FINISHED, TAKEN, LAST_ORDER, TALLY, FIRST_SIGHTING, LAST_FLUSH];

/// The keys of database 0, the parts of their collections, and the library's receipts.
fn is_for_guests(key: Key) -> bool {
    key.is_in(Database::SHARED) || key.hidden && (PartId::of(key).is_some() || holds_receipts(key))
}

pub(super) fn guest_writes(secret: &Secret) -> WriteCheck {
    let hasher = Hasher::new(secret);
    let own = OWN_KEYS.map(|key| hasher.id(key));
    WriteCheck::new(move |object, bucket| {
        !own.contains(&object)
            && hasher.is_sound(object, bucket)
            && keys::entries(bucket).flatten().all(|(key, ..)| is_for_guests(key))
            && spoiled_list(bucket).is_none()
    })
}

#[test]
fn no_own_key_passes_for_a_part_of_a_collection() {
    assert_eq!(OWN_KEYS.into_iter().find(|&key| PartId::of(key).is_some()), None);
}
