//! The data path with no handling of faults: the floor that Harbor is measured against. See `journal/floor.md`.
//! The parent makes the sockets, starts the processes, measures, checks, and prints one line.

mod base;
mod config;
mod hub;
mod lender;
mod link;
mod member;
mod root;

use base::*;
use config::*;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::IntoRawFd;
use std::sync::atomic::Ordering::SeqCst;

fn inherited(socket: impl IntoRawFd) -> i32 {
    let fd = socket.into_raw_fd();
    unsafe { libc::fcntl(fd, libc::F_SETFD, 0) };
    fd
}

fn pair(listener: &TcpListener, unix: bool) -> (i32, i32) {
    if unix {
        let (a, b) = std::os::unix::net::UnixStream::pair().unwrap();
        return (inherited(a), inherited(b));
    }
    let (a, b) = (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
    a.set_nodelay(true).and(b.set_nodelay(true)).unwrap();
    (inherited(a), inherited(b))
}

fn cores() -> Vec<usize> {
    let mut set = unsafe { std::mem::zeroed() };
    unsafe { libc::sched_getaffinity(0, size_of::<libc::cpu_set_t>(), &mut set) };
    (0..1024).filter(|&core| unsafe { libc::CPU_ISSET(core, &set) }).collect()
}

fn child(config: &Config, index: usize) -> ! {
    let (cores, holds_role) = (cores(), index >= config.nodes);
    let cell = if holds_role { index - config.nodes } else { index / config.cell };
    let (own, mut set) = (config.hub_cores, unsafe { std::mem::zeroed() });
    let mine = match config.pin.as_str() {
        "cell" => &cores[cell % cores.len()..][..1],
        "trio" if cell < config.cells() => {
            cores.chunks(cores.len() * SITES / config.cells()).nth(cell % (config.cells() / SITES)).unwrap()
        }
        "pair" => &cores[(2 * cell + holds_role as usize) % cores.len()..][..1],
        "hubs" if cell == config.cells() => &cores[own..][..1],
        "hubs" if holds_role => &cores[cell % own..][..1],
        "hubs" => &cores[own + 1..],
        _ => &cores,
    };
    unsafe {
        mine.iter().for_each(|&core| libc::CPU_SET(core, &mut set));
        libc::sched_setaffinity(0, size_of::<libc::cpu_set_t>(), &set);
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
        libc::prctl(libc::PR_SET_TIMERSLACK, 1);
        if !holds_role && config.policy == "batch" {
            assert_eq!(0, libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()));
        }
        if holds_role && config.nice != 0 {
            assert_eq!(0, libc::setpriority(libc::PRIO_PROCESS, 0, config.nice));
        }
    }
    match holds_role {
        false => member::run(config, index),
        true if cell < config.cells() => hub::run(config, cell),
        true => root::run(config),
    }
}

/// Time by role (members, hubs, root), wake-ups and packets; then these cores' busy, niced, stolen and total time.
fn meter(config: &Config, pids: &[i32]) -> [f64; 9] {
    let mut sums = [0.0; 9];
    for (index, (&pid, process)) in pids.iter().zip(&shared().processes).enumerate() {
        let mut id = 0;
        unsafe { libc::clock_getcpuclockid(pid, &mut id) };
        sums[(index >= config.nodes) as usize + (index == pids.len() - 1) as usize] += clock(id) as f64 / 1e3;
        sums[3] += process.wakes.load(SeqCst) as f64;
        sums[4] += process.packets.load(SeqCst) as f64;
    }
    let stat = std::fs::read_to_string("/proc/stat").unwrap();
    for core in cores() {
        let line = stat.lines().find(|line| line.starts_with(&format!("cpu{core} "))).unwrap();
        let t =
            Vec::from_iter(line.split(' ').skip(1).take(8).map(|field| field.parse::<f64>().unwrap() * 1e4));
        let parts = [t[0] + t[2] + t[5] + t[6], t[1], t[7], t.iter().sum()];
        sums[5..].iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
    }
    sums
}

/// Rebuilds one block from the last k members' fragments, all of which are parity.
fn block_decodes(config: &Config) -> bool {
    let (processes, k, nodes) = (&shared().processes, config.k(), config.nodes);
    let parity = (nodes - k..nodes)
        .map(|member| (member - k, &processes[member].fragment.1[..processes[member].fragment.0]));
    let Ok(rows) = reed_solomon_simd::decode(k, nodes - k, [(0, [0u8; 0]); 0], parity) else { return false };
    let block = Vec::from_iter((0..k).flat_map(|row| rows[&row].clone()));
    crc32fast::hash(&block[..processes[nodes].fragment.0]).to_le_bytes() == processes[nodes].fragment.1[..4]
}

fn quantile<'a>(samples: impl Iterator<Item = &'a Sample>, q: f64) -> f64 {
    let mut waits = Vec::from_iter(
        samples.map(|s| if s.acked == u32::MAX { f64::INFINITY } else { (s.acked - s.due) as f64 / 1e3 }),
    );
    let at = (waits.len() as f64 * q) as usize;
    if waits.is_empty() { f64::NAN } else { *waits.select_nth_unstable_by(at, f64::total_cmp).1 }
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let config = &Config::parse(&args);
    if let Ok(index) = std::env::var("SKELETON_CHILD") {
        child(config, index.parse().unwrap());
    }
    unsafe {
        libc::dup2(libc::memfd_create(c"skeleton".as_ptr(), 0), SHARED_FD);
        libc::ftruncate(SHARED_FD, size_of::<Shared>() as i64);
    }
    if config.disk > 0 {
        std::fs::create_dir_all(&config.dir).unwrap();
    }
    let (nodes, cell, cells, began) = (config.nodes, config.cell, config.cells(), now());
    let (listener, processes, lane) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), &mut shared().processes, cell + cells + 1);
    for member in 0..nodes {
        for l in 0..config.lanes as usize {
            (processes[member].fds[l], processes[nodes + member / cell].fds[l * lane + member % cell]) =
                pair(&listener, config.link != "tcp");
        }
        let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
        udp.set_nonblocking(true).unwrap();
        shared().ports[member] = udp.local_addr().unwrap().port();
        processes[member].udp = inherited(udp);
        unsafe {
            libc::setsockopt(
                processes[member].udp,
                libc::SOL_SOCKET,
                libc::SO_RCVBUF,
                (&(4i32 << 20) as *const i32).cast(),
                4,
            )
        };
    }
    for a in 0..cells {
        (processes[nodes + a].fds[cell + cells], processes[nodes + cells].fds[a]) = pair(&listener, false);
        for (b, l) in (0..a).flat_map(|b| (0..config.lanes as usize).map(move |l| (b, l))) {
            (processes[nodes + a].fds[l * lane + cell + b], processes[nodes + b].fds[l * lane + cell + a]) =
                pair(&listener, false);
        }
    }
    // Each is a fresh program, with its own random addresses.
    let spawn = |index: usize| {
        std::process::Command::new(std::env::current_exe().unwrap())
            .args(&args)
            .env("SKELETON_CHILD", index.to_string())
            .spawn()
            .unwrap()
    };
    let mut children = Vec::from_iter((0..=nodes + cells).rev().map(spawn));
    children.reverse();
    let pids = Vec::from_iter(children.iter().map(|child| child.id() as i32));
    let wait_for = |ms: u64, done: &dyn Fn() -> bool| {
        let deadline = now() + ms * MS;
        while !done() && now() < deadline {
            sleep_until(now() + 5 * MS);
        }
        done()
    };
    assert!(
        wait_for(15_000, &|| shared().ready.load(SeqCst) as usize == pids.len()),
        "some process did not start"
    );
    let start = now() + 60 * MS;
    shared().start.store(start, SeqCst);
    let (from, to) = (start + config.warm_ms * MS, start + (config.warm_ms + config.run_ms) * MS);
    sleep_until(from);
    let before = meter(config, &pids);
    let stalled = match config.stall.as_str() {
        "all" => &pids[..],
        "root" => &pids[nodes + cells..],
        "hub" => &pids[nodes + cells / 2..][..1],
        _ => &[],
    };
    for (at, signal) in [(500, libc::SIGSTOP), (500 + config.stall_ms, libc::SIGCONT)] {
        sleep_until(from + at * MS);
        stalled.iter().for_each(|&pid| _ = unsafe { libc::kill(pid, signal) });
    }
    sleep_until(to);
    let after = meter(config, &pids);
    let drained = wait_for(config.drain_ms, &|| {
        processes[..nodes].iter().all(|process| process.drained.load(SeqCst) == 1)
    });
    shared().stop.store(1, SeqCst);
    wait_for(1000, &|| processes[..nodes].iter().all(|process| process.reported.load(SeqCst) == 1));
    shared().stop.store(2, SeqCst);
    let reported = drained
        && wait_for(3000, &|| {
            processes[..pids.len()].iter().all(|process| process.reported.load(SeqCst) == 1)
        });
    children.iter_mut().for_each(|child| _ = child.kill());

    let all = Vec::from_iter(
        processes[..nodes].iter().flat_map(|process| &process.samples.1[..process.samples.0]).copied(),
    );
    let (hubs, root) = (&processes[nodes..nodes + cells], &processes[nodes + cells]);
    let right = hubs.iter().map(|hub| hub.held).sum::<u64>() == config.objects() as u64
        && hubs.iter().map(|hub| hub.versions).sum::<u64>() == root.versions
        && hubs.iter().fold(0, |digest, hub| digest ^ hub.digest) == root.digest
        && all.len() as u64 == root.held
        && block_decodes(config);
    let window = (config.warm_ms * 1000) as u32..((config.warm_ms + config.run_ms) * 1000) as u32;
    let samples = Vec::from_iter(all.iter().filter(|s| window.contains(&s.due)).copied());
    let commits = all.iter().filter(|s| window.contains(&s.acked)).count() as f64;
    let spent: [f64; 9] = std::array::from_fn(|i| after[i] - before[i]);
    let acked = Vec::from_iter(samples.iter().filter(|s| s.acked != u32::MAX));
    let mean = |stage: fn(&Sample) -> u32| {
        acked.iter().map(|s| stage(s) as f64).sum::<f64>() / 1e3 / acked.len() as f64
    };
    let tail = |stage: fn(&Sample) -> u32| {
        let mut times = Vec::from_iter(acked.iter().map(|s| stage(s)).chain([0]));
        *times.select_nth_unstable(acked.len() * 99 / 100).1 as f64 / 1e3
    };
    let seconds = config.run_ms as f64 / 1e3;
    print!(
        "{} | p50 {:.1} p99 {:.1} p99.9 {:.1} | us {:.1} (members {:.1} hubs {:.1} root {:.1}) cores' {:.1} | k/s {:.0} | steal {:.1}% niced {:.1}% | wakes {:.2} packets {:.2} | means {:.1}+{:.1}+{:.1} p99s {:.1}+{:.1}+{:.1}",
        args.join(" "),
        quantile(samples.iter(), 0.5),
        quantile(samples.iter(), 0.99),
        quantile(samples.iter(), 0.999),
        spent[..3].iter().sum::<f64>() / commits,
        spent[0] / commits,
        spent[1] / commits,
        spent[2] / commits,
        spent[5] / commits,
        commits / seconds / 1e3,
        100.0 * spent[7] / spent[8],
        100.0 * spent[6] / spent[8],
        spent[3] / commits,
        spent[4] / commits,
        mean(|s| s.asked - s.due),
        mean(|s| s.ran - s.asked),
        mean(|s| s.acked - s.ran),
        tail(|s| s.asked - s.due),
        tail(|s| s.ran - s.asked),
        tail(|s| s.acked - s.ran),
    );
    if config.zipf > 0.0 {
        let hottest = || samples.iter().filter(|s| s.rank == 0);
        print!(
            " | hottest {:.0}/s p99 {:.1} cold p99 {:.1}",
            hottest().count() as f64 / seconds,
            quantile(hottest(), 0.99),
            quantile(samples.iter().filter(|s| s.rank >= 1000), 0.99)
        );
    }
    if !stalled.is_empty() {
        let quarters = window.step_by(250_000).map(|at| {
            format!("{:.0}", quantile(samples.iter().filter(|s| (at..at + 250_000).contains(&s.due)), 0.99))
        });
        print!(" | p99 by 250 ms: {}", Vec::from_iter(quarters).join(" "));
    }
    children.iter_mut().for_each(|child| _ = child.wait());
    println!(
        " | {} in {:.1} s",
        if !reported {
            "NOT DRAINED"
        } else if right {
            "checked"
        } else {
            "WRONG"
        },
        (now() - began) as f64 / 1e9
    );
}
