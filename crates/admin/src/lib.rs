//! The operator's side of Harbor.
//!
//! Each node has one HTTP port ([`server`]) for its metrics, its web page and the admin channel. A node
//! reports only on itself. Whoever wants the whole picture asks all the nodes that matter at once, through a
//! [`Client`], and puts their answers together ([`monitor`]). None of this passes through the protocol, so it
//! works without a quorum, and costs nothing while nobody looks.
//!
//! The operator's commands build on [`cluster`], which also changes the membership, and on [`backup`].

mod access;
pub mod backup;
mod client;
pub mod cluster;
mod metrics;
pub mod monitor;
pub mod progress;
mod runtime;
pub mod server;
pub mod words;

pub use client::Client;
pub use runtime::runtime;

/// The chart library of the web page, for other pages that must work without a network.
pub const UPLOT_JS: &str = include_str!("../page/vendor/uPlot.iife.min.js");
pub const UPLOT_CSS: &str = include_str!("../page/vendor/uPlot.min.css");
