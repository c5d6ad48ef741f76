//! A node's HTTP port, and its clients. It is for Harbor's own crates, and may change in any release.
//!
//! Each node has one port ([`server`]) for its metrics, its web page and the admin channel. A node
//! reports only on itself. Whoever wants the whole picture asks all the nodes that matter at once, through a
//! [`Client`], and puts their answers together ([`monitor`]). None of this passes through the protocol, so it
//! works without a quorum, and costs nothing while nobody looks.

mod access;
pub mod backup;
mod client;
pub mod feed;
pub mod following;
mod metrics;
pub mod monitor;
mod runtime;
pub mod server;

pub use crate::words;
pub use access::NoAuthority;
pub use client::Client;
pub use runtime::runtime;
pub(crate) use runtime::serve_until_stopped;

/// The chart library of the web page, for other pages that must work without a network.
pub const UPLOT_JS: &str = include_str!("../../page/vendor/uPlot.iife.min.js");
pub const UPLOT_CSS: &str = include_str!("../../page/vendor/uPlot.min.css");
