//! The report, for a person at a terminal.

use super::{FaultReport, Millis, Report, StreamReport};
use std::fmt::{Display, Formatter, Result};

/// Longer lists of nodes or bursts are cut short.
const LISTED: usize = 8;
/// A fault's stall is looked for from just before it until this many seconds after its end.
const AFTERMATH_S: f64 = 3.0;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Report { workload, nodes, cores, duration_s, seed, .. } = self;
        let machine = if self.has_machine() { format!(" on {cores} cores") } else { String::new() };
        write!(f, "{workload}: {nodes} nodes{machine} for {duration_s} s, seed {seed}")?;
        self.settings.iter().try_for_each(|(name, value)| write!(f, ", {name} {value}"))?;
        writeln!(f)?;
        for (name, stream) in &self.streams {
            write!(f, "\n{name}: {stream}")?;
        }
        writeln!(f)?;
        self.faults.iter().try_for_each(|fault| self.write_fault(f, fault))?;
        self.write_costs(f)?;
        writeln!(f)?;
        self.problems
            .iter()
            .try_for_each(|problem| writeln!(f, "PROBLEM: {}", problem.replace('\n', "\n    ")))?;
        if self.problems.is_empty() {
            writeln!(
                f,
                "No node died by itself, no transaction failed but on a fault's targets, and no backlog grew."
            )?;
        }
        match &self.violation {
            Some(violation) => write!(f, "NOT VERIFIED: {violation}"),
            None => {
                let checked = &self.checked;
                write!(f, "Verified: {} transactions are strictly serializable", checked.transactions)?;
                if checked.in_doubt > 0 {
                    write!(
                        f,
                        " ({} of {} in doubt had committed)",
                        checked.in_doubt_applied, checked.in_doubt
                    )?;
                }
                write!(f, ", and every object is there.")
            }
        }
    }
}

impl Report {
    fn write_fault(&self, f: &mut Formatter, fault: &FaultReport) -> Result {
        let nodes = match fault.nodes.len() {
            count if count > LISTED => format!("{count} nodes"),
            _ => format!("nodes {:?}", fault.nodes),
        };
        let roles = if fault.roles.is_empty() { "no role".into() } else { fault.roles.join(", ") };
        write!(
            f,
            "{} at {} s: {nodes} ({roles}), {} objects held",
            fault.action.name(),
            fault.at_s,
            fault.objects_held
        )?;
        let (from, to) = (fault.at_s - 1.0, fault.at_s + fault.for_s.unwrap_or(0.0) + AFTERMATH_S);
        let seconds = self
            .streams
            .values()
            .flat_map(|stream| stream.seconds.iter().take(to.ceil() as usize).skip(from as usize));
        let slowest =
            seconds.map(|second| second.max_ms).try_fold(0.0, |slowest, max| Some(max?.max(slowest)));
        write!(f, "; slowest elsewhere {}", ms(slowest))?;
        match fault.back_after_s {
            Some(seconds) => writeln!(f, "; committing again {seconds:.2} s after its end"),
            None => writeln!(f),
        }
    }

    /// A run on ideal machines has no processor time or memory to report.
    fn has_machine(&self) -> bool {
        self.cores > 0
    }

    fn write_machine_costs(&self, f: &mut Formatter) -> Result {
        writeln!(f, ", {:.0} µs of processor", self.cpu_us_per_commit)?;
        let (rss, disk) = (&self.rss_mb, &self.disk_mb);
        writeln!(
            f,
            "a node:   memory {} MB (largest {}), disk {} MB (largest {})",
            rss.median, rss.max, disk.median, disk.max
        )?;
        for (role, usage) in &self.cpu_by_role {
            writeln!(
                f,
                "  {:>4} as {role:<28} {:>6.2} cores, busiest {:.2}, largest {} MB",
                usage.nodes, usage.cores, usage.busiest_cores, usage.largest_rss_mb
            )?;
        }
        Ok(())
    }

    fn write_costs(&self, f: &mut Formatter) -> Result {
        write!(
            f,
            "a commit: {:.2} objects moved, {:.2} hops each, {:.1} messages in {:.2} packets",
            self.moves_per_commit, self.hops_per_move, self.messages_per_commit, self.packets_per_commit
        )?;
        if self.has_machine() {
            self.write_machine_costs(f)?
        } else {
            writeln!(f)?
        }
        let (views, members) = (self.view_changes, self.fencings);
        writeln!(f, "view changes (roles dealt anew): {views}; fencings (a hub dropped a member): {members}")
    }
}

impl Display for StreamReport {
    fn fmt(&self, f: &mut Formatter) -> Result {
        write!(f, "{} of {} committed", self.committed, self.offered - self.on_faulted_nodes)?;
        if self.bursts.is_empty() {
            write!(f, ", {:.0} a second", self.per_s)?;
        }
        let others = [
            (self.refused, "refused"),
            (self.unanswered, "unanswered"),
            (self.on_faulted_nodes, "more were due on a fault's targets, and are counted apart"),
        ];
        others
            .iter()
            .filter(|(count, _)| *count > 0)
            .try_for_each(|(count, what)| write!(f, "; {count} {what}"))?;
        let latency = &self.latency_ms;
        writeln!(
            f,
            "\n  latency  p50 {}, p99 {}, p99.9 {}, max {}",
            ms(latency.p50),
            ms(latency.p99),
            ms(latency.p999),
            ms(latency.max)
        )?;
        let stages = self
            .stages
            .iter()
            .map(|stage| format!("{} {:.1}/{:.1}", stage.name, stage.mean_ms, stage.p99_ms));
        writeln!(f, "  stages   {} (mean/p99, ms)", stages.collect::<Vec<_>>().join(", "))?;
        writeln!(f, "  retries  {:.3} a commit, {} at most", self.retries.per_commit, self.retries.max)?;
        if !self.bursts.is_empty() {
            let done: Vec<_> = self.bursts.iter().take(LISTED).map(|burst| ms(burst.done_ms)).collect();
            writeln!(
                f,
                "  bursts   done in {}{}",
                done.join(", "),
                if self.bursts.len() > LISTED { ", ..." } else { "" }
            )?;
        }
        Ok(())
    }
}

fn ms(latency: Millis) -> String {
    latency.map_or("never".into(), |ms| format!("{ms:.1} ms"))
}
