//! An input is a node's disk with one record mangled, or a file cut short. The cluster starts on it, and
//! runs until it commits again or has had its chance.

use super::Counts;
use crate::cluster::{Cluster, Disk};
use crate::mangle::mangle;
use fastrand::Rng;
use harbor_core::disk::{ALIGN, File};
use std::time::Duration;

const INPUTS: usize = 500;
const STEP: Duration = Duration::from_millis(50);

pub fn episode(rng: &mut Rng, counts: &mut Counts) {
    let mut cluster = Cluster::start(rng.fork(), vec![Disk::new(); if rng.u8(..16) == 0 { 3 } else { 1 }]);
    let commits = rng.u64(1..12);
    while cluster.commits < commits {
        cluster.offer_work();
        cluster.run_honestly(STEP);
    }
    for _ in 0..INPUTS {
        let mut disks = cluster.disks.clone();
        let disk = rng.choice(&mut disks).expect("there is a node");
        let (file, bytes) = rng.choice(disk).expect("a node that ran has files");
        damage(rng, *file, bytes);
        counts.inputs += 1;
        let mut restarted = Cluster::start(rng.fork(), disks);
        restarted.offer_work();
        let serves = (0..100).any(|_| {
            restarted.run_honestly(STEP);
            restarted.commits > 0
        });
        counts.accepted += u64::from(serves);
    }
}

fn damage(rng: &mut Rng, file: File, bytes: &mut Vec<u8>) {
    // Both formats go on with a checksum, a version and a length, which may or may not count the header.
    let (magic, header_counts): (&[u8], _) = match file {
        File::Segment(_) => (b"HbLg", true),
        _ => (b"HRBVIEWS", false),
    };
    let starts: Vec<usize> =
        (0..bytes.len()).step_by(ALIGN).filter(|&at| bytes[at..].starts_with(magic)).collect();
    let Some(start) = rng.choice(starts).filter(|_| rng.u8(..20) > 0) else {
        return bytes.truncate(rng.usize(..=bytes.len()));
    };
    let (header, field) =
        (magic.len() + 12, |index: usize| magic.len() + 4 * index..magic.len() + 4 * index + 4);
    let uncounted = if header_counts { 0 } else { header };
    let length =
        u32::from_le_bytes(bytes[start..][field(2)].try_into().expect("four bytes")) as usize + uncounted;
    let mut record = bytes[start..start + length].to_vec();
    mangle(rng, &mut record, bytes);
    if record.len() >= header && rng.u8(..10) > 0 {
        let length = (record.len() - uncounted) as u32;
        record[field(2)].copy_from_slice(&length.to_le_bytes());
        let checksum = crc32fast::hash(&record[field(1).start..]);
        record[field(0)].copy_from_slice(&checksum.to_le_bytes());
    }
    bytes.splice(start..bytes.len().min(start + record.len()), record);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The disk on which that seed failed at 86b2857. Each line has a file, its length, an offset, and the bytes there.
    #[test]
    fn a_node_comes_to_rest_on_the_disk_of_seed_773000475() {
        let mut disk = Disk::new();
        for line in include_str!("seed-773000475.txt").lines() {
            let [kind, number, length, offset, hex] = Vec::from_iter(line.split(' '))[..] else {
                panic!("{line}")
            };
            let file = match kind {
                "Views" => File::Views(number.parse().unwrap()),
                _ => File::Segment(number.parse().unwrap()),
            };
            let bytes = disk.entry(file).or_insert_with(|| vec![0; length.parse().unwrap()]);
            for (byte, at) in bytes[offset.parse().unwrap()..].iter_mut().zip((0..hex.len()).step_by(2)) {
                *byte = u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
            }
        }
        let mut restarted = Cluster::start(Rng::with_seed(5712240093173388122), vec![disk]);
        restarted.offer_work();
        (0..100).for_each(|_| restarted.run_honestly(STEP));
    }

    /// A log that began far beyond its end had the node log every epoch between.
    #[test]
    fn no_forged_number_in_the_views_files_keeps_a_node_from_rest() {
        const VARINT_539_843: [u8; 3] = [0xC3, 0xF9, 0x20];
        let mut cluster = Cluster::start(Rng::with_seed(1), vec![Disk::new()]);
        while cluster.commits < 3 {
            cluster.offer_work();
            cluster.run_honestly(STEP);
        }
        cluster.run_honestly(STEP);
        let sound = &cluster.disks[0][&File::Views(0)];
        let length = u32::from_le_bytes(sound[16..20].try_into().unwrap()) as usize;
        // The number lies in one of Raft's entries, so any byte that may be that entry's length grows with it.
        let lengths = |at| (20..at).filter(move |&before| (at - before..64).contains(&sound[before].into()));
        for (at, entry_length) in (20..20 + length).flat_map(|at| lengths(at).map(move |before| (at, before)))
        {
            let mut forged = sound[..20 + length].to_vec();
            forged[entry_length] += 2;
            forged.splice(at..=at, VARINT_539_843);
            forged[16..20].copy_from_slice(&(length as u32 + 2).to_le_bytes());
            let checksum = crc32fast::hash(&forged[12..]);
            forged[8..12].copy_from_slice(&checksum.to_le_bytes());
            let mut disk = cluster.disks[0].clone();
            disk.extend([0, 1].map(|number| (File::Views(number), forged.clone())));
            let mut restarted = Cluster::start(Rng::with_seed(2), vec![disk]);
            (0..100).for_each(|_| restarted.run_honestly(STEP));
        }
    }
}
