//! Serves a Harbor node to any Redis client. `docs/redis.md` says what clients may expect.
//!
//! ```no_run
//! let harbor = harbor::Harbor::open("harbor-data")?;
//! let server = harbor_redis::serve_on(&harbor, std::net::TcpListener::bind("127.0.0.1:6379")?)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! Commands run on the library's public transactions. Only `FLUSHALL`, a script's `KEYS` and the receipts of `ONCE`
//! use `harbor::internal`, for stored entries and the retention; the simulator's planted bugs come from there too.
//!
//! From the socket inward:
//!
//! | Part | Does |
//! |---|---|
//! | `server` | Accepts connections, serves them on a few threads, bounds their buffers; reclaims expired keys |
//! | `resp` | Bytes to requests, replies to bytes |
//! | `session` | One connection's state: login, `MULTI`, `WATCH` and its turns, blocked pops. Turns requests into transactions |
//! | `commands` | What each command does, Lua scripts included |
//! | `channels`, `census` | Who listens to which channels on this node, and relaying the messages to them; counting those of all nodes |
//! | `keyspace` | Expiry, write marks and collections, on top of the library's envelopes and trees |
//!
//! Invariant: a reply that depends on any key is sent only once what it reveals is durable. That holds for
//! errors too, so inside a transaction an error is an ordinary result, and waits for the commit.

mod allowance;
mod budget;
mod census;
mod channels;
mod commands;
mod error;
mod keyspace;
mod limits;
mod output;
mod quota;
mod resp;
mod server;
mod session;

pub use server::{Server, serve, serve_on};
pub use session::{Service, Session, host};

/// Runs the recipes of the guide, one of which needs this crate as well as the library.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/rust.md")]
struct RustGuide;
