//! For `make.py`, to be built as an example of a released library. It plays one node, and uses what Redis clients cannot.

use harbor::{Config, Harbor, NodeId, Object};

fn main() -> harbor::Result<()> {
    let [_, id, prefix] = Vec::from_iter(std::env::args()).try_into().unwrap();
    let harbor = Harbor::start(Config::load("cluster.toml")?, NodeId(id.parse().unwrap()))?;
    let (berth, token) = (Object::new(format!("{prefix}:berth")), format!("{prefix}:library token"));
    let body = move |tx: &mut harbor::Tx| tx.set(&berth, &(7u8, 200u8)).map(|()| (-1i64, "moored".to_owned()));
    while harbor.transaction().token(&token).run(body.clone()).is_err() {
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    Ok(())
}
