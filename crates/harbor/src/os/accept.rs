//! Accepting connections on the ports that tokio serves.

use super::standard_streams::fill_standard_streams;
use super::withheld::withhold_socket;
use std::io;
use std::net::SocketAddr;
use tokio::net::{TcpListener, TcpStream};

/// The connection never gets the number of a closed standard stream, and no forked child keeps it.
pub(crate) async fn accept(listener: &TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    std::future::poll_fn(|cx| {
        fill_standard_streams();
        listener.poll_accept(cx).map(|accepted| accepted.inspect(|(stream, _)| withhold_socket(stream)))
    })
    .await
}
