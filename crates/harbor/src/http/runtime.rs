//! The async runtime of the HTTP port and of its clients.

use crate::Harbor;
use anyhow::Result;
use std::time::Duration;
use tokio::runtime::Runtime;

/// A runtime for an [`Endpoint`](crate::http::server::Endpoint) or a [`Client`](crate::http::Client). It keeps no thread of its own.
pub fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(16)
        .thread_keep_alive(Duration::from_secs(3))
        .thread_name("admin-call")
        .build()
}

/// Calls into the node without holding up other requests.
pub(crate) async fn with_node<T: Send + 'static>(
    harbor: &Harbor,
    call: impl FnOnce(&Harbor) -> T + Send + 'static,
) -> Result<T> {
    let harbor = harbor.clone();
    Ok(tokio::task::spawn_blocking(move || call(&harbor)).await?)
}
