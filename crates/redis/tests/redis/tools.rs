//! Programs from outside: a real Redis, and clients in other languages.

use crate::cluster::{eventually, private_host};
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// `None` if the test must be skipped, which in CI it may not be.
fn available(what: &str, found: bool) -> Option<()> {
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let complaint = format!("{test} needs {what}: run scripts/test-tools.sh");
    assert!(found || std::env::var("CI").as_deref() != Ok("true"), "{complaint}");
    if !found {
        // Past the test runner's capture, so that it shows though the test passes.
        let _ = writeln!(std::io::stderr(), "SKIPPED: {complaint}");
    }
    found.then_some(())
}

pub fn program(name: &str) -> Option<Command> {
    available(name, Command::new(name).arg("--version").output().is_ok()).map(|()| Command::new(name))
}

pub fn python_with_redis() -> Option<Command> {
    python_with("python", "redis")
}

/// The packages in one of the folders of tools, of which it needs this one.
pub fn python_with(folder: &str, package: &str) -> Option<Command> {
    let packages = repository("target/test-tools").join(folder);
    available(&format!("Python's {package}"), packages.join(package).exists())?;
    let mut python = program("python3")?;
    python.env("PYTHONPATH", packages).env("PYTHONDONTWRITEBYTECODE", "1");
    Some(python)
}

pub fn java_with_jedis() -> Option<Command> {
    let jars = repository("target/test-tools/java");
    available("Jedis", jars.exists())?;
    let mut java = program("java")?;
    java.arg("-cp").arg(jars.join("*"));
    Some(java)
}

/// Runs it to a successful end, and returns all that it printed.
#[track_caller]
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{command:?} failed:\n{text}");
    text
}

pub struct RealRedis {
    pub address: SocketAddr,
    process: Child,
}

impl RealRedis {
    pub fn start() -> Option<RealRedis> {
        let mut command = program("redis-server")?;
        // Not a port that was just found free: a process that another test forks meanwhile would keep it bound.
        let address = SocketAddr::from((private_host(), 7379));
        command.args(["--bind", &address.ip().to_string(), "--port", &address.port().to_string()]);
        command.args(["--save", "", "--protected-mode", "no"]);
        // Larger hashes would lose the order of their fields, which Redis does not promise anyway.
        command.args(["--hash-max-listpack-value", "100000", "--zset-max-listpack-value", "100000"]);
        // A blocking pop times out only at one of these ticks.
        command.args(["--hz", "500"]);
        let redis = RealRedis { address, process: command.stdout(Stdio::null()).spawn().unwrap() };
        eventually("redis-server listens", || TcpStream::connect(address).is_ok());
        Some(redis)
    }
}

impl Drop for RealRedis {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
