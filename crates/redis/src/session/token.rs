//! `ONCE`: a token makes a job idempotent. Its reply is kept as a receipt, in the same transaction as its writes.
//!
//! A receipt that is too large for one object is split over two. The sweeper frees either only
//! when the token has had its time.

use crate::error::Outcome;
use crate::keyspace::{Keyspace, check_size};
use crate::resp::Reply;
use harbor::internal::{REDIS_RECEIPTS, Stamper, WITHHELD};

const MOST_NAME_BYTES: usize = 256;
/// Begins a receipt that is split, as no reply does. So many bytes of the reply follow, and the second object has the rest.
const SPLIT: u8 = u8::MAX;
const FIRST_BYTES: usize = 512 << 10;

#[derive(Clone)]
pub struct Token {
    pub key: Vec<u8>,
    stamper: Stamper,
}

impl Token {
    pub fn new(name: &[u8], stamper: Stamper) -> Outcome<Token> {
        let key = (name.len() <= MOST_NAME_BYTES).then(|| [REDIS_RECEIPTS, name].concat());
        Ok(Token { key: key.ok_or("ERR a token may have at most 256 bytes")?, stamper })
    }

    /// The reply that it has been used for, if any.
    pub fn reply(&self, keyspace: &mut Keyspace) -> Outcome<Option<Reply>> {
        let receipt = self.load(keyspace)?;
        if receipt.as_ref().is_some_and(|receipt| receipt.starts_with(WITHHELD)) {
            return Err(
                "ERR this token comes from a restore that was not finished, so its writes may be missing"
                    .into(),
            );
        }
        let reply = receipt.map(|receipt| postcard::from_bytes(&receipt)).transpose();
        Ok(reply.map_err(|_| "ERR this token was used, but its receipt is unreadable")?)
    }

    fn load(&self, keyspace: &mut Keyspace) -> Outcome<Option<Vec<u8>>> {
        let Some(receipt) = keyspace.get(&self.key)? else { return Ok(None) };
        let Some(first) = receipt.data.strip_prefix(&[SPLIT]).and_then(|rest| rest.get(..FIRST_BYTES)) else {
            return Ok(Some(receipt.data.to_vec()));
        };
        keyspace.excuse_key();
        Ok(keyspace.get(&self.second_key())?.map(|second| [first, &second.data].concat()))
    }

    pub fn store(&self, keyspace: &mut Keyspace, reply: &Reply) -> Outcome<()> {
        let mut receipt = postcard::to_stdvec(reply).expect("any reply can be serialized");
        let stamp = keyspace.stamp(self.stamper);
        if check_size(self.key.len() + receipt.len()).is_err() {
            keyspace.excuse_key();
            keyspace.put_stamped(&self.second_key(), receipt.split_off(FIRST_BYTES), stamp)?;
            receipt.insert(0, SPLIT);
        }
        keyspace.put_stamped(&self.key, receipt, stamp)
    }

    /// It is longer than the first key of any token.
    fn second_key(&self) -> Vec<u8> {
        [&self.key[..], &[0; MOST_NAME_BYTES + 1]].concat()
    }
}
