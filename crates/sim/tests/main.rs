//! The simulator's stories and random runs. They are one program, which is linked once and keeps every core busy.

mod black_holes;
mod cancelled_handoffs;
mod cast;
mod catching_up;
mod costs;
mod crowds;
mod extensions;
mod failing_changes;
mod found_at_random;
mod guest_bounds;
mod guest_places;
mod guest_rations;
mod guests;
mod handover;
mod health;
mod hollow;
mod hostile_guests;
mod isolation;
mod large_values;
mod local_work;
mod log;
mod machines;
mod open_bugs;
mod overload;
mod partial_partitions;
mod paths;
mod planted;
mod preferred_nodes;
mod procedures;
mod random;
mod read_ahead;
mod readers;
mod refusals;
mod relays;
mod reroutes;
mod rounds;
mod scheduler;
mod sick_nodes;
mod slow_cells;
mod slow_disks;
mod slow_holders;
mod slow_links;
mod slow_minority;
mod stability;
mod stalled_links;
mod starvation;
mod threads;
mod tick;
mod turns;
mod twins;
mod views;
mod waiting;
mod weak_spots;
mod wide;
mod workload_files;

/// Cargo does not look for this folder's files by itself.
#[test]
fn every_file_here_is_part_of_a_program() {
    let (modules, manifest) = (include_str!("main.rs"), include_str!("../Cargo.toml"));
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "rs") || path.is_dir() {
            let name = path.file_stem().unwrap().to_str().unwrap();
            let is_built = modules.lines().any(|line| line == format!("mod {name};"))
                || manifest.contains(&format!("\"tests/{name}.rs\""));
            assert!(is_built, "add `mod {name};` to tests/main.rs");
        }
    }
}
