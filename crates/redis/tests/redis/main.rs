//! Real clients against real nodes, over loopback. Tests that need outside programs say so if they skip;
//! `scripts/test-tools.sh` installs them all.

mod client;
mod closing;
mod cluster;
mod records;
mod refusals;
mod requests;
mod streams;
mod streams_against_redis;
mod tampered;
mod tools;

mod abandoned;
mod abandoned_tls;
mod against_redis;
mod blocking;
mod channels;
mod clocks;
mod databases;
mod faults;
mod hostile;
mod large;
mod library;
mod limits;
mod nearly_full;
mod open_bugs;
mod other_clients;
mod readers;
mod script_time;
mod scripts;
mod security;
mod sets;
mod transactions;
mod watch;
mod watch_bound;
mod weak_spots;
mod wide;
