//! What a connection has queued between `MULTI` and `EXEC`.

use super::token::Token;
use crate::commands::Request;
use crate::error::Outcome;
use crate::keyspace::Database;
use crate::limits;
use crate::resp::{Reply, sent_bytes, weight};

#[derive(Default)]
pub(super) struct Block {
    pub requests: Vec<Request>,
    pub weight: usize,
    sent_bytes: usize,
    pub token: Option<Token>,
    /// What its last `SELECT` has chosen.
    pub database: Option<Database>,
    /// A command could not be queued, so none will run.
    pub aborted: bool,
}

impl Block {
    pub fn queue(&mut self, request: Request) -> Outcome {
        let sent_bytes = self.sent_bytes + sent_bytes(&request.args);
        if sent_bytes > limits::REQUEST_BYTES {
            return Err("ERR the transaction is over the limit of 32 MiB".into());
        }
        self.sent_bytes = sent_bytes;
        self.weight += size_of::<Request>() + weight(&request.args);
        self.database = request.selects().or(self.database);
        self.requests.push(request);
        Ok(Reply::Status("QUEUED".into()))
    }
}
