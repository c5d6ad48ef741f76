//! Reading while a command waits. A client's close arrives only behind all that it has sent.
//!
//! If there is no room for that, the client is held back, and the connection is *behind*: a client that has closed
//! would look just the same. So it must catch up before its pop may take an item.
//!
//! Under TLS a close is bytes too, as many as the client likes. Only decrypting them tells it from a request.

use super::{CHUNK, Socket, TICK};
use crate::host::Ahead;
use crate::limits;
use crate::server::room::Side;
use harbor::tls::has_left;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::time::{Instant, timeout, timeout_at};

/// If less than `QUIET_BYTES` arrive in this time, nothing is left of what was held back.
const QUIET_TIME: Duration = Duration::from_secs(1);
const QUIET_BYTES: usize = 16 << 10;

impl Socket<'_> {
    pub(super) fn ahead_bytes(&self) -> usize {
        self.ahead.len() * CHUNK
    }

    pub(super) async fn listen(&mut self, held: usize, is_behind: &AtomicBool) -> io::Result<Ahead> {
        self.room.keep_pass(false);
        loop {
            self.send_some();
            let bytes = held + self.given + self.ahead_bytes();
            let may_read = self.room.hold(Side::Input, bytes) && self.ahead_bytes() < limits::AHEAD_BYTES;
            if self.room.is_in_the_way() {
                return Ok(Ahead::Full);
            }
            let is_open = if self.may_have_input && may_read {
                self.read_piece().await?
            } else if may_read && !self.room.has_pass() {
                !self.wait(self.interest()).await?
            } else {
                is_behind.fetch_or(!may_read && self.arrived()? > 0, SeqCst);
                !timeout(TICK, self.wait(self.interest())).await.unwrap_or(Ok(false))?
            };
            if !is_open {
                return Ok(Ahead::HungUp);
            }
        }
    }

    /// Returns whether the client was still there after this began: it has sent more than could have been on its way,
    /// or all has arrived, and no close.
    pub(super) async fn read_to_the_present(&mut self, held: usize) -> io::Result<bool> {
        let enough = self.ahead_bytes() + self.arrived()? + limits::IN_FLIGHT_BYTES;
        let (mut quiet_from, mut traffic_then) = (Instant::now(), self.traffic);
        while self.ahead_bytes() <= enough {
            self.send_some();
            if self.ahead_bytes() > limits::MOST_AHEAD_BYTES {
                return Ok(false);
            }
            let is_open = if self.may_have_input {
                let bytes = held + self.given + self.ahead_bytes();
                if !self.room.may_hold(Side::Input, bytes) {
                    self.wait_for_room(Side::Input, |_| bytes).await?;
                    quiet_from = Instant::now();
                }
                self.read_piece().await?
            } else {
                match timeout_at(quiet_from + QUIET_TIME, self.wait(self.interest())).await {
                    Ok(is_closed) => !is_closed?,
                    Err(_) if self.arrived()? > 0 => self.read_piece().await?,
                    Err(_) if self.traffic - traffic_then < QUIET_BYTES => break,
                    Err(_) => {
                        (quiet_from, traffic_then) = (Instant::now(), self.traffic);
                        true
                    }
                }
            };
            if !is_open {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Decrypts the bytes that have `arrived`, and those that this lets in: else a close would wait behind them, for one
    /// look at each socket's worth. Returns how many it has no room for, which is none once the client has closed.
    pub(super) fn decrypt_ahead(&mut self, arrived: usize) -> usize {
        let (mut end, enough) = (self.traffic + arrived, self.traffic + limits::DECRYPTED_AHEAD_BYTES);
        while self.traffic < end {
            let has_room = self.room.may_hold(Side::Input, self.room_for(self.given))
                && self.ahead_bytes() < limits::DECRYPTED_AHEAD_BYTES;
            // One that has closed can send no more, so this only moves what the kernel held for it.
            if !has_room && !has_left(self.stream) {
                self.backlog.note_left(end - self.traffic);
                return end - self.traffic;
            }
            match self.keep_one_read() {
                Ok(true) if self.may_have_input => {}
                Ok(_) => break,
                Err(error) => {
                    (self.failure, self.may_have_input) = (Some(error), true);
                    break;
                }
            }
            if (end..enough).contains(&self.traffic) {
                end = self.traffic + self.arrived().unwrap_or(0);
            }
        }
        0
    }

    async fn read_piece(&mut self) -> io::Result<bool> {
        tokio::task::coop::consume_budget().await;
        self.keep_one_read()
    }

    /// False if the client has finished.
    fn keep_one_read(&mut self) -> io::Result<bool> {
        let mut read = Vec::new();
        let is_open = self.read_wire(&mut read)?;
        let mut rest = &read[..];
        while !rest.is_empty() {
            if self.ahead.back().is_none_or(|piece| piece.len() == CHUNK) {
                self.ahead.push_back(Vec::with_capacity(CHUNK));
            }
            let piece = self.ahead.back_mut().expect("one has been pushed");
            piece.extend(rest.split_off(..rest.len().min(CHUNK - piece.len())).expect("it is so long"));
        }
        Ok(is_open)
    }
}
