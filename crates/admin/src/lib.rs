//! The operator's side of Harbor: a [`cluster`]'s directory, and the commands that change its members.
//!
//! They reach the nodes through their HTTP ports, which are the library's.

pub mod cluster;
pub mod progress;

pub use harbor::http::{
    Client, UPLOT_CSS, UPLOT_JS, backup, feed, following, monitor, runtime, server, words,
};
