//! The async runtime of the HTTP port and of its clients.

use crate::Harbor;
use anyhow::Result;
use futures_util::future::{Either, select};
use std::convert::Infallible;
use std::net::{Shutdown, TcpListener};
use std::time::Duration;
use tokio::runtime::Runtime;

/// Calls to the node that may run at once. Each has a thread.
const CALLS: usize = 24;
/// So many of them may be calls that wait for the cluster. The other threads are left for health checks and reports.
pub(crate) const LONG_CALLS: usize = 16;

/// A runtime for an [`Endpoint`](crate::http::server::Endpoint) or a [`Client`](crate::http::Client). It keeps no thread of its own.
pub fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(CALLS)
        .thread_keep_alive(Duration::from_secs(3))
        .thread_name("admin-call")
        .build()
}

/// Serves a port on a thread with that name, for as long as the node runs.
pub(crate) fn serve_until_stopped<F: Future<Output = Result<Infallible>>>(
    harbor: &Harbor,
    name: &'static str,
    address: &str,
    serve: impl FnOnce(TcpListener) -> F + Send + 'static,
) -> std::io::Result<()> {
    let listener = crate::net::listen(address)?;
    let (runtime, stopped) = (runtime()?, harbor.runtime().driver.lock().on_stop());
    // `halt` waits for this to be dropped, so the port is then free too.
    let directory = harbor.runtime().directory.upgrade();
    let port = socket2::Socket::from(listener.try_clone()?);
    crate::os::withhold_socket(&listener);
    crate::os::withhold_socket(&port);
    let serve = move || {
        runtime.block_on(async {
            if let Either::Left((Err(error), _)) = select(std::pin::pin!(serve(listener)), stopped).await {
                tracing::error!(%error, thread = name, "a port has failed");
            }
        });
        runtime.shutdown_background();
        // Unlike closing it, this frees the port even if a child process has a copy.
        _ = port.shutdown(Shutdown::Both);
        drop(directory);
    };
    std::thread::Builder::new().name(name.into()).spawn(serve).map(drop)
}

/// Calls into the node without holding up other requests.
pub(crate) async fn with_node<T: Send + 'static>(
    harbor: &Harbor,
    call: impl FnOnce(&Harbor) -> T + Send + 'static,
) -> Result<T> {
    let harbor = harbor.clone();
    Ok(tokio::task::spawn_blocking(move || call(&harbor)).await?)
}
