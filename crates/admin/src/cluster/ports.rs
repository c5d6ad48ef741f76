//! Ports for local clusters.
//!
//! Asking the kernel for a free port is not enough. Until a node binds it, and whenever that node is down,
//! the port could go to an outgoing connection or to another cluster. So we take ports only from outside the
//! kernel's ephemeral range, and clusters claim them, a block at a time, in a folder that they all share.
//! A claim is a symbolic link to a cluster's directory, and lapses with that directory.
//! The folder goes with its last claim.

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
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

/// Creates the folder if need be, and holds it until the file is dropped.
///
/// Anybody can take a name in `/tmp`. So the folder is the first of `registry`, `registry.1` and so on that is this user's.
fn lock(registry: &Path) -> io::Result<(File, PathBuf)> {
    let is_ours = |found: &fs::Metadata| found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
    let (mut path, mut taken) = (registry.to_owned(), 0);
    loop {
        let made = fs::DirBuilder::new().mode(0o700).create(&path);
        let attempt = || {
            let found = path.symlink_metadata()?;
            if !is_ours(&found) {
                return Ok(None);
            }
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let folder = File::from(rustix::fs::open(&path, flags, Mode::empty())?);
            if !is_ours(&folder.metadata()?) {
                return Ok(None);
            }
            folder.lock()?;
            let is_same = folder.metadata()?.ino() == path.symlink_metadata()?.ino();
            if is_same { Ok(Some(folder)) } else { Err(io::Error::from(ErrorKind::NotFound)) }
        };
        match (made, attempt()) {
            (Err(error), _) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            (_, Ok(Some(folder))) => return Ok((folder, path)),
            (Ok(()), Ok(None)) => return Err(io::Error::other("a new folder there is another user's")),
            (_, Ok(None)) => {
                taken += 1;
                path = registry.with_extension(taken.to_string());
            }
            // Whoever held it has removed it, between two of those steps.
            (_, Err(error)) if error.kind() == ErrorKind::NotFound => {}
            (_, Err(error)) => return Err(error),
        }
    }
}

fn release_in(registry: &Path, owner: &Path) -> io::Result<()> {
    let (_lock, registry) = lock(registry)?;
    for entry in fs::read_dir(&registry)? {
        let link = entry?.path();
        if !link.exists() || link.read_link()? == owner {
            fs::remove_file(link)?;
        }
    }
    fs::remove_dir(registry)
}

fn claim_in(registry: &Path, mut blocks: Vec<u16>, owner: &Path, count: usize) -> Result<Vec<u16>> {
    let (_lock, registry) = lock(registry).with_context(|| format!("cannot use {}", registry.display()))?;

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
        claim_in(&registry, blocks.0.clone(), scratch.path(), 3).unwrap();
        assert!(file.is_file(), "the file is gone");
    }

    #[test]
    fn another_users_folder_is_passed_over_even_if_it_is_locked() {
        let scratch = tempfile::tempdir().unwrap();
        let registry = scratch.path().join("ports");
        fs::create_dir(&registry).unwrap();
        if std::os::unix::fs::chown(&registry, Some(65_534), None).is_err() {
            return eprintln!("SKIPPED: only root can give a folder to another user");
        }
        let theirs = File::open(&registry).unwrap();
        theirs.lock().unwrap();
        let (ours, path) = lock(&registry).unwrap();
        assert_ne!(path, registry);
        assert_eq!(ours.metadata().unwrap().mode() & 0o777, 0o700);
    }
}
