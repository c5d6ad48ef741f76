//! Clients that have a node load a large table and read all of it at once. `library_node` does both, and checks them.

use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;

use super::Load;
use super::resp::{Connection, Reply};

const REST: Duration = Duration::from_millis(300);

pub fn keep_loading(load: &Load, mut rng: Rng) {
    let name = format!("{}:bulk:{:x}", load.codec.prefix, rng.u32(..));
    for round in (0..).take_while(|_| !load.is_stopping()) {
        sleep(REST);
        let server = load.any_server(&mut rng);
        if load.may_write_on(&server) {
            let request = vec![format!(r#"{{"bulk":"{name}:{round}"}}"#)];
            let connection = Connection::open(&server.library_address(), &load.login, load.timeout);
            let reply = connection.and_then(|mut connection| connection.call(&[request]));
            load.bulk_loads.fetch_add(matches!(reply, Ok(Reply::Text(_))).into(), Relaxed);
        }
    }
}
