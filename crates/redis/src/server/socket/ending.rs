//! Ending a connection without losing the replies that it owes, which may hold popped items.
//!
//! The client has as long to read them as at any other time. What it still sends is read and thrown away: it may read
//! nothing until it has sent all, and input that meets a closed socket makes the kernel drop what it has yet to send,
//! or to send again. So the socket stays open until the client's machine has acknowledged all.

use super::{Socket, TICK, tcp_info};
use crate::server::room::Side;
use harbor::tls::has_left;
use rustix::net::{RecvFlags, recv, sockopt};
use std::io;
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;
use tokio::io::Interest;
use tokio::time::sleep;

/// As a rule the wait is one round trip, and the connection keeps its slot meanwhile.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
/// The state of a connection that neither end has closed.
const ESTABLISHED: u8 = 1;

impl Socket<'_> {
    pub async fn close(mut self) -> io::Result<()> {
        self.ahead.clear();
        self.room.keep_pass(false);
        self.room.hold(Side::Input, 0);
        // The end goes in the packet of the last reply, so a pool that has read that finds the connection closed.
        sockopt::set_tcp_cork(self.stream, true)?;
        self.send_all().await?;
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        self.send_all().await?;
        let stream = self.stream;
        drop(self);
        // A stopping server has shut the socket for reading. If it were shut both ways, any input would reset it.
        let is_shut = !has_left(stream) || tcp_info(stream).tcpi_state != ESTABLISHED;
        if is_shut {
            stream.shutdown(Shutdown::Write)?
        } else {
            sockopt::set_tcp_cork(stream, false)?
        }
        let mut pause = FIRST_PAUSE;
        while is_sending(stream, is_shut) {
            sleep(pause).await;
            pause = TICK.min(2 * pause);
            discard_input(stream).await;
        }
        discard_input(stream).await;
        Ok(())
    }

    async fn send_all(&mut self) -> io::Result<()> {
        self.send_some();
        while self.owes() {
            let is_open = discard_input(self.stream).await;
            self.wait_for_client(if is_open { self.interest() } else { Interest::WRITABLE }).await?;
            self.send_some();
        }
        Ok(())
    }
}

/// Returns whether more may come.
async fn discard_input(stream: &TcpStream) -> bool {
    loop {
        match recv(stream, &mut [0; super::CHUNK], RecvFlags::empty()) {
            Ok((1.., _)) => {}
            end => return end == Err(rustix::io::Errno::WOULDBLOCK),
        }
        tokio::task::coop::consume_budget().await;
    }
}

/// Whether the kernel still has bytes that are not acknowledged, and somebody to send them to.
fn is_sending(stream: &TcpStream, is_shut: bool) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one integer.
    unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ as _, &raw mut bytes) };
    // The end of the stream counts as one.
    bytes > is_shut.into() && stream.peer_addr().is_ok()
}
