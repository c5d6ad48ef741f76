//! The operator's side of Harbor.
//!
//! Each node has one HTTP port ([`server`]) for its metrics, its web page and the admin channel. A node
//! reports only on itself. Whoever wants the whole picture asks all the nodes that matter at once, through a
//! [`Client`], and puts their answers together ([`survey`]). None of this passes through the protocol, so it
//! works without a quorum, and costs nothing while nobody looks.

pub mod backup;
mod client;
pub mod cluster;
mod metrics;
pub mod progress;
pub mod server;
pub mod survey;
pub mod words;

pub use client::Client;

/// The chart library of the web page, for other pages that must work without a network.
pub const UPLOT_JS: &str = include_str!("../page/vendor/uPlot.iife.min.js");
pub const UPLOT_CSS: &str = include_str!("../page/vendor/uPlot.min.css");
