//! Opening a guest's lines, off the event loop.

use super::inbox::{Inbox, Input};
use crate::lines::{Dialer, Opened};
use crate::os::{BlockingPool, Mutex};
use harbor_core::NodeId;
use harbor_core::line::{Frame, LineId};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub(crate) struct Dialling {
    dialer: Arc<Mutex<Dialer>>,
    thread: BlockingPool,
    /// The line that told it of its cluster, until it has asked for one.
    first: Option<Opened>,
    /// The last that it asked for. It waits for the outcome before it asks again.
    pub line: LineId,
    /// Why the last could not be opened.
    pub trouble: Option<String>,
    /// The last that have come over a line. The dialer may be busy, so they wait for its next try.
    addresses: Vec<(NodeId, String)>,
    may_write: Arc<AtomicBool>,
    /// At the last look.
    could_write: bool,
}

impl Dialling {
    pub fn new(dialer: Dialer, first: Opened) -> Box<Dialling> {
        let (may_write, could_write) = (dialer.may_write.clone(), dialer.may_write.load(Relaxed));
        let (dialer, thread) = (Arc::new(Mutex::new(dialer)), BlockingPool::new("harbor-dial", 1));
        Box::new(Dialling {
            dialer,
            thread,
            first: Some(first),
            line: LineId(0),
            trouble: None,
            addresses: Vec::new(),
            may_write,
            could_write,
        })
    }

    /// Since the last call.
    pub(super) fn has_become_read_only(&mut self) -> bool {
        std::mem::replace(&mut self.could_write, self.may_write.load(Relaxed)) && !self.could_write
    }

    /// Returns false for a frame that is the protocol's.
    pub(super) fn takes_addresses(&mut self, frame: &Frame) -> bool {
        frame.as_addresses().map(|addresses| self.addresses = addresses.into()).is_some()
    }

    /// The outcome comes through the inbox.
    pub(super) fn dial(&mut self, line: LineId, member: Option<NodeId>, inbox: Arc<Inbox>) {
        self.line = line;
        let post = move |opened| inbox.post(Input::Line(Box::new(opened)));
        if let Some(first) = self.first.take() {
            return post(Ok(first));
        }
        let (dialer, addresses) = (self.dialer.clone(), std::mem::take(&mut self.addresses));
        self.thread.run(move || {
            let mut dialer = dialer.lock();
            dialer.hear_of(addresses);
            post(dialer.dial(member).map(|(opened, _)| opened))
        });
    }
}
