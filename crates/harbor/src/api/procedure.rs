//! Procedures: bodies that every node knows by name, so that a call can move to where its objects pass anyway.

use super::handle::Harbor;
use super::local_node::LocalNode;
use super::pending::Pending;
use super::receipts::ReceiptList;
use super::token::Idempotent;
use super::transaction::Transaction;
use crate::body::stack::with_room;
use crate::body::{Tx, nesting};
use crate::encoding::envelope::Kind;
use crate::encoding::keys::Key;
use crate::encoding::typed::{self, Storable};
use crate::error::{Error, Result};
use crate::runtime::Registered;
use harbor_core::Value;
use harbor_core::client::{ProcedureCall, ProcedureId, Trace};
use serde::{Deserialize, Serialize};
use std::any::TypeId;
use std::marker::PhantomData;
use std::sync::Arc;

/// The name of a body that takes an `A` and returns an `R`, and that Harbor may run on another node than the caller's.
///
/// A closure's objects travel to its node. For an object that is written thousands of times a second, from all over the
/// cluster, those visits are the limit. So when others are waiting for the objects of a *call*, the caller's hub runs it,
/// and they skip the visit. Every promise holds as for a closure, and a call takes effect exactly once.
///
/// ```
/// use harbor::{Object, Procedure};
///
/// const BOOK: Procedure<(String, u32), u32> = Procedure::new("book");
///
/// # let dir = tempfile::tempdir().unwrap();
/// # let harbor = harbor::Harbor::open(dir.path())?;
/// // On every node:
/// harbor.register(BOOK, |tx, (berth, hours)| {
///     let berth = Object::<u32>::new(berth);
///     let free_from = tx.get(&berth)?.unwrap_or(0);
///     tx.set(&berth, &(free_from + hours))?;
///     Ok(free_from)
/// })?;
///
/// let book = |hours| harbor.transaction().writes(["berth/7"]).call(BOOK, &("berth/7".into(), hours));
/// assert_eq!((book(6)?, book(2)?), (0, 6));
/// # Ok::<(), harbor::Error>(())
/// ```
///
/// # What moves
/// A hub runs only what is quick and plain. Otherwise the caller's own node runs the call as it would a closure, at the
/// cost of one retry if the hub had tried. That is so if the body
/// - uses a key that was not declared, or waits in [`Tx::confirm`] or [`Tx::block_on`];
/// - returns an error, or panics. To refuse often and cheaply, put a `Result` in `R`;
/// - has over [`MAX_MOVED_BYTES`](crate::MAX_MOVED_BYTES) of arguments or result, or writes over 4 KiB;
/// - is slow: beyond 50 µs each, procedures get an eighth of a hub's time, and a run may last 25 to 50 ms;
/// - is not registered at the hub, or has other fields in its arguments there, as during an upgrade;
/// - has a [timeout](Transaction::timeout);
/// - comes while the cluster could not lose two more nodes, as one of four or fewer never can.
///
/// # What to mind
/// - One name must mean one thing on all nodes. Use a new name for new behaviour. Arguments and results are encoded as an
///   [`Object`](crate::Object)'s value is, so their types may change in the ways that need nothing declared.
///   While two programs run, a field that one adds to the result needs a new name too, or [`OtherFields`](crate::OtherFields) in
///   the older: a caller that would drop it gets [`Error::UnreadableResult`].
/// - The body sees the clock, and whatever it captured, of the node that runs it.
/// - It runs in the hub's process. A panic or an endless loop does no harm there, but whatever ends a process, such as
///   overflowing the stack, ends that one, and then the caller's. A majority outlasts both. No call is offered to a second
///   hub.
/// - A node that cannot reach its hub cannot know whether a call has run. It then learns of a missed
///   [deadline](Transaction::deadline) only when it is back in touch, and if it is cut off for good, says
///   [`Unknown`](crate::Failure::Unknown).
pub struct Procedure<A, R> {
    name: &'static str,
    types: PhantomData<fn(A) -> R>,
}

/// Arguments, as they travel.
#[derive(Serialize, Deserialize)]
struct Arguments<'a> {
    /// The digest of the call's idempotency token.
    token: Option<[u8; 32]>,
    kind: Kind,
    bytes: &'a [u8],
    /// How many keys their maps have at the caller. A hub that finds more has taken a field for a key.
    unnamed: usize,
}

impl Arguments<'_> {
    /// Fails unless `A` reads them just as the caller's type does. A hub of another version so sends the call home.
    fn read<A: Portable>(&self) -> std::result::Result<A, String> {
        let (args, fit) = typed::decode_with_fit(self.kind, self.bytes)?;
        let is_alike = fit == typed::Fit::Exact && typed::map_keys(&args)?.count == self.unnamed;
        if is_alike { Ok(args) } else { Err("they are of another type".into()) }
    }
}

/// What can be a procedure's arguments, or its result.
pub trait Portable: Storable + Send + 'static {}

impl<T: Storable + Send + 'static> Portable for T {}

impl<A, R> Procedure<A, R> {
    /// Making one registers nothing.
    pub const fn new(name: &'static str) -> Procedure<A, R> {
        Procedure { name, types: PhantomData }
    }

    fn id(self, node: &LocalNode) -> ProcedureId {
        ProcedureId(node.runtime.hasher.id(Key::plain(self.name)).0)
    }

    fn error(self, problem: impl Into<String>) -> Error {
        Error::Procedure { name: self.name, problem: problem.into() }
    }
}

impl<A: Portable, R: Portable> Procedure<A, R> {
    fn run(
        self,
        tx: &mut Tx,
        args: &Arguments,
        body: impl Fn(&mut Tx, A) -> Result<R>,
    ) -> Result<(Kind, Vec<u8>)> {
        let args =
            args.read().map_err(|problem| self.error(format!("its arguments do not fit: {problem}")))?;
        typed::encode(&body(tx, args)?)
            .map_err(|problem| self.error(format!("its result cannot be sent: {problem}")))
    }

    fn read_result(self, result: Result<Value>) -> Result<R> {
        let result = result?;
        let decoded = postcard::from_bytes(&result).map_err(|error| error.to_string());
        decoded
            .and_then(|(kind, bytes)| with_room(|| typed::decode(kind, bytes)))
            .map_err(|problem| Error::UnreadableResult { name: self.name, problem })
    }
}

impl Harbor {
    /// Lets this node call the procedure, and run it for others. `body` is a [body](crate#bodies) like any other.
    pub fn register<A: Portable, R: Portable>(
        &self,
        procedure: Procedure<A, R>,
        body: impl Fn(&mut Tx, A) -> Result<R> + Send + Sync + 'static,
    ) -> Result<()> {
        let stamper = self.node().stamper;
        let code = move |tx: &mut Tx, args: &[u8]| {
            tx.body_type = std::any::Any::type_id(&body);
            let args: Arguments =
                postcard::from_bytes(args).map_err(|error| procedure.error(error.to_string()))?;
            let run = |tx: &mut Tx| procedure.run(tx, &args, &body);
            let (kind, bytes) = match args.token {
                Some(digest) => ReceiptList::of(&digest).once(tx, digest, stamper, run)?,
                None => run(tx)?,
            };
            Ok(pack(&(kind, &bytes[..])))
        };
        // Only a transaction of its own tells a node that the cluster is not half restored.
        let (check, node) = (self.node().restore_check.clone(), Arc::downgrade(self.node()));
        let may_host = move || {
            let has_passed = check.has_passed();
            if !has_passed && let Some(node) = node.upgrade() {
                Transaction::new(&node).submit(|_| Ok(()), |_, _| {});
            }
            has_passed
        };
        self.node().check_process()?;
        may_host();
        let registered = Registered::new(TypeId::of::<(A, R)>(), Box::new(code), may_host);
        let is_new = self.runtime().procedures.register(procedure.id(self.node()), registered)?;
        if is_new { Ok(()) } else { Err(procedure.error("it is registered already")) }
    }
}

impl Transaction<'_> {
    /// Like [`Transaction::run`], with a [`Procedure`] for the body. Declare its keys, or it cannot move.
    pub fn call<A: Portable, R: Portable>(self, procedure: Procedure<A, R>, args: &A) -> Result<R> {
        nesting::may_block()?;
        self.call_async(procedure, args).wait()
    }

    /// See [`Transaction::call`] and [`Transaction::run_async`].
    pub fn call_async<A: Portable, R: Portable>(self, procedure: Procedure<A, R>, args: &A) -> Pending<R> {
        self.call_async_with(procedure, args, None)
    }

    /// See [`Transaction::call`] and [`Transaction::submit`]. If the call cannot be made, `done` is told here and now.
    pub fn submit_call<A: Portable, R: Portable>(
        self,
        procedure: Procedure<A, R>,
        args: &A,
        done: impl FnOnce(Result<R>, Trace) + Send + 'static,
    ) {
        self.submit_call_with(procedure, args, None, done);
    }

    fn call_async_with<A: Portable, R: Portable>(
        mut self,
        procedure: Procedure<A, R>,
        args: &A,
        token: Option<[u8; 32]>,
    ) -> Pending<R> {
        match self.prepare_call(procedure, args, token) {
            Ok(body) => self.run_async_then(body, move |result| procedure.read_result(result)),
            Err(error) => Pending::failed(error),
        }
    }

    fn submit_call_with<A: Portable, R: Portable>(
        mut self,
        procedure: Procedure<A, R>,
        args: &A,
        token: Option<[u8; 32]>,
        done: impl FnOnce(Result<R>, Trace) + Send + 'static,
    ) {
        match self.prepare_call(procedure, args, token) {
            Ok(body) => self.submit(body, move |result, trace| done(procedure.read_result(result), trace)),
            Err(error) => done(Err(error), Trace::default()),
        }
    }

    /// Notes what a hub would need, and returns the body for this node.
    fn prepare_call<A: Portable, R: Portable>(
        &mut self,
        procedure: Procedure<A, R>,
        args: &A,
        token: Option<[u8; 32]>,
    ) -> Result<impl Fn(&mut Tx) -> Result<Value> + Send + Sync + use<A, R>> {
        self.node.check_process()?;
        let id = procedure.id(self.node);
        let registered = self.node.runtime.procedures.find(id)?;
        let registered = registered.ok_or_else(|| procedure.error("it is not registered on this node"))?;
        if registered.types != TypeId::of::<(A, R)>() {
            return Err(procedure.error("it was registered with other types of arguments or result"));
        }
        let unfit = |problem| procedure.error(format!("its arguments cannot be sent: {problem}"));
        let (kind, bytes) = with_room(|| typed::encode(args)).map_err(unfit)?;
        let unnamed = typed::map_keys(args).map_err(unfit)?.count;
        let args = pack(&Arguments { token, kind, bytes: &bytes, unnamed });
        self.call = Some(ProcedureCall { procedure: id, args: args.clone() });
        Ok(move |tx: &mut Tx| (registered.code)(tx, &args))
    }
}

impl Idempotent<'_> {
    /// See [`Transaction::call`].
    pub fn call<A: Portable, R: Portable>(self, procedure: Procedure<A, R>, args: &A) -> Result<R> {
        nesting::may_block()?;
        self.call_async(procedure, args).wait()
    }

    /// See [`Transaction::call_async`].
    pub fn call_async<A: Portable, R: Portable>(self, procedure: Procedure<A, R>, args: &A) -> Pending<R> {
        self.transaction.call_async_with(procedure, args, Some(self.digest))
    }

    /// See [`Transaction::submit_call`].
    pub fn submit_call<A: Portable, R: Portable>(
        self,
        procedure: Procedure<A, R>,
        args: &A,
        done: impl FnOnce(Result<R>, Trace) + Send + 'static,
    ) {
        self.transaction.submit_call_with(procedure, args, Some(self.digest), done);
    }
}

fn pack(value: &impl Serialize) -> Value {
    postcard::to_stdvec(value).expect("bytes always serialize")[..].into()
}

impl<A, R> Clone for Procedure<A, R> {
    fn clone(&self) -> Procedure<A, R> {
        *self
    }
}

impl<A, R> Copy for Procedure<A, R> {}

impl<A, R> std::fmt::Debug for Procedure<A, R> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Procedure({:?})", self.name)
    }
}
