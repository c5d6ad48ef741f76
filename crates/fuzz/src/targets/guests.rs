//! An input is one connection to a real node's guest port: what a guest really said, fitted to a new tenancy and mangled.

use super::frames::{frame, read_frame, try_read_frame};
use super::{Counts, scratch};
use crate::mangle::{mangle, mangle_packet};
use fastrand::Rng;
use harbor::{Config, Harbor, NodeConfig, NodeId};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

const INPUTS: usize = 1000;

pub fn episode(rng: &mut Rng, counts: &mut Counts) {
    let (dir, host) = (scratch(), Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), 3));
    let address = TcpListener::bind((host, 0)).and_then(|port| port.local_addr()).expect("a port is free");
    let node = NodeConfig { guest: Some(address.to_string()), ..NodeConfig::new(NodeId(0), dir.path()) };
    let node = Harbor::start(Config::new(vec![node]), NodeId(0)).expect("the node starts");
    node.wait_until_serving(Duration::from_secs(60)).expect("it serves");
    let (said, first_tenancy) = overhear_guest(address);
    for _ in 0..INPUTS {
        let mut caller = TcpStream::connect(address).expect("the node still listens");
        let (victim, mut tenancy) = (rng.usize(..said.len()), None);
        for (index, mut payload) in said.iter().cloned().enumerate() {
            tenancy.inspect(|tenancy| replace(&mut payload, &first_tenancy, tenancy));
            if index == victim {
                let other = &said[rng.usize(..said.len())];
                let mangle = if index == 0 { mangle } else { mangle_packet };
                mangle(rng, &mut payload, other);
            }
            let _ = caller.set_nodelay(true).and(caller.write_all(&frame(&payload)));
            // A sound hello and a sound knock are answered.
            if index < victim.min(2) {
                tenancy =
                    Some(read_frame(&mut caller)).filter(|_| index == 1).map(|seated| tenancy_in(&seated));
            }
        }
        // The node must hang up.
        let _ = caller.shutdown(Shutdown::Write).and(caller.read_to_end(&mut Vec::new()));
        counts.inputs += 1;
        counts.accepted += u64::from(tenancy.is_some());
    }
    let guest = Harbor::connect(&format!("harbor://{address}")).expect("a sound guest is served");
    guest.atomically(|tx| tx.set_raw("crane", "free")).expect("and commits");
    assert_eq!(node.internal().counters().protocol_violations, 0, "a guest has ended a view");
    assert_eq!(node.admin().mend().expect("all objects can be walked"), 0, "a guest has stored a bad object");
    let folder = scratch();
    let file = folder.path().join("backup");
    node.admin().save_backup(&file).expect("a backup is taken");
    guest.atomically(|tx| tx.delete_raw("crane")).expect("the guest commits again");
    node.admin().restore_backup(&file, true).expect("the backup is restored");
    assert!(guest.atomically(|tx| tx.get_raw("crane")).expect("the guest is let in").is_some());
}

/// A guest's frames, and the tenancy that it had.
fn overhear_guest(address: SocketAddr) -> (Vec<Vec<u8>>, [u8; 8]) {
    let tap = TcpListener::bind("127.0.0.1:0").expect("a port is free");
    let url = format!("harbor://{}", tap.local_addr().expect("it is bound"));
    let guest = std::thread::spawn(move || {
        let guest = Harbor::connect(&url)?;
        (0..3)
            .try_for_each(|_| guest.atomically(|tx| tx.get_raw("tide").and(tx.set_raw("berth", "taken"))))?;
        guest.scan(0, 10).map(drop)
    });
    let (mut near, mut far) =
        (tap.accept().expect("it calls").0, TcpStream::connect(address).expect("it listens"));
    let (mut said, mut answer) = (Vec::new(), Vec::new());
    while let Some(payload) = try_read_frame(&mut near) {
        let _ = far.write_all(&frame(&payload));
        said.push(payload);
        if said.len() <= 2 {
            answer = read_frame(&mut far);
            near.write_all(&frame(&answer)).expect("the guest waits for it");
        }
        if said.len() == 2 {
            let [mut from, mut to] = [&far, &near].map(|stream| stream.try_clone().expect("it is open"));
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        }
    }
    guest.join().expect("it does not panic").expect("it commits");
    (said, tenancy_in(&answer))
}

/// Two flags follow it.
fn tenancy_in(seated: &[u8]) -> [u8; 8] {
    *seated[..seated.len() - 2].last_chunk().expect("the guest has a seat")
}

fn replace(bytes: &mut [u8], old: &[u8; 8], new: &[u8; 8]) {
    for at in 0..bytes.len() {
        bytes[at..]
            .first_chunk_mut()
            .filter(|chunk| *chunk == old)
            .into_iter()
            .for_each(|chunk| *chunk = *new);
    }
}
