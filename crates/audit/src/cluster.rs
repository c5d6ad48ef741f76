//! A local cluster, worked through the `harbor` command as an operator would.

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use crate::history::NodeId;
use crate::load::Server;
use crate::process::Process;
use crate::shim::Shim;

const STOPS_WITHIN: Duration = Duration::from_secs(60);
/// Counters that show a mechanism at work, as the metrics name them.
pub const TICKS: &str = r#"harbor_rare_events_total{event="hub: a busy cell ticks"}"#;
pub const PACKS: &str =
    r#"harbor_rare_events_total{event="log: a keeper writes for the members of its store"}"#;
pub const ROUNDS: &str = r#"harbor_rare_events_total{event="scheduler: a round takes parked requests"}"#;
pub const HANDOFFS: &str = "harbor_handoffs_total";

pub struct Cluster {
    pub program: PathBuf,
    pub dir: PathBuf,
    shim: Option<Shim>,
    /// Takes the cluster down when its input closes, so that no node outlives us, however we end.
    undertaker: Child,
}

#[derive(Deserialize)]
pub struct Status {
    summary: String,
    problems: Vec<Problem>,
    pub nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Problem {
    what: String,
}

impl Status {
    pub fn running(&self) -> usize {
        self.nodes.iter().filter(|node| node.pid.is_some()).count()
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.summary)?;
        self.problems.iter().try_for_each(|problem| write!(f, " {}", problem.what))
    }
}

#[derive(Debug, Clone, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub pid: Option<u32>,
    pub state: String,
    pub roles: Vec<String>,
    pub resp: String,
    pub guest: Option<String>,
    pub metrics: String,
    pub data_dir: PathBuf,
    pub store: Option<PathBuf>,
}

impl Node {
    pub fn server(&self) -> Server {
        Server { id: self.id, address: self.resp.clone() }
    }

    /// What its process has counted.
    fn times(&self, counter: &str) -> Result<u64> {
        let series = format!("{counter} ");
        let (mut stream, mut page) = (TcpStream::connect(&self.metrics)?, String::new());
        stream.set_read_timeout(Some(STOPS_WITHIN))?;
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut page)?;
        Ok(page.lines().find_map(|line| line.strip_prefix(&series)).map_or(Ok(0), str::parse)?)
    }
}

impl Cluster {
    /// `layout` is flags of `harbor cluster up`.
    pub fn up(program: &Path, dir: &Path, layout: &str, shim: Option<Shim>) -> Result<Self> {
        let undertaker = Command::new("sh")
            .args(["-c", r#"read -r _; exec "$0" cluster down --release-ports --dir "$1" >/dev/null 2>&1"#])
            .args([program, dir])
            .stdin(Stdio::piped())
            .process_group(0)
            .spawn()?;
        let cluster = Cluster { program: program.into(), dir: dir.into(), shim, undertaker };
        cluster.run(&format!("cluster up {layout}"))?;
        Ok(cluster)
    }

    /// Restarts all nodes with these lines of settings, which only a crowded machine would have by default.
    pub fn set(&self, settings: &str) -> Result<()> {
        self.run("cluster down")?;
        let mut file = File::options().append(true).open(self.dir.join("cluster.toml"))?;
        writeln!(file, "\n[settings]\n{settings}")?;
        self.run("cluster up").map(drop)
    }

    /// What the running processes have counted. All nodes must be up.
    pub fn times(&self, counter: &str) -> Result<u64> {
        self.status()?.nodes.iter().map(|node| node.times(counter)).sum()
    }

    pub fn run(&self, arguments: &str) -> Result<Vec<u8>> {
        let output = self.command(arguments).output();
        let output = output.with_context(|| format!("cannot run {}", self.program.display()))?;
        ensure!(output.status.success(), "harbor {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    }

    /// The same, in the background.
    pub fn begin(&self, arguments: &str) -> Result<Process> {
        Process::spawn(self.command(arguments).stdout(Stdio::null()).stderr(Stdio::piped()))
    }

    /// Starts a node from another file than the cluster's own. No `harbor cluster` command knows of that process.
    pub fn start_from(&self, file: &Path, node: NodeId) -> Result<Process> {
        let name = file.file_stem().unwrap_or_default().display();
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.dir.join(format!("logs/{name}-{node}.log")))?;
        let mut command =
            self.command(&format!("node --id {node} --die-with {} --config", std::process::id()));
        Process::spawn(command.arg(file).stderr(log))
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(arguments.split(' ')).env("HARBOR_DIR", &self.dir);
        self.shim.iter().for_each(|shim| shim.preload(&mut command));
        command
    }

    pub fn shim(&self) -> Result<&Shim> {
        self.shim.as_ref().context("the nodes were started without the shim")
    }

    pub fn status(&self) -> Result<Status> {
        Ok(serde_json::from_slice(&self.run("status --json")?)?)
    }

    pub fn start(&self, node: NodeId) -> Result<()> {
        self.run(&format!("cluster start --node {node}")).map(drop)
    }

    /// By SIGTERM, as the runbook says. Returns once the process has ended.
    pub fn stop(&self, node: &Node) -> Result<()> {
        let pid = node.pid.and_then(|pid| Pid::from_raw(pid.cast_signed())).context("it has no process")?;
        kill_process(pid, Signal::TERM)?;
        let began = Instant::now();
        while self.status()?.nodes.iter().any(|now| now.pid == node.pid) {
            ensure!(began.elapsed() < STOPS_WITHIN, "node {} does not stop", node.id);
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Applies a fault to all of `nodes` at once. If they are isolated, each run of consecutive ids forms an island.
    pub fn apply_fault(&self, action: &str, nodes: &[NodeId]) -> Result<()> {
        self.run_all(targets(nodes).iter().map(|target| format!("cluster fault {action} {target}")))
    }

    /// Delays what they send, and what they are sent.
    pub fn slow(&self, delay_ms: u32, nodes: &[NodeId]) -> Result<()> {
        self.apply_fault(&format!("--delay-ms {delay_ms} slow"), nodes)
    }

    /// Cuts the links between two groups, and no other.
    pub fn sever(&self, these: &[NodeId], those: &[NodeId]) -> Result<()> {
        let (these, those) = (targets(these), targets(those));
        let pairs = these.iter().flat_map(|a| those.iter().map(move |b| (a, b)));
        self.run_all(pairs.map(|(a, b)| format!("cluster fault isolate {a} --from {b}")))
    }

    fn run_all(&self, commands: impl Iterator<Item = String>) -> Result<()> {
        thread::scope(|scope| {
            let runs = Vec::from_iter(commands.map(|command| scope.spawn(move || self.run(&command))));
            runs.into_iter()
                .try_for_each(|run| run.join().expect("running a command does not panic").map(drop))
        })
    }

    pub fn heal(&self) -> Result<()> {
        self.run("cluster fault heal").map(drop)
    }

    /// Lines of the nodes' logs that tell of a panic.
    pub fn panics(&self) -> Result<Vec<String>> {
        let mut panics = Vec::new();
        for log in fs::read_dir(self.dir.join("logs"))? {
            let path = log?.path();
            let bytes = fs::read(&path)?;
            let text = String::from_utf8_lossy(&bytes);
            let lines = text.lines().filter(|line| line.contains("panicked"));
            panics.extend(lines.map(|line| format!("{}: {line}", path.display())));
        }
        Ok(panics)
    }
}

/// One for each run of consecutive ids.
fn targets(nodes: &[NodeId]) -> Vec<String> {
    let mut nodes = nodes.to_vec();
    nodes.sort_unstable();
    let runs = nodes.chunk_by(|a, b| a + 1 == *b);
    runs.map(|run| format!("nodes:{}-{}", run[0], run[run.len() - 1] + 1)).collect()
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Waiting closes its input first. If that fails there is nothing more to try.
        let _ = self.undertaker.wait();
    }
}
