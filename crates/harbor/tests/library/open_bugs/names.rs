//! Host names that are slow, or lead nowhere. Each test has a network and a `/etc/hosts` of its own, which takes root.

use super::{cluster_for_guests, hub_of, in_time};
use crate::guests::addresses;
use harbor::{Harbor, http};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use std::cell::RefCell;
use std::io::{self, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::process::Command;
use tempfile::NamedTempFile;

thread_local! {
    /// They are kept, since nothing can be mounted on a file that has been deleted.
    static COVERS: RefCell<Vec<NamedTempFile>> = RefCell::default();
}

/// Runs the test on a thread that has nothing but a loopback interface, as have all the threads that it starts.
fn in_own_network(test: impl FnOnce() + Send + 'static) {
    let thread = std::thread::spawn(|| match enter_own_network() {
        Ok(()) => test(),
        Err(error) => _ = writeln!(io::stderr(), "SKIPPED: a test needs a network of its own ({error})"),
    });
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

fn enter_own_network() -> io::Result<()> {
    // SAFETY: the danger is in unsharing file descriptors, which stay shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None)?;
    let ifr_name = std::array::from_fn(|at| b"lo".get(at).map_or(0, |&letter| letter as libc::c_char));
    let request =
        libc::ifreq { ifr_name, ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: libc::IFF_UP as i16 } };
    // SAFETY: this request reads a name and flags from an `ifreq`.
    if unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS, &request) } != 0 {
        return Err(io::Error::last_os_error());
    }
    cover("/etc/nsswitch.conf", "hosts: files dns")?;
    cover("/etc/resolv.conf", "nameserver 127.0.0.1")?;
    cover("/etc/hosts", "")
}

/// This thread, and those that it starts from now on, find that text in the file. Nobody else does.
fn cover(path: &str, text: &str) -> io::Result<()> {
    let mount = |words: &[&str]| {
        let status = Command::new("mount").args(words).status()?;
        if status.success() { Ok(()) } else { Err(io::Error::other(format!("mount: {status}"))) }
    };
    // SAFETY: as above.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
    mount(&["--make-rprivate", "/"])?;
    let mut file = NamedTempFile::new()?;
    writeln!(file, "{text}")?;
    mount(&["--bind", file.path().to_str().unwrap(), path])?;
    COVERS.with_borrow_mut(|covers| covers.push(file));
    Ok(())
}

#[test]
fn a_guest_that_has_no_way_to_the_hub_is_piped_by_another_member() {
    crate::alone(|| {
        in_own_network(|| {
            let hosts =
                |ids: &[u16]| String::from_iter(ids.iter().map(|id| format!("127.0.0.1 node{id}.test\n")));
            let cluster = std::thread::scope(|scope| {
                let start = || {
                    cover("/etc/hosts", &hosts(&[0, 1, 2])).unwrap();
                    cluster_for_guests(3, |config| {
                        config.insecure = true;
                        for (id, node) in config.nodes.iter_mut().enumerate() {
                            node.guest = Some(format!("node{id}.test:810{id}"));
                        }
                    })
                };
                scope.spawn(start).join().unwrap()
            });
            scopeguard::defer!(cluster.nodes.iter().for_each(Harbor::halt));
            let other = (hub_of(&cluster.nodes[0]).0 + 1) % 3;
            cover("/etc/hosts", &hosts(&[other])).unwrap();
            let url = format!("harbor://{}", addresses(&cluster.config)[usize::from(other)]);
            let outcome = in_time(move || Harbor::connect(&url).map(|guest| guest.halt()));
            assert!(matches!(outcome, Some(Ok(()))), "it cannot connect: {outcome:?}");
        });
    });
}

#[test]
fn a_guest_passes_over_a_name_whose_look_up_gets_no_answer() {
    crate::alone(|| {
        in_own_network(|| {
            let _silent = UdpSocket::bind("127.0.0.1:53").unwrap();
            let cluster = cluster_for_guests(1, |_| {});
            let url = format!("harbor://gone.test:8100,{}", addresses(&cluster.config)[0]);
            // Each begins at either address, by chance.
            for url in vec![url; 20] {
                let outcome = in_time(move || Harbor::connect(&url).map(|guest| guest.halt()));
                assert!(matches!(outcome, Some(Ok(()))), "it cannot connect: {outcome:?}");
            }
        });
    });
}

#[test]
fn an_operator_reaches_a_node_whose_first_address_is_dead() {
    crate::alone(|| {
        in_own_network(|| {
            let cluster =
                cluster_for_guests(1, |config| config.nodes[0].metrics = Some("127.9.9.9:9100".into()));
            // With its queue full it drops every call, as a firewall does. Like one of IPv6, its address is tried first.
            let dead = TcpListener::bind("127.0.0.1:9100").unwrap();
            rustix::net::listen(&dead, 0).unwrap();
            let _queued = TcpStream::connect(dead.local_addr().unwrap()).unwrap();
            cover("/etc/hosts", "127.0.0.1 node.test\n127.9.9.9 node.test").unwrap();
            let mut config = cluster.config.clone();
            config.nodes[0].metrics = Some("node.test:9100".into());
            let client = http::Client::new(config).unwrap();
            let found = in_time(move || http::runtime().unwrap().block_on(client.serving_node()));
            assert!(matches!(found, Some(Ok(_))), "the node is not found: {found:?}");
        });
    });
}
