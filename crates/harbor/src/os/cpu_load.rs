//! How full the processors are: the cores that the process's main thread may run on, and its container's quota if it has one.

use harbor_core::Time;
use rustix::thread::{CpuSet, sched_getaffinity};
use std::fs::read_to_string;
use std::path::{Path, PathBuf};

pub(crate) struct CpuLoad {
    quota: Option<Quota>,
    cores: Ticks,
    /// When the quota was last read, and the microseconds used until then.
    spent: Option<(Time, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    idle: u64,
    all: u64,
}

/// A control group that may use only so many cores' time, however many are idle.
#[derive(Debug, PartialEq)]
struct Quota {
    cores: f64,
    usage: UsageFile,
}

#[derive(Debug, PartialEq)]
enum UsageFile {
    /// `cpuacct.usage`, in nanoseconds.
    V1(PathBuf),
    /// `cpu.stat`.
    V2(PathBuf),
}

impl CpuLoad {
    pub fn new() -> CpuLoad {
        let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
        CpuLoad {
            quota: Quota::tightest(Path::new("/sys/fs/cgroup"), &groups),
            cores: Ticks::default(),
            spent: None,
        }
    }

    /// The share that was in use since the last call, of whichever was fuller.
    pub fn read(&mut self, now: Time) -> Option<f64> {
        let before = std::mem::replace(&mut self.cores, Ticks::read().unwrap_or_default());
        [self.cores.busy_since(before), self.read_quota(now)].into_iter().flatten().reduce(f64::max)
    }

    fn read_quota(&mut self, now: Time) -> Option<f64> {
        let quota = self.quota.as_ref()?;
        let spent = quota.usage.read_us()?;
        let (then, before) = self.spent.replace((now, spent)).filter(|&(then, _)| then < now)?;
        Some(spent.saturating_sub(before) as f64 / (now - then).as_micros() as f64 / quota.cores)
    }
}

impl Ticks {
    fn read() -> Option<Ticks> {
        let allowed = sched_getaffinity(Some(rustix::process::getpid())).ok()?;
        let stat = read_to_string("/proc/stat").ok()?;
        Some(Ticks::parse(&stat, |core| core < CpuSet::MAX_CPU && allowed.is_set(core)))
    }

    /// Time that the host gave to others counts as busy: it was not to be had.
    fn parse(stat: &str, is_ours: impl Fn(usize) -> bool) -> Ticks {
        let cores = stat.lines().map_while(|line| line.strip_prefix("cpu")?.split_once(' '));
        let mut ticks = Ticks::default();
        for (_, fields) in cores.filter(|(core, _)| core.parse().is_ok_and(&is_ours)) {
            // user, nice, system, idle, iowait, irq, softirq, steal
            for (field, count) in fields.split(' ').take(8).flat_map(str::parse::<u64>).enumerate() {
                ticks.idle += if matches!(field, 3 | 4) { count } else { 0 };
                ticks.all += count;
            }
        }
        ticks
    }

    fn busy_since(self, before: Ticks) -> Option<f64> {
        let all = self.all.checked_sub(before.all).filter(|&all| all > 0 && before.all > 0)?;
        Some(1.0 - self.idle.saturating_sub(before.idle) as f64 / all as f64)
    }
}

impl Quota {
    /// Among this process's `groups` and all above them. A container may see its own group as the top one.
    fn tightest(mount: &Path, groups: &str) -> Option<Quota> {
        let paths = groups.lines().filter_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|name| matches!(name, "" | "cpu")).then_some(Path::new(path))
        });
        let quotas = paths.flat_map(Path::ancestors).flat_map(|group| Quota::of(mount, group));
        quotas.min_by(|a, b| a.cores.total_cmp(&b.cores))
    }

    fn of(mount: &Path, group: &Path) -> Option<Quota> {
        let file = |controller: &str, name: &str| mount.join(controller).join(group).join(name);
        let read = |controller, name| read_to_string(file(controller, name)).ok();
        let (limit, usage) = match read("", "cpu.max") {
            Some(limit) => (limit, UsageFile::V2(file("", "cpu.stat"))),
            None => (
                read("cpu", "cpu.cfs_quota_us")? + &read("cpu", "cpu.cfs_period_us")?,
                UsageFile::V1(file("cpuacct", "cpuacct.usage")),
            ),
        };
        // No limit is written as "max", or as -1.
        let mut numbers = limit.split_whitespace().map(|number| number.parse::<u64>().ok());
        let (allowed, period) = (numbers.next()??, numbers.next()??);
        Some(Quota { cores: allowed as f64 / period as f64, usage })
    }
}

impl UsageFile {
    fn read_us(&self) -> Option<u64> {
        match self {
            UsageFile::V1(file) => Some(read_to_string(file).ok()?.trim().parse::<u64>().ok()? / 1000),
            UsageFile::V2(file) => read_to_string(file)
                .ok()?
                .lines()
                .find_map(|line| line.strip_prefix("usage_usec ")?.parse().ok()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_the_node_may_use_count() {
        let stat =
            "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 60 0 20 5 5 0 5 5 7 7\ncpu1 0 0 0 100 0 0 0 0 0 0\nintr 5 5";
        assert_eq!(Ticks::parse(stat, |core| core == 0), Ticks { idle: 10, all: 100 });
        assert_eq!(Ticks::parse(stat, |_| true), Ticks { idle: 110, all: 200 });
        assert!(Ticks::read().is_some_and(|ticks| ticks.all > 0));
    }

    #[test]
    fn the_tightest_quota_counts_in_either_kind_of_control_group() {
        let mount = tempfile::tempdir().unwrap();
        let write = |path: &str, text: &str| {
            let path = mount.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        };
        let share_used = |groups, usage, [before, after]: [&str; 2]| {
            let mut load = CpuLoad { quota: Quota::tightest(mount.path(), groups), ..CpuLoad::new() };
            write(usage, before);
            assert_eq!(load.read_quota(Time(0)), None);
            write(usage, after);
            load.read_quota(Time(1_000_000))
        };
        write("pod/cpu.max", "400000 100000\n");
        write("pod/node/cpu.max", "max 100000\n");
        write("pod/node/threads/cpu.max", "400000 50000\n");
        let stats = ["usage_usec 5\nuser_usec 1\n", "usage_usec 3000005\nuser_usec 2\n"];
        assert_eq!(share_used("0::/pod/node/threads\n", "pod/cpu.stat", stats), Some(0.75));
        assert_eq!(share_used("0::/elsewhere\n", "pod/cpu.stat", stats), None);

        for (group, quota) in [("cpu", "200000\n"), ("cpu/docker", "-1\n"), ("cpu/other", "1000\n")] {
            write(&format!("{group}/cpu.cfs_quota_us"), quota);
            write(&format!("{group}/cpu.cfs_period_us"), "100000\n");
        }
        let groups = "3:cpuset:/other\n2:cpu,cpuacct:/docker/quay\n";
        assert_eq!(share_used(groups, "cpuacct/cpuacct.usage", ["0\n", "1000000000\n"]), Some(0.5));
    }
}
