//! Bad disks and wrong clocks for running nodes, through a library that they preload (`shim.c`).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::history::NodeId;

const KNOBS: u64 = 5;
const MOST_NODES: u64 = 1 << 16;

pub struct Shim {
    library: PathBuf,
    /// Every node's knobs, by id. They outlast its process.
    knobs: PathBuf,
}

/// At zero, all is well.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Knob {
    Hung,
    Full,
    SyncMs,
    ReadNsEachByte,
    ClockS,
}

impl Shim {
    pub fn build(dir: &Path) -> Result<Self> {
        let (source, shim) =
            (dir.join("shim.c"), Shim { library: dir.join("shim.so"), knobs: dir.join("knobs") });
        fs::write(&source, include_str!("shim.c"))?;
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-O1", "-o"]).args([&shim.library, &source]).arg("-ldl");
        ensure!(cc.status().context("cannot run cc")?.success(), "cannot compile {}", source.display());
        File::create(&shim.knobs)?.set_len(MOST_NODES * KNOBS * 8)?;
        Ok(shim)
    }

    pub fn preload(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("AUDIT_SHIM", &self.knobs);
    }

    pub fn turn(&self, node: NodeId, knob: Knob, to: i64) -> Result<()> {
        let at = (u64::from(node) * KNOBS + knob as u64) * 8;
        Ok(File::options().write(true).open(&self.knobs)?.write_all_at(&to.to_ne_bytes(), at)?)
    }
}
