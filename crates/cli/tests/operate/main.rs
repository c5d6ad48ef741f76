//! The operator's side, on real processes, driven as an operator would: by the `harbor` command, a Redis
//! client, HTTP and a browser.

mod abandoned;
mod advice;
mod archive;
mod backup;
mod clocks;
mod cluster;
mod compose;
mod data;
mod disks;
mod embedded;
mod feed;
mod first_starts;
mod founding;
mod full_disks;
mod growth;
mod guests;
mod health;
mod membership;
mod memory;
mod observe;
mod odd_input;
mod old_directories;
mod older_copies;
mod open_bugs;
mod page;
mod roles;
mod salvage;
mod security;
mod stores;
mod strangers;
mod support;
mod table_order;
mod twins;
mod upgrade;
