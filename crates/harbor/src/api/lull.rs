//! A snapshot in which a body meets no expired key, for one that has lost runs to them while it discovered many.
//!
//! Each expired key takes a run out of its snapshot, and by its return a key that it had found alive may have expired.
//! On a busy cache it would never get through. So the expired keys are [deleted as for a listing](super::survey), and the
//! run takes its snapshot before anything else is written. It then reads on at the time of that sweep, and holds nobody up.

use super::handle::Harbor;
use super::hush::Hush;
use super::local_node::LocalNode;
use crate::body::Tx;
use crate::error::Result;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::Duration;

/// If writers get in so often, the run goes on as any other.
const TRIES: usize = 8;
/// The run waits between snapshots, where it holds nothing and is not charged.
const PAUSE: Duration = Duration::from_millis(2);

enum Word {
    TakeSnapshot,
    /// That snapshot has no write later than this time. `None` if a writer got in.
    ItsTime(Option<i64>),
}

impl Harbor {
    /// For a run that has read nothing. No body may wait for its node, so another thread sweeps.
    pub(super) fn begin_in_lull(node: Arc<LocalNode>, tx: &mut Tx) -> Result<()> {
        let harbor = Harbor::unowned(node);
        let ((tell, told), (answer, answered)) = (channel(), channel());
        let thread = std::thread::Builder::new().name("harbor-lull".into());
        _ = thread.spawn(move || make_lull(&harbor, &tell, &answered));
        let mut has_snapshot = false;
        loop {
            match told.try_recv() {
                Ok(Word::TakeSnapshot) => {
                    tx.take_snapshot(Duration::ZERO)?;
                    has_snapshot = answer.send(()).is_ok();
                }
                Ok(Word::ItsTime(None)) => has_snapshot = false,
                Ok(Word::ItsTime(Some(time))) => {
                    tx.date_snapshot(time);
                    return Ok(());
                }
                Err(TryRecvError::Empty) if has_snapshot => tx.check().map(|()| std::thread::sleep(PAUSE))?,
                Err(TryRecvError::Empty) => tx.take_snapshot(PAUSE)?,
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
        }
    }
}

fn make_lull(harbor: &Harbor, tell: &Sender<Word>, answered: &Receiver<()>) -> Option<()> {
    let mut hush = Hush::new(harbor);
    for _ in 0..TRIES {
        let take_snapshot = || tell.send(Word::TakeSnapshot).is_ok() && answered.recv().is_ok();
        let time = harbor.in_lull(&mut hush, take_snapshot).ok()?;
        tell.send(Word::ItsTime(time)).ok().filter(|()| time.is_none())?;
        hush.keep_up();
    }
    None
}
