//! A node's process, found again from its pid file.
//!
//! Pids are recycled, so the file also says when the process started, and in which boot of the machine. We
//! open a pidfd first and compare afterwards: a signal sent through it then reaches that process or none.
//! It names its own folder too, so that a copy of the file names no process.

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};
use std::ffi::OsStr;
use std::io::Write;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

pub struct Process {
    pid: u32,
    handle: OwnedFd,
}

impl Process {
    /// For [`Process::spawn`]. A shell holds the program back until its pid file is written, so that a launcher which
    /// is interrupted leaves no process that nobody can find.
    pub fn command(program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", r#"read -r go && exec "$0" "$@" </dev/null"#]).arg(program).stdin(Stdio::piped());
        command
    }

    pub fn spawn(command: Command, pid_file: &Path) -> Result<()> {
        let mut child = spawn_from_lasting_thread(command).context("cannot start a process")?;
        let identity = identity(child.id()).context("cannot read /proc; local clusters need Linux")?;
        let folder = folder_of(pid_file).context("cannot find the folder for pid files")?;
        fs::write(pid_file, format!("{}\n{identity}\n{folder}\n", child.id()))
            .with_context(|| format!("cannot write {}", pid_file.display()))?;
        Ok(child.stdin.take().context("it is not from `Process::command`")?.write_all(b"\n")?)
    }

    /// `None` unless the process that the file names is still there, running or paused.
    pub fn find(pid_file: &Path) -> Option<Process> {
        let text = fs::read_to_string(pid_file).ok()?;
        let mut lines = text.lines();
        let (pid, recorded, folder) = (lines.next()?, lines.next()?, folder_of(pid_file)?);
        if lines.any(|written_in| written_in != folder) {
            return None;
        }
        let pid: u32 = pid.parse().ok()?;
        let handle = pidfd_open(Pid::from_raw(pid.try_into().ok()?)?, PidfdFlags::empty()).ok()?;
        let process = Process { pid, handle };
        (identity(pid)? == recorded && !process.exits_by(Instant::now())).then_some(process)
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn signal(&self, signal: Signal) {
        // It can only fail if the process has just exited, and then nothing is left to do.
        let _ = pidfd_send_signal(&self.handle, signal);
    }

    /// Once this is true every thread is gone, and so the node's ports and its data directory are free.
    pub fn exits_by(&self, deadline: Instant) -> bool {
        let exited = loop {
            let left = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
            match poll(&mut [PollFd::new(&self.handle, PollFlags::IN)], left.as_ref()) {
                Err(rustix::io::Errno::INTR) => continue,
                ready => break ready == Ok(1),
            }
        };
        if exited {
            // Reaps it, if it is our child.
            let _ = waitid(WaitId::PidFd(self.handle.as_fd()), WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
        }
        exited
    }

    /// A signal takes effect only when one thread next runs, and on a busy machine the others carry on until then.
    pub fn stops_by(&self, deadline: Instant) -> bool {
        while !self.stands_still() && !self.exits_by(Instant::now() + Duration::from_millis(1)) {
            if Instant::now() >= deadline {
                return false;
            }
        }
        true
    }

    /// A thread that waits for the disk will stop before it does anything more.
    fn stands_still(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
        let ids = threads.filter_map(|thread| thread.file_name().to_str()?.parse().ok());
        let states = Vec::from_iter(ids.filter_map(|id| stat_field(id, 3)));
        let any = |wanted: &str| states.iter().any(|state| state == wanted);
        any("T") && !any("R") && !any("S")
    }

    pub fn is_paused(&self) -> bool {
        stat_field(self.pid, 3).is_some_and(|state| state == "T")
    }
}

/// Processor time that a process has used so far, over all its threads.
pub fn cpu_time(pid: u32) -> Option<Duration> {
    let ticks = |field| stat_field(pid, field)?.parse::<u64>().ok();
    Some(Duration::from_millis((ticks(14)? + ticks(15)?) * 1000 / rustix::param::clock_ticks_per_second()))
}

/// Unlike its path, this stays the same if the folder is renamed.
fn folder_of(pid_file: &Path) -> Option<String> {
    let folder = pid_file.parent()?.metadata().ok()?;
    Some(format!("in folder {} of device {}", folder.ino(), folder.dev()))
}

fn identity(pid: u32) -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Some(format!("started at tick {} of boot {}", stat_field(pid, 22)?, boot.trim()).trim_end().to_owned())
}

/// Fields are numbered as in proc(5). The second is the program's name, which may hold anything.
fn stat_field(pid: u32, field: usize) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(stat.rsplit_once(')')?.1.split_whitespace().nth(field - 3)?.to_owned())
}

/// To Linux, the parent that a child dies with is the *thread* that started it. This one never ends.
fn spawn_from_lasting_thread(command: Command) -> io::Result<Child> {
    type Job = (Command, mpsc::SyncSender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::SyncSender<Job>> = LazyLock::new(|| {
        let (sender, jobs) = mpsc::sync_channel::<Job>(0);
        thread::spawn(move || {
            for (mut command, reply) in jobs {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });
    let (reply, child) = mpsc::sync_channel(1);
    SPAWNER.send((command, reply)).expect("the spawner never ends");
    child.recv().expect("the spawner answers every job")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_that_was_told_to_stop_stands_still() {
        let dir = tempfile::tempdir().unwrap();
        let (pid_file, mut sleep) = (dir.path().join("sleep.pid"), Process::command("sleep"));
        sleep.arg("60");
        Process::spawn(sleep, &pid_file).unwrap();
        let process = Process::find(&pid_file).expect("it has just started");

        let unasked = process.stops_by(Instant::now() + Duration::from_millis(20));
        process.signal(Signal::STOP);
        let asked = process.stops_by(Instant::now() + Duration::from_secs(30)) && process.is_paused();

        process.signal(Signal::KILL);
        assert!(process.exits_by(Instant::now() + Duration::from_secs(30)));
        assert!(!unasked && asked);
    }

    /// As if the launcher were interrupted before it had written the file.
    #[test]
    fn a_program_runs_only_once_it_can_be_found() {
        let dir = tempfile::tempdir().unwrap();
        let (trace, mut touch) = (dir.path().join("trace"), Process::command("touch"));
        touch.arg(&trace);
        assert!(Process::spawn(touch, &dir.path().join("missing/touch.pid")).is_err());
        thread::sleep(Duration::from_millis(500));
        assert!(!trace.exists());
    }

    #[test]
    fn a_recycled_pid_is_not_mistaken_for_the_node() {
        let dir = tempfile::tempdir().unwrap();
        let (real, stale) = (dir.path().join("real.pid"), dir.path().join("stale.pid"));
        let mut sleep = Process::command("sleep");
        sleep.arg("60");
        Process::spawn(sleep, &real).unwrap();
        let process = Process::find(&real).expect("it has just started");

        fs::write(&stale, fs::read_to_string(&real).unwrap().replace("tick ", "tick 1")).unwrap();
        let mistaken = Process::find(&stale).is_some();

        process.signal(Signal::KILL);
        assert!(process.exits_by(Instant::now() + Duration::from_secs(30)));
        assert!(!mistaken);
        assert!(Process::find(&real).is_none());
    }
}
