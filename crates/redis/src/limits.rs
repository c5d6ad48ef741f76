//! Every limit that a client can meet. `docs/redis.md` publishes them.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// How long a connection may stay without a password, where one is needed.
pub const LOGIN_TIME: Duration = Duration::from_secs(10);
/// A connection that is silent for so long is probed, and closed if its machine does not answer for as long again.
pub const SILENCE: Duration = Duration::from_secs(300);
/// One request before login.
pub const LOGIN_BYTES: usize = 16 << 10;
/// What a connection may send and be sent before login, whatever the others do...
pub const OWN_STRANGER_BYTES: usize = 4 << 10;
/// ...and all such connections together beyond that.
pub const SHARED_STRANGER_BYTES: usize = 4 * MIB;
/// One inline command.
pub const LINE_BYTES: usize = 64 << 10;
/// One request, or all of a `MULTI` block. Far above what an object holds, so that a value that is too
/// large costs its sender an error and not the connection.
pub const REQUEST_BYTES: usize = 32 * MIB;
/// The replies to one command, block or script.
pub const REPLY_BYTES: usize = 64 * MIB;
/// What a transaction may hold in a script or in replies that wait for its commit, whatever the others do...
pub const OWN_BODY_BYTES: usize = 256 << 10;
/// ...and all of a node's together beyond that. One that wants more waits, and is run again.
pub const SHARED_BODY_BYTES: usize = 1024 * MIB;
/// The writes that a body may pile up. The library has the exact limit, but counts only at the end.
pub const PENDING_WRITE_BYTES: usize = 2 * harbor::MAX_WRITE_BYTES;
/// With more than this unsent, a connection's commands wait for the client to read.
pub const UNSENT_BYTES: usize = 64 * MIB;
/// A client *stalls* if it takes this long to send or read `STALL_BYTES`. That can close its connection.
pub const STALL_TIME: Duration = Duration::from_secs(10);
pub const STALL_BYTES: usize = MIB;
/// How much is read while a pop waits, to see whether its client has closed...
pub const AHEAD_BYTES: usize = 128 * MIB;
/// ...and how much at most, if items come and others take them. Redis has the same limit.
pub const MOST_AHEAD_BYTES: usize = 1024 * MIB;
/// How much is decrypted while any other command waits, to tell a close from a request.
pub const DECRYPTED_AHEAD_BYTES: usize = 8 * MIB;
/// Far more than can be on its way from a client that has closed. Linux keeps up to 4 MiB.
pub const IN_FLIGHT_BYTES: usize = 64 * MIB;
/// What any connection may buffer each way, whatever the others do.
pub const OWN_BUFFER_BYTES: usize = 128 << 10;
/// What all connections together may buffer beyond that. Those that want more wait, but for one...
pub const SHARED_BUFFER_BYTES: usize = 1024 * MIB;
/// ...which makes way for the next after this long, if it can.
pub const PASS_TIME: Duration = Duration::from_secs(1);
/// For a connection that has been refused...
pub const PATIENCE: Patience = Patience { pause: Duration::from_millis(50), in_all: Duration::from_secs(1) };
/// ...and for one that may be within a pipeline whose start has run.
pub const HALF_RUN_PATIENCE: Patience =
    Patience { pause: Duration::from_secs(1), in_all: Duration::from_secs(10) };
/// A `MATCH` or `KEYS` pattern.
pub const GLOB_BYTES: usize = 1024;
/// A blocked command may have so many keys at its hub, whatever the others do...
pub const OWN_WAITING_KEYS: usize = 8;
/// ...and all of a node's together beyond that, and as many again for read-only users. The rest look again and again...
pub const WAITING_KEYS: usize = 64_000;
/// ...at this pace. It is also the pace at which read-only users' are woken in vain.
pub const WAITING_KEYS_A_SECOND: usize = 20_000;
/// What one connection's subscriptions may take.
pub const SUBSCRIPTION_BYTES: usize = 32 * MIB;
/// A subscriber is closed once so many bytes of messages wait behind its unsent replies.
pub const INBOX_BYTES: usize = 32 * MIB;
/// While so many wait for all subscribers together, each may have only [`OWN_BUFFER_BYTES`].
pub const SHARED_INBOX_BYTES: usize = 256 * MIB;

/// Pipelined commands share a transaction until they are this many, or have this many keys...
pub const BATCH_SIZE: usize = 512;
/// ...or are likely to need this many parts of collections, beyond which no more are guessed...
pub const BATCH_PARTS: usize = 4 * BATCH_SIZE;
/// ...or have written and answered this much...
pub const BATCH_BYTES: usize = 4 * MIB;
/// ...or have run this long.
pub const BATCH_TIME: Duration = Duration::from_millis(5);
/// A job whose time is behind goes on in a new transaction once its repeats have fetched more objects than this.
pub const REPEAT_OBJECTS: usize = 64;
/// It fails if it is behind even with this lead, or with so many times what its first pass took, if that is more.
pub const LEAD: Duration = Duration::from_secs(10);
pub const LEAD_PASSES: u32 = 4;
/// It keeps its turn while it waits for its time, if that is no further off.
pub const SLEEP_IN_TURN: Duration = Duration::from_secs(1);
/// A `WATCH` loop's turn holds a key for writing if that expires so soon. Whoever meets it expired must delete it.
pub const EXPIRES_SOON: Duration = Duration::from_secs(2);

/// Compiling cannot be interrupted, and its worst case is quadratic.
pub const SCRIPT_BYTES: usize = 128 << 10;
pub const SCRIPT_MEMORY: usize = 64 * MIB;
/// Of processor time.
pub const SCRIPT_TIME: Duration = Duration::from_secs(1);
/// How often a script gets a dry run to find its undeclared keys, for how long, and how many it may guess each time.
pub const DRY_RUNS: usize = 2;
pub const DRY_RUN_TIME: Duration = Duration::from_millis(10);
pub const DRY_RUN_KEYS: usize = 16;
/// The same in a pass with a lead, where each trip makes for a longer wait.
pub const WIDE_DRY_RUN_TIME: Duration = Duration::from_millis(250);
pub const WIDE_DRY_RUN_KEYS: usize = 4096;
/// Of a script's result, of JSON and MessagePack, and of a pattern's backtracking.
pub const NESTING: usize = 128;
/// How long, at least, `EVALSHA` knows a script after its last `EVAL`. `SCRIPT LOAD` is for good.
pub const SCRIPT_RETENTION: Duration = harbor::internal::SCRIPT_TERM;
/// The texts that a node's `EVAL`s may store in a full cluster, at once and again in each retention.
pub const FULL_CLUSTER_SCRIPT_BYTES: usize = 4 * MIB;

/// How long the placeholder of a missing key outlives the last connection that watches it, at most, if the sweeper keeps up.
pub const PLACEHOLDER_LEASE: Duration = Duration::from_secs(600);
/// The placeholders that a node's read-only users may leave at once, and again in each lease. Beyond that they wait.
pub const READ_ONLY_PLACEHOLDER_BYTES: usize = 16 * MIB;
/// How long a `WATCH` turn waits for its client, in one attempt and at a stretch...
pub const TURN_WAIT: Duration = Duration::from_millis(500);
/// ...and for that client's commands on other keys, whose commits may be slow through no fault of its own.
pub const TURN_WAIT_ASIDE: Duration = Duration::from_secs(2);
/// Both together, in a loop's first turn if that is pinned. The hub takes any other first turn back after as long.
pub const FIRST_TURN_WAIT: Duration = Duration::from_millis(200);
/// The same in the turn of a loop that has lost after taking longer than that. No read-only user gets it.
/// It is no multiple of a stock client's timeout (2, 3 or 5 s), for a write that commits just as that ends counts twice.
pub const LONG_TURN_WAIT: Duration = Duration::from_millis(4500);
/// A loop whose block is larger gets a pinned turn. Each is half of what an overfull collection may hold.
pub const BULKY_BLOCK_ARGS: usize = 1024;
pub const BULKY_BLOCK_BYTES: usize = 128 << 10;
/// The keys that one connection watches.
pub const WATCH_BYTES: usize = MIB;

/// When the input is taken to have ended: after a `pause`, or once `in_all` is over and all that has come is answered.
#[derive(Clone, Copy)]
pub struct Patience {
    pub pause: Duration,
    pub in_all: Duration,
}
