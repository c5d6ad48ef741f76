//! A node, a guest or an operator's command that the audit has started itself. It is killed when it is dropped.

use std::io;
use std::process::{Child, Command, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

const STEP: Duration = Duration::from_millis(3);
/// Some minutes of running.
const MOST_STEPS: u32 = 40_000;

pub struct Process {
    child: Child,
    is_frozen: bool,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
        Ok(Process { child, is_frozen: false })
    }

    pub fn has_ended(&mut self) -> Result<bool> {
        Ok(self.child.try_wait()?.is_some())
    }

    /// Unless it has ended.
    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        if !self.has_ended()? {
            kill_process(Pid::from_child(&self.child), signal)?;
            self.is_frozen = signal == Signal::STOP;
        }
        Ok(())
    }

    /// Lets it run for a few milliseconds, so many times, and leaves it frozen.
    pub fn step(&mut self, times: u32) -> Result<()> {
        self.signal(Signal::CONT)?;
        sleep(STEP * times);
        self.signal(Signal::STOP)
    }

    /// Freezes it at a certain stage, however fast the machine is; unless it ends first.
    pub fn step_until(&mut self, mut has_come: impl FnMut() -> bool) -> Result<()> {
        for steps in 0.. {
            self.step(1)?;
            if self.has_ended()? || has_come() {
                break;
            }
            ensure!(steps < MOST_STEPS, "a command makes no progress");
        }
        Ok(())
    }

    pub fn wait(&mut self, limit: Duration) -> Result<ExitStatus> {
        let began = Instant::now();
        loop {
            match self.child.try_wait()? {
                Some(status) => return Ok(status),
                None => ensure!(began.elapsed() < limit, "a process has not ended in {limit:?}"),
            }
            sleep(Duration::from_millis(10));
        }
    }

    /// Lets a command run to its end. The inner error is what it said, if it failed.
    pub fn finish(mut self, limit: Duration) -> Result<Result<(), String>> {
        // A command takes this signal to mean that it was suspended, which ends the operator's word.
        if self.is_frozen {
            self.signal(Signal::CONT)?;
        }
        let status = self.wait(limit)?;
        let said = io::read_to_string(self.child.stderr.take().context("it is no command")?)?;
        Ok(if status.success() { Ok(()) } else { Err(said) })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // It may have ended already.
        let _ = (self.child.kill(), self.child.wait());
    }
}
