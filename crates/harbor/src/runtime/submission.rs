//! A transaction as the runtime gets it, with the types of its body and result erased.

use super::cancel::Cancel;
use super::capacity::Permit;
use crate::body::Tx;
use crate::body::alert::Alert;
use crate::encoding::keys::Names;
use crate::error::Result;
use harbor_core::Time;
use harbor_core::client::{ProcedureCall, Reads, Trace, TxnId, Wants};
use std::any::{Any, TypeId};
use std::sync::{Arc, OnceLock};

/// What a body returned, with its type erased.
pub(crate) type Returned = Box<dyn Any + Send>;
pub(crate) type Outcome = Result<Returned>;
pub(crate) type Body = Arc<dyn Fn(&mut Tx) -> Outcome + Send + Sync>;

pub(crate) struct Submission {
    pub declared: Wants,
    pub reads: Reads,
    pub names: Names,
    /// Lets the hub run it. The body must then return a [`Value`](harbor_core::Value).
    pub call: Option<ProcedureCall>,
    /// If this is raised, the call is not sent: a hub would not look for a restore's marker.
    pub restore_alert: Option<Alert>,
    /// When its caller handed it over. It may then have waited for a tick.
    pub since: Time,
    pub deadline: Option<Time>,
    /// Where to put its id if it comes to a full node, and so may be withdrawn.
    pub id: Option<Arc<OnceLock<TxnId>>>,
    pub permit: Option<Permit>,
    pub cancels: [Option<Cancel>; 2],
    /// The first of those ends it whether it waits or not, unless it has committed.
    pub is_withdrawable: bool,
    pub ignores_memory_limit: bool,
    /// Full disks refuse it, though it ignores that limit.
    pub brings_data: bool,
    /// Its runs start only while few enough of their kind have threads.
    pub is_rationed: bool,
    /// Other jobs may use the thread of a run that is paused.
    pub shares_thread: bool,
    /// Bodies of one type are taken to be [alike](super::slow_bodies).
    pub body_type: TypeId,
    pub body: Body,
    pub done: Box<dyn FnOnce(Outcome, Trace) + Send>,
}

impl Submission {
    /// It declares nothing, and nobody waits for it.
    pub(crate) fn bare(now: Time, body: Body) -> Submission {
        let (declared, names, call, deadline, id, permit, cancels) = Default::default();
        Submission {
            reads: Reads::Locked,
            declared,
            names,
            call,
            restore_alert: None,
            since: now,
            deadline,
            id,
            permit,
            cancels,
            is_withdrawable: false,
            ignores_memory_limit: false,
            brings_data: false,
            is_rationed: false,
            shares_thread: false,
            body_type: TypeId::of::<()>(),
            body,
            done: Box::new(|_, _| {}),
        }
    }

    /// The same once more, on this node, and for nobody as yet.
    pub(crate) fn repeat(&self) -> Submission {
        Submission {
            declared: self.declared.clone(),
            cancels: self.cancels.clone(),
            reads: self.reads,
            deadline: self.deadline,
            is_withdrawable: self.is_withdrawable,
            ignores_memory_limit: self.ignores_memory_limit,
            brings_data: self.brings_data,
            is_rationed: self.is_rationed,
            shares_thread: self.shares_thread,
            body_type: self.body_type,
            ..Submission::bare(self.since, self.body.clone())
        }
    }
}
