//! Ports for local clusters.
//!
//! Asking the kernel for a free port is not enough. Until a node binds it, and whenever that node is down,
//! the port could go to an outgoing connection or to another cluster. So we take ports only from outside the
//! kernel's ephemeral range, and clusters claim them, a block at a time, in a folder that they all share.
//! A claim is a symbolic link to a cluster's directory, and lapses with that directory.
//! The folder goes with its last claim.

use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const BLOCK: u16 = 30;
/// Below this lie the ports of well-known services.
const FIRST_PORT: u16 = 10_020;
/// For clusters that span hosts, which must agree on ports without asking each other. Never claimed.
pub const AGREED: Range<u16> = 13_320..FIRST_HOST_PORT;
/// Where the first of those hosts waits for the others. It shares the last agreed block.
pub const FIRST_HOST_PORT: u16 = 16_379;

/// Claims `count` free ports for the cluster in `owner`, which must be an absolute path.
pub fn claim(owner: &Path, count: usize) -> Result<Vec<u16>> {
    claim_in(&registry(), blocks_outside(ephemeral_ports()), owner, count)
}

/// Gives up the ports of a cluster that is gone for good, as far as it can: a claim left behind does no harm.
pub fn release(owner: &Path) {
    let _ = release_in(&registry(), owner);
}

/// Not under `TMPDIR`: clusters that were given different ones still share the machine's ports.
fn registry() -> PathBuf {
    PathBuf::from(format!("/tmp/harbor-ports-{}", rustix::process::getuid().as_raw()))
}

/// Creates the folder if need be, and holds it until the result is dropped.
fn lock(registry: &Path) -> io::Result<File> {
    let attempt = || {
        fs::create_dir_all(registry)?;
        let folder = File::open(registry)?;
        folder.lock()?;
        let is_same = folder.metadata()?.ino() == registry.metadata()?.ino();
        if is_same { Ok(folder) } else { Err(ErrorKind::NotFound.into()) }
    };
    // Whoever holds it now may remove it, between any two of those steps.
    (0..100).find_map(|_| attempt().ok()).map_or_else(attempt, Ok)
}

fn release_in(registry: &Path, owner: &Path) -> io::Result<()> {
    let _lock = lock(registry)?;
    for entry in fs::read_dir(registry)? {
        let link = entry?.path();
        if !link.exists() || link.read_link()? == owner {
            fs::remove_file(link)?;
        }
    }
    fs::remove_dir(registry)
}

fn claim_in(registry: &Path, mut blocks: Vec<u16>, owner: &Path, count: usize) -> Result<Vec<u16>> {
    let _lock = lock(registry).with_context(|| format!("cannot use {}", registry.display()))?;

    let link = |block: u16| registry.join(block.to_string());
    // Other users have registries of their own: a random order keeps us apart from them.
    fastrand::shuffle(&mut blocks);
    // When nothing else is left, the oldest claim of a stopped cluster gives way.
    blocks.sort_by_cached_key(|&block| {
        link(block).exists().then(|| link(block).symlink_metadata().and_then(|link| link.modified()).ok())
    });

    let mut ports = Vec::new();
    for block in blocks {
        if ports.len() < count && (block..block + BLOCK).all(is_free) {
            let _ = fs::remove_file(link(block));
            std::os::unix::fs::symlink(owner, link(block))?;
            ports.extend(block..block + BLOCK);
        }
    }
    ensure!(
        ports.len() >= count,
        "the cluster needs {count} ports and only {} are free; stop another cluster, or use fewer nodes",
        ports.len()
    );
    ports.truncate(count);
    Ok(ports)
}

fn is_free(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

fn ephemeral_ports() -> Range<u32> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    match text.split_whitespace().flat_map(str::parse).collect::<Vec<u32>>()[..] {
        [low, high] => low..high + 1,
        _ => 32_768..61_000,
    }
}

/// The first port of each block. A machine tuned to leave us no room gets every block, and takes its chance.
fn blocks_outside(ephemeral: Range<u32>) -> Vec<u16> {
    let all = (FIRST_PORT..u16::MAX - BLOCK).step_by(BLOCK.into()).filter(|block| !AGREED.contains(block));
    let outside =
        |&block: &u16| u32::from(block + BLOCK) <= ephemeral.start || u32::from(block) >= ephemeral.end;
    let safe: Vec<u16> = all.clone().filter(outside).collect();
    if safe.len() * usize::from(BLOCK) >= 4000 { safe } else { all.collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Blocks that no cluster on this machine will take while the test runs.
    struct Reserved(Vec<u16>, tempfile::TempDir);

    impl Reserved {
        fn new(blocks: usize) -> Reserved {
            let owner = tempfile::tempdir().unwrap();
            let ports = claim(owner.path(), blocks * usize::from(BLOCK)).unwrap();
            Reserved(ports.into_iter().step_by(BLOCK.into()).collect(), owner)
        }
    }

    impl Drop for Reserved {
        fn drop(&mut self) {
            release(self.1.path());
        }
    }

    #[test]
    fn the_folder_goes_with_its_last_claim() {
        let [scratch, first, deleted, last] = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let (registry, blocks) = (scratch.path().join("ports"), Reserved::new(3));
        for owner in [&first, &deleted, &last] {
            claim_in(&registry, blocks.0.clone(), owner.path(), 9).unwrap();
        }
        drop(deleted);
        let _ = release_in(&registry, first.path());
        assert_eq!(fs::read_dir(&registry).unwrap().count(), 1);
        release_in(&registry, last.path()).unwrap();
        assert!(!registry.exists());
    }

    #[test]
    fn a_stopped_cluster_keeps_its_ports_and_a_deleted_one_does_not() {
        let [registry, stopped, deleted, new] = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let blocks = Reserved::new(2);
        let claim = |owner: &Path| claim_in(registry.path(), blocks.0.clone(), owner, 9).unwrap();

        let kept = claim(stopped.path());
        let lapsed = claim(deleted.path());
        assert_ne!(kept, lapsed);
        drop(deleted);
        assert_eq!(claim(new.path()), lapsed);
    }

    #[test]
    fn a_port_in_use_is_never_given_out() {
        let [registry, owner] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let blocks = Reserved::new(1);
        let _squatter = TcpListener::bind((Ipv4Addr::LOCALHOST, blocks.0[0] + 5)).unwrap();
        let error = claim_in(registry.path(), blocks.0.clone(), owner.path(), 3).unwrap_err();
        assert!(error.to_string().contains("only 0 are free"), "{error}");
    }

    #[test]
    fn ephemeral_ports_are_left_to_the_kernel() {
        let blocks = blocks_outside(32_768..61_000);
        assert!(blocks.iter().all(|&block| block + BLOCK <= 32_768 || block >= 61_000));
    }

    #[test]
    fn a_link_in_the_folders_place_costs_no_file_behind_it() {
        let [scratch, private] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (registry, blocks) = (scratch.path().join("ports"), Reserved::new(1));
        let file = private.path().join(blocks.0[0].to_string());
        fs::write(&file, "invoice").unwrap();
        std::os::unix::fs::symlink(private.path(), &registry).unwrap();
        let _ = claim_in(&registry, blocks.0.clone(), scratch.path(), 3);
        harbor_known_bugs::expect_failure(858, "is gone", || assert!(file.is_file(), "the file is gone"));
    }
}
