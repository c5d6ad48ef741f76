//! Starting a node of a cluster in a user's program, where operators must see it like any other.

use crate::api::Harbor;
use crate::config::Config;
use crate::error::{Error, Result};
use crate::http::{self, server::Endpoint};
use crate::net::listen;
use futures_util::future::{Either, select};
use harbor_core::NodeId;
use std::net::{Shutdown, TcpListener};
use std::{io, pin::pin, thread};

impl Harbor {
    /// Starts node `id` of a cluster, and returns without waiting for the others. A new cluster that is read from a file
    /// needs [`Harbor::found`] first.
    ///
    /// It listens on the node's `peer` address, and on its `metrics` address if it has one. There it serves its metrics
    /// and the web page, and answers `harbor status` and the other commands. It does not listen on `resp`.
    pub fn start(config: Config, id: NodeId) -> Result<Harbor> {
        let harbor = Harbor::start_without_http(config, id)?;
        if let Some(address) = &harbor.config().node(id)?.metrics {
            let served = listen(address).and_then(|listener| serve_until_stopped(&harbor, listener));
            served.map_err(Error::io(format!("cannot listen on {address}")))?;
        }
        Ok(harbor)
    }
}

fn serve_until_stopped(harbor: &Harbor, listener: TcpListener) -> io::Result<()> {
    let endpoint = Endpoint::new(Harbor::unowned(harbor.node().clone()), None).map_err(io::Error::other)?;
    let (runtime, stopped) = (http::runtime()?, harbor.runtime().driver.lock().on_stop());
    // `halt` waits for this to be dropped, so the port is then free too.
    let directory = harbor.runtime().directory.upgrade();
    let port = socket2::Socket::from(listener.try_clone()?);
    let serve = move || {
        runtime.block_on(async {
            if let Either::Left((Err(error), _)) = select(pin!(endpoint.serve(listener)), stopped).await {
                tracing::error!(%error, "the HTTP port has failed");
            }
        });
        runtime.shutdown_background();
        // Unlike closing it, this frees the port even if a child process has a copy.
        _ = port.shutdown(Shutdown::Both);
        drop(directory);
    };
    thread::Builder::new().name("harbor-http".into()).spawn(serve).map(drop)
}
