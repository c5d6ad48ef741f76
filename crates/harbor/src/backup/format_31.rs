//! What backups and archives of format 31 hold in another shape: their positions name no cold start.

use harbor_core::Value;
use harbor_core::feed::{FeedPosition31, NotedCommit};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Milestone31 {
    pub position: FeedPosition31,
    pub unix_millis: i64,
}

#[derive(Deserialize)]
pub(super) struct NotedCommit31 {
    position: FeedPosition31,
    date: i64,
    notes: Value,
}

#[derive(Deserialize)]
pub(super) struct ChangesHead31 {
    pub since: FeedPosition31,
    pub from: FeedPosition31,
    pub reached: Milestone31,
    pub id_keys: [[u8; 16]; 2],
    pub bytes: u64,
    pub checksum: u32,
    pub is_continued: bool,
}

impl From<NotedCommit31> for NotedCommit {
    fn from(NotedCommit31 { position, date, notes }: NotedCommit31) -> NotedCommit {
        NotedCommit { position: position.into(), date, notes }
    }
}
