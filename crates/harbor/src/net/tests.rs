//! Links on real sockets, with no node behind them.

use super::*;
use crate::config::{Network, RoundTrips, Secret};
use crate::os::Events;
use harbor_core::Format;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

/// One end, and all that it has been told: packets by their number, and breaks as `None`.
struct End {
    net: Net,
    epoll: Arc<Epoll>,
    clock: Clock,
    resolved: mpsc::Receiver<Resolved>,
    heard: Vec<Option<u64>>,
    batches: Vec<harbor_core::Batch>,
    handshakes: Vec<bool>,
}

/// Each test has loopback addresses of its own, so a port stays free while its node is down.
fn cluster() -> Config {
    cluster_of(2)
}

fn cluster_of(nodes: u16) -> Config {
    static NEXT: LazyLock<AtomicU16> = LazyLock::new(|| fastrand::u16(256..60_000).into());
    let [high, low] = NEXT.fetch_add(1, Ordering::Relaxed).to_be_bytes();
    let node = |id| NodeConfig {
        peer: Some(format!("127.{high}.{low}.{}:7100", id + 1)),
        site: id,
        ..NodeConfig::new(NodeId(id), "")
    };
    let mut config = Config::new((0..nodes).map(node).collect());
    config.settings.local_sockets = Some(false);
    config
}

/// One cluster that talks TCP, and one that talks over Unix sockets.
fn both_kinds() -> [Config; 2] {
    let mut local = cluster();
    local.settings.local_sockets = None;
    [cluster(), local]
}

/// Packets are opaque, so this spells one out: sender, generation, `Body::Data`, view, number, no messages.
fn packet(number: u64) -> Packet {
    postcard::from_bytes(&postcard::to_stdvec(&(Incarnation(number), 1u64, 1u8, 1u64, 0u64, 0u8)).unwrap())
        .unwrap()
}

fn frame_of(number: u64) -> Vec<u8> {
    let mut frame = link::PacketFrame::new(packet(number), None).unwrap();
    frame.seal();
    frame.head.to_vec()
}

fn number(packet: &Packet) -> u64 {
    postcard::from_bytes::<Incarnation>(&postcard::to_stdvec(packet).unwrap()).unwrap().0
}

impl End {
    fn new(config: &Config, id: u16) -> End {
        let (epoll, (answers, resolved)) = (Arc::new(Epoll::new().unwrap()), mpsc::channel());
        let (node, incarnation) = (config.node(NodeId(id)).unwrap(), Incarnation(fastrand::u64(..)));
        let clock = Clock::start();
        let net =
            Net::new(Arc::new(config.clone()), node, incarnation, epoll.clone(), clock, move |answer| {
                drop(answers.send(answer))
            });
        End {
            net: net.unwrap(),
            epoll,
            clock,
            resolved,
            heard: Vec::new(),
            batches: Vec::new(),
            handshakes: Vec::new(),
        }
    }

    fn peer(&self) -> NodeId {
        NodeId(1 - self.net.me.id.0)
    }

    fn send(&mut self, number: u64) {
        self.net.send(self.clock.now(), self.peer(), packet(number), |_| None);
        self.net.flush(self.clock.now());
    }

    fn step(&mut self) {
        self.step_within(Duration::from_micros(50));
    }

    fn step_within(&mut self, timeout: Duration) {
        let mut events = Events::with_capacity(16);
        self.epoll.wait(&mut events, Some(timeout));
        let now = self.clock.now();
        self.net.expect(&mut events);
        events.iter().for_each(|(token, readiness)| self.net.ready(now, token, readiness));
        self.resolved.try_iter().for_each(|answer| self.net.resolved(now, answer));
        self.net.flush(now);
        self.net.events.retain(|event| {
            if let Event::Handshake(.., goes_on) = event {
                self.handshakes.push(*goes_on);
            }
            !matches!(event, Event::Unfinished(_) | Event::Handshake(..))
        });
        self.heard.extend(self.net.events.drain(..).map(|event| match event {
            Event::Packet(_, mut packet) => {
                self.batches.extend(packet.batch_mut().map(std::mem::take).filter(|batch| !batch.is_empty()));
                Some(number(&packet))
            }
            Event::Broken(..) | Event::Unfinished(_) | Event::Handshake(..) => None,
        }));
    }

    fn was_greeted(&self) -> bool {
        self.net.links.values().any(|link| link.receiving.is_some())
    }

    fn refusal(&self) -> &str {
        self.net.refusal.as_ref().map_or("", |(_, reason)| reason)
    }
}

#[track_caller]
fn run_until(a: &mut End, b: &mut End, done: impl Fn(&End, &End) -> bool) {
    let start = Instant::now();
    while !done(a, b) {
        assert!(
            start.elapsed() < Duration::from_secs(30),
            "stuck after {:?} and {:?}",
            a.heard.last(),
            b.heard.last()
        );
        a.step();
        b.step();
    }
}

fn with_tls(config: &mut Config) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    config.tls = Some(tls::generate(config, dir.path()).unwrap());
    dir
}

#[test]
fn one_connection_serves_both_directions() {
    let config = cluster();
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    a.send(1);
    run_until(&mut a, &mut b, |_, b| b.heard == [Some(1)]);
    b.send(2);
    run_until(&mut a, &mut b, |a, _| a.heard == [Some(2)]);
    assert_eq!((a.net.connection_count(), b.net.connection_count()), (1, 1));
}

#[test]
fn backlogs_arrive_whole_and_in_order_when_both_dial_at_once() {
    for (tls, mut config) in
        [false, true].into_iter().flat_map(|tls| both_kinds().map(|config| (tls, config)))
    {
        let _certificates = tls.then(|| with_tls(&mut config));
        let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
        // Several times what the kernel will buffer.
        let count = 500_000;
        for number in 0..count {
            a.net.send(Time(0), NodeId(1), packet(number), |_| None);
            b.net.send(Time(0), NodeId(0), packet(number), |_| None);
        }
        run_until(&mut a, &mut b, |a, b| a.heard.len().min(b.heard.len()) as u64 >= count);
        assert!([a, b].iter().all(|end| end.heard.iter().copied().eq((0..count).map(Some))));
    }
}

#[test]
fn messages_of_any_length_arrive_unchanged_and_no_later_read_overwrites_them() {
    for (tls, mut config) in
        [false, true].into_iter().flat_map(|tls| both_kinds().map(|config| (tls, config)))
    {
        let _certificates = tls.then(|| with_tls(&mut config));
        let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
        let (mut rng, mut sent) = (fastrand::Rng::with_seed(3), Vec::new());
        for number in 0..300 {
            let most = 1 << rng.u8(..21);
            let (mut packet, mut messages) = (packet(number), vec![0; rng.usize(1..=most)]);
            rng.fill(&mut messages);
            *packet.batch_mut().unwrap() = messages[..].into();
            sent.push(messages);
            a.net.send(Time(0), NodeId(1), packet, |_| None);
            // The first come alone or in twos and threes, and the rest are more than the socket takes at once.
            if number < 150 && rng.bool() || number == 299 {
                run_until(&mut a, &mut b, |_, b| b.batches.len() == sent.len());
            }
        }
        assert!(b.batches.iter().map(|batch| &batch[..]).eq(&sent));
    }
}

/// A role holder that has been greeted by enough peers to have its sending thread write to them.
fn role_holder_and_peers(is_local: bool) -> (End, Vec<End>) {
    let mut config = cluster_of(2 + sender::FEWEST_WRITES as u16);
    config.settings.local_sockets = Some(is_local);
    let mut holder = End::new(&config, 0);
    let mut peers = Vec::from_iter((1..config.nodes.len() as u16).map(|id| End::new(&config, id)));
    for peer in &mut peers {
        peer.net.send(Time(0), NodeId(0), packet(0), |_| None);
        run_until(&mut holder, peer, |holder, peer| peer.was_greeted() && !holder.heard.is_empty());
        holder.heard.clear();
    }
    holder.net.holds_role = true;
    // Each connection gets its outlet as it is next written to.
    Vec::from_iter(holder.net.connections.keys().copied())
        .into_iter()
        .for_each(|token| holder.net.write(Time(0), token));
    (holder, peers)
}

#[test]
fn packets_arrive_whole_and_in_order_whichever_thread_writes_them_and_though_sockets_fill() {
    for is_local in [false, true] {
        let ((mut holder, mut peers), mut rng) =
            (role_holder_and_peers(is_local), fastrand::Rng::with_seed(5));
        let mut sent = vec![Vec::new(); peers.len()];
        for round in 0..240 {
            // Too few for the thread, now and then. The loop then writes behind it.
            let count = if rng.u8(..3) == 0 { 2 } else { peers.len() };
            for (peer, sent) in peers.iter().zip(&mut sent).take(count) {
                let length = if round % 60 == 30 { 3 << 20 } else { rng.usize(1..2000) };
                let (mut packet, mut messages) = (packet(round), vec![0; length]);
                rng.fill(&mut messages);
                *packet.batch_mut().unwrap() = messages[..].into();
                holder.net.send(Time(0), peer.net.me.id, packet, |_| None);
                sent.push(messages);
            }
            holder.net.flush(Time(0));
            // In every other spell nothing follows the long packets, so only the thread can tell that some are left.
            for (peer, sent) in peers.iter_mut().zip(&sent).filter(|_| round % 120 == 30 || round % 60 == 59)
            {
                run_until(&mut holder, peer, |_, peer| peer.batches.len() >= sent.len());
            }
        }
        assert!(holder.net.sender.is_some() && holder.heard.is_empty());
        assert!(
            peers.iter().zip(&sent).all(|(peer, sent)| peer.batches.iter().map(|batch| &batch[..]).eq(sent))
        );
        let pipes = peers.iter().flat_map(|peer| peer.net.connections.values()).flat_map(|it| &it.pipe);
        let by_socket = Vec::from_iter(pipes.map(|pipe| pipe.by_socket));
        assert_eq!(by_socket.len(), if is_local { peers.len() } else { 0 });
        assert!(by_socket.iter().all(|&bytes| bytes > 0));
    }
}

#[test]
fn a_write_that_fails_on_the_sending_thread_breaks_its_link_alone() {
    let (mut holder, mut peers) = role_holder_and_peers(true);
    let ids = Vec::from_iter(peers.iter().map(|peer| peer.net.me.id));
    drop(peers.pop());
    ids.iter().for_each(|&id| holder.net.send(Time(0), id, packet(1), |_| None));
    holder.net.flush(Time(0));
    // It hears from the thread, and from no socket.
    let start = Instant::now();
    while holder.net.events.is_empty() {
        assert!(start.elapsed() < Duration::from_secs(30));
        holder.net.ready(Time(0), SENDER, crate::os::READABLE);
        std::thread::yield_now();
    }
    assert!(matches!(holder.net.events[..], [Event::Broken(peer, Lane::Data)] if Some(&peer) == ids.last()));
    for peer in &mut peers {
        run_until(&mut holder, peer, |_, peer| peer.heard == [Some(1)]);
    }
}

#[test]
fn what_a_node_has_flushed_leaves_though_it_stops_at_once() {
    let (mut holder, mut peers) = role_holder_and_peers(true);
    peers.iter().for_each(|peer| holder.net.send(Time(0), peer.net.me.id, packet(1), |_| None));
    holder.net.flush(Time(0));
    drop(holder);
    let mut bystander = End::new(&cluster(), 0);
    for peer in &mut peers {
        run_until(&mut bystander, peer, |_, peer| peer.heard.contains(&None));
        assert_eq!(peer.heard, [Some(1), None]);
    }
}

/// The first has a pipe to the second, and has sent it so many packets.
fn piped_pair() -> (End, End, u64) {
    let [_, config] = both_kinds();
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    a.net.holds_role = true;
    let mut sent = 0;
    while b.net.connections.values().all(|connection| connection.pipe.is_none()) {
        assert!(sent < 2 * u64::from(outlet::WRITES_BEFORE_PIPE), "it has no pipe");
        a.send(sent);
        sent += 1;
        run_until(&mut a, &mut b, |_, b| b.heard.len() as u64 == sent);
    }
    (a, b, sent)
}

fn bytes_by_socket(end: &End) -> u64 {
    end.net.connections.values().flat_map(|connection| &connection.pipe).map(|pipe| pipe.by_socket).sum()
}

#[test]
fn short_packets_between_neighbours_take_no_socket_and_keep_their_place_among_long_ones() {
    let (mut a, mut b, mut sent) = piped_pair();
    let before = bytes_by_socket(&b);
    for _ in 0..2000 {
        a.send(sent);
        sent += 1;
        run_until(&mut a, &mut b, |_, b| b.heard.len() as u64 == sent);
    }
    assert_eq!(bytes_by_socket(&b), before);
    let mut rng = fastrand::Rng::with_seed(2);
    for _ in 0..3000 {
        let (mut packet, most) = (packet(sent), 1 << rng.u8(..18));
        *packet.batch_mut().unwrap() = vec![7; rng.usize(1..=most)][..].into();
        a.net.send(Time(0), NodeId(1), packet, |_| None);
        a.net.flush(Time(0));
        sent += 1;
        if rng.u8(..20) == 0 {
            b.step();
            b.batches.clear();
        }
    }
    run_until(&mut a, &mut b, |_, b| b.heard.len() as u64 >= sent);
    assert!(b.heard.iter().copied().eq((0..sent).map(Some)) && bytes_by_socket(&b) > before);
}

impl End {
    fn send_what_can_wait(&mut self, number: u64) {
        let mut packet = packet(number);
        packet.batch_mut().unwrap().can_wait = true;
        self.net.send(self.clock.now(), self.peer(), packet, |_| None);
        self.net.flush(self.clock.now());
    }

    /// Takes the events, and serves none.
    fn hears_bell(&self) -> bool {
        let mut events = Events::with_capacity(16);
        self.epoll.wait(&mut events, Some(Duration::ZERO));
        events.iter().any(|(token, _)| token & pipe::BELL != 0)
    }
}

#[test]
fn no_bell_rings_for_what_can_wait_while_the_reader_promises_to_look() {
    let (mut a, mut b, sent) = piped_pair();
    assert!(b.net.promise_to_look(true));
    a.send_what_can_wait(sent);
    assert!(!b.hears_bell());
    b.step();
    assert_eq!(b.heard.last(), Some(&Some(sent)));

    a.send(sent + 1);
    assert!(b.hears_bell());
    a.send_what_can_wait(sent + 2);
    assert!(!b.net.promise_to_look(false) && !b.net.promise_to_look(false), "it must look first");
    b.step();
    assert_eq!(b.heard.last(), Some(&Some(sent + 2)));

    assert!(b.net.promise_to_look(false));
    a.send_what_can_wait(sent + 3);
    assert!(b.hears_bell());
}

#[test]
fn a_reader_that_ends_its_promise_and_sleeps_misses_no_packet() {
    const LONG: Duration = Duration::from_secs(30);
    let (mut a, mut b, sent) = piped_pair();
    let (wanted, end) = (std::sync::atomic::AtomicU64::new(0), sent + 3000);
    std::thread::scope(|threads| {
        threads.spawn(|| {
            for number in sent..end {
                while wanted.load(Ordering::SeqCst) <= number {
                    std::thread::yield_now();
                }
                a.send_what_can_wait(number);
            }
        });
        let _release = scopeguard::guard((), |()| wanted.store(end, Ordering::SeqCst));
        for count in sent + 1..=end {
            let began = Instant::now();
            b.net.promise_to_look(true);
            wanted.store(count, Ordering::SeqCst);
            (0..fastrand::u32(..200)).for_each(|_| std::hint::spin_loop());
            while (b.heard.len() as u64) < count {
                let timeout = if b.net.promise_to_look(false) { LONG } else { Duration::ZERO };
                b.step_within(timeout);
            }
            assert!(began.elapsed() < LONG, "it slept through packet {count}");
        }
    });
}

#[test]
fn what_is_in_a_pipe_comes_before_its_senders_end() {
    let (mut a, mut b, sent) = piped_pair();
    a.send(sent);
    drop(a);
    // The socket's event is served, and not the bell's.
    let token = *b.net.connections.keys().next().unwrap();
    b.net.ready(Time(0), token, crate::os::READABLE);
    assert!(matches!(&b.net.events[..], [Event::Packet(_, last), Event::Broken(..)] if number(last) == sent));
}

#[test]
fn a_sender_hears_of_the_end_of_a_pipes_reader() {
    let (mut a, b, sent) = piped_pair();
    drop(b);
    a.send(sent);
    run_until(&mut a, &mut End::new(&cluster(), 0), |a, _| a.heard == [None]);
}

#[test]
fn a_pipe_that_is_not_taken_up_loses_nothing() {
    let [_, config] = both_kinds();
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    a.net.holds_role = true;
    for sent in 1..3 * outlet::WRITES_BEFORE_PIPE as usize {
        a.send(sent as u64);
        run_until(&mut a, &mut b, |_, b| b.heard.len() == sent);
        // As if it had no descriptor to spare.
        b.net.connections.values_mut().for_each(|it| it.socket.passed = socket::Passed::Unwanted);
    }
    assert!(
        !b.heard.contains(&None) && b.net.connections.values().all(|connection| connection.pipe.is_none())
    );
}

#[test]
fn neighbours_need_no_tcp_unless_either_end_insists() {
    let [tcp, mut local] = both_kinds();
    local = Config { settings: local.settings, ..tcp.clone() };
    for (caller, called, by_tcp) in [(&local, &local, false), (&tcp, &local, true), (&local, &tcp, true)] {
        let (mut a, mut b) = (End::new(caller, 0), End::new(called, 1));
        a.send(1);
        run_until(&mut a, &mut b, |_, b| b.heard == [Some(1)]);
        assert!(a.net.connections.values().all(|connection| connection.socket.remote().is_some() == by_tcp));
    }
}

#[test]
fn hubs_that_both_have_something_to_say_share_one_connection() {
    let config = cluster();
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    let hubs = FxHashSet::from_iter([a.net.me.id, b.net.me.id]);
    (a.net.hubs, b.net.hubs) = (hubs.clone(), hubs);
    // The clock of the one that gives way stands still, so that no slow machine can make it time out.
    b.clock = Clock::starting_in(Duration::from_secs(3600));
    b.send(2);
    a.send(1);
    run_until(&mut a, &mut b, |a, b| a.heard == [Some(2)] && b.heard == [Some(1)]);
    assert_eq!((a.net.connection_count(), b.net.connection_count()), (1, 1));
}

#[test]
fn a_death_is_reported_and_a_restart_is_reached() {
    both_kinds().into_iter().for_each(die_and_restart);
}

fn die_and_restart(config: Config) {
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    a.send(1);
    run_until(&mut a, &mut b, |_, b| b.heard == [Some(1)]);
    drop(b);
    let mut b = End::new(&config, 1);
    run_until(&mut a, &mut b, |a, _| a.heard == [None]);
    a.send(2);
    run_until(&mut a, &mut b, |_, b| b.heard == [Some(2)]);
}

#[test]
fn a_link_whose_queue_overflows_breaks_and_is_dialled_afresh() {
    let config = cluster();
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    a.send(1);
    run_until(&mut a, &mut b, |a, b| b.heard == [Some(1)] && a.was_greeted());
    let (lost, encoded) = (packet(2), frame_of(2));
    for _ in 0..link::MAX_QUEUE / encoded.len() {
        a.net.send(Time(0), NodeId(1), lost.clone(), |_| None);
    }
    assert_eq!(a.net.traffic.links_broken, 0);
    a.net.send(Time(0), NodeId(1), lost.clone(), |_| None);
    run_until(&mut a, &mut b, |a, b| a.heard == [None] && b.heard == [Some(1), None]);
    a.send(3);
    run_until(&mut a, &mut b, |_, b| b.heard == [Some(1), None, Some(3)]);
}

#[test]
fn dialling_a_dead_peer_is_throttled() {
    let mut a = End::new(&cluster(), 0);
    let start = Instant::now();
    while a.heard.len() < 7 {
        a.send(1);
        a.step();
    }
    assert!(start.elapsed() >= Duration::from_millis(4 + 8 + 16 + 32 + 64 + 128));
}

#[test]
fn however_links_break_nothing_is_reordered_and_no_loss_goes_untold() {
    both_kinds().into_iter().for_each(break_links_at_random);
}

fn break_links_at_random(mut config: Config) {
    config.network = Some(Network { rtt_ms: RoundTrips { rack: 0.0, site: 0.0, wide: 0.2 }, jitter: 5.0 });
    let mut ends = [End::new(&config, 0), End::new(&config, 1)];
    ends[0].net.holds_role = true;
    let (mut rng, mut sent) = (fastrand::Rng::with_seed(7), [Vec::new(), Vec::new()]);
    for _ in 0..20_000 {
        let side = rng.usize(..2);
        let end = &mut ends[side];
        let link = (end.peer(), Lane::Data);
        match rng.u8(..40) {
            0 => {
                end.net.break_link(end.clock.now(), link, None);
                end.net.links.get_mut(&link).unwrap().no_dial_before = Time(0);
            }
            1..25 => {
                sent[side].push(end.net.traffic.links_broken);
                end.send(sent[side].len() as u64 - 1);
            }
            _ => end.step(),
        }
    }
    // Whatever was sent since its sender last heard of a break must arrive.
    let complete = |from: &End, sent: &[u64], to: &End| {
        let owed = sent.iter().rev().take_while(|&&breaks| breaks == from.net.traffic.links_broken).count();
        to.heard.iter().flatten().rev().take(owed).copied().eq((0..sent.len() as u64).rev().take(owed))
    };
    let [mut a, mut b] = ends;
    run_until(&mut a, &mut b, |a, b| complete(a, &sent[0], b) && complete(b, &sent[1], a));
    for (sent, receiver) in [(&sent[0], &b), (&sent[1], &a)] {
        let numbers: Vec<usize> = receiver.heard.iter().flatten().map(|&number| number as usize).collect();
        assert!(numbers.len() > 500, "only {} arrived", numbers.len());
        for pair in numbers.windows(2) {
            assert!(
                pair[1] == pair[0] + 1 || (pair[1] > pair[0] && sent[pair[1]] > sent[pair[1] - 1]),
                "{pair:?}"
            );
        }
    }
}

#[test]
fn injected_delay_is_served_in_both_directions_at_either_end() {
    let mut config = cluster();
    config.network = Some(Network { rtt_ms: RoundTrips { rack: 0.0, site: 0.0, wide: 40.0 }, jitter: 0.0 });
    let (mut hub, mut member) = (End::new(&config, 0), End::new(&config, 1));
    hub.net.holds_role = true;
    let start = Instant::now();
    member.send(1);
    run_until(&mut hub, &mut member, |hub, _| hub.heard == [Some(1)]);
    assert!(start.elapsed() >= Duration::from_millis(20));
    hub.send(2);
    run_until(&mut hub, &mut member, |_, member| member.heard == [Some(2)]);
    assert!(start.elapsed() >= Duration::from_millis(40));
    assert!(
        member
            .net
            .timers
            .iter()
            .all(|Reverse((_, reminder))| matches!(reminder, NetTimer::GreetingOverdue(_)))
    );
}

#[test]
fn isolation_is_silent_and_healing_reports_the_loss() {
    let config = cluster();
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    a.net.inject(Time(0), Fault::Isolate { nodes: vec![NodeId(0)] });
    a.send(1);
    b.send(2);
    run_until(&mut a, &mut b, |a, b| a.was_greeted() && b.was_greeted());
    assert_eq!((&a.heard, &b.heard), (&vec![], &vec![]));
    a.net.inject(a.clock.now(), Fault::Heal);
    run_until(&mut a, &mut b, |a, b| a.heard == [None] && b.heard == [None]);
    b.send(3);
    run_until(&mut a, &mut b, |a, _| a.heard == [None, Some(3)]);
}

#[test]
fn a_host_name_is_resolved() {
    let mut config = cluster();
    config.nodes[1].peer = Some("localhost:0".into());
    let mut b = End::new(&config, 1);
    config.nodes[1].peer =
        Some(format!("localhost:{}", b.net.listeners[0].local_addr().unwrap().as_socket().unwrap().port()));
    let mut a = End::new(&config, 0);
    a.send(1);
    run_until(&mut a, &mut b, |_, b| b.heard == [Some(1)]);
}

/// Node 0 calls node 1, each with its own idea of the cluster. Returns what the caller learns.
fn refusal(caller: &Config, called: &Config) -> String {
    let (mut a, mut b) = (End::new(caller, 0), End::new(called, 1));
    a.send(1);
    run_until(&mut a, &mut b, |a, b| a.heard == [None] && b.net.connection_count() == 0);
    assert_eq!(b.heard, []);
    a.refusal().into()
}

#[test]
fn a_node_of_another_cluster_or_with_another_secret_is_refused() {
    let config = cluster();
    assert!(refusal(&config, &Config::new(config.nodes.clone())).contains("belongs to cluster"));
    assert!(refusal(&config, &Config { secret: Secret::random(), ..config.clone() }).contains("`secret`"));
}

#[test]
fn a_node_without_the_right_certificate_is_refused() {
    let plain = cluster();
    let (mut ours, mut theirs) = (plain.clone(), plain.clone());
    let _certificates = (with_tls(&mut ours), with_tls(&mut theirs));
    assert!(refusal(&plain, &ours).contains("TLS"));
    // It trusts our authority, but ours did not sign for it.
    theirs.tls.as_mut().unwrap().ca = ours.tls.as_ref().unwrap().ca.clone();
    assert!(refusal(&theirs, &ours).contains("TLS"));

    let (mut impostor, mut b) = (End::new(&ours, 0), End::new(&ours, 1));
    impostor.net.tls = Some(tls::Mutual::load(ours.tls.as_ref().unwrap(), NodeId(1)).unwrap());
    impostor.send(1);
    run_until(&mut impostor, &mut b, |impostor, _| impostor.heard == [None]);
    assert!(impostor.refusal().contains("another node's certificate") && b.heard.is_empty());
}

#[test]
fn only_its_own_key_signs_for_a_node() {
    use harbor_core::Signer;
    let (mut ours, mut theirs) = (cluster(), cluster());
    let _certificates = (with_tls(&mut ours), with_tls(&mut theirs));
    let load = |config: &Config, cluster, id| {
        tls::Signatures::load(config.tls.as_ref().unwrap(), cluster, NodeId(id)).unwrap()
    };
    let mut receiver = load(&ours, ours.cluster, 1);
    let proof = load(&ours, ours.cluster, 0).sign(b"vote");
    assert!(receiver.is_signed_by(NodeId(0), b"vote", &proof));
    assert!(
        !receiver.is_signed_by(NodeId(0), b"veto", &proof) && !receiver.is_signed_by(NodeId(0), b"vote", &[])
    );
    // Another node, another authority, and another cluster under the same authority.
    for forger in
        [load(&ours, ours.cluster, 1), load(&theirs, ours.cluster, 0), load(&ours, theirs.cluster, 0)]
    {
        assert!(!receiver.is_signed_by(NodeId(0), b"vote", &forger.sign(b"vote")));
    }
}

/// Node 0 sends packet 7 to node 1 by way of someone who listens in. Returns all that node 0 said.
fn overhear(config: &Config) -> Vec<u8> {
    let (tap, mut tapped) = (TcpListener::bind("127.0.0.1:0").unwrap(), config.clone());
    tapped.nodes[1].peer = Some(tap.local_addr().unwrap().to_string());
    let (mut a, mut b) = (End::new(&tapped, 0), End::new(config, 1));
    a.send(7);
    let mut caller = tap.accept().unwrap().0;
    let mut called = TcpStream::connect(config.nodes[1].peer.as_ref().unwrap()).unwrap();
    let pass = |from: &mut TcpStream, to: &mut TcpStream| {
        let mut bytes = Vec::new();
        from.set_nonblocking(true).and_then(|()| from.read_to_end(&mut bytes)).unwrap_err();
        to.write_all(&bytes).map(|()| bytes).unwrap()
    };
    let mut overheard = Vec::new();
    while b.heard != [Some(7)] {
        a.step();
        b.step();
        overheard.extend(pass(&mut caller, &mut called));
        pass(&mut called, &mut caller);
    }
    overheard
}

#[test]
fn a_conversation_that_was_overheard_cannot_be_replayed() {
    let config = cluster();
    let overheard = overhear(&config);
    let mut b = End::new(&config, 1);
    let mut impostor = TcpStream::connect(config.nodes[1].peer.as_ref().unwrap()).unwrap();
    impostor.write_all(&overheard).unwrap();
    while b.net.callers_refused == 0 && b.heard.is_empty() {
        b.step();
    }
    assert_eq!(b.heard, []);
}

#[test]
fn silent_strangers_make_way_for_a_peer() {
    let config = cluster();
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    b.net.most_unidentified = 8;
    // Time stands still, so nobody is dropped for being late.
    b.clock = Clock::starting_in(Duration::from_secs(3600));
    let _silent = [(); 100].map(|()| TcpStream::connect(config.nodes[1].peer.as_ref().unwrap()).unwrap());
    a.send(1);
    run_until(&mut a, &mut b, |_, b| b.heard == [Some(1)]);
    assert!(b.net.connection_count() <= 9);
}

#[test]
fn a_stranger_cannot_pile_up_a_long_handshake() {
    let mut config = cluster();
    let _certificates = with_tls(&mut config);
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    b.clock = Clock::starting_in(Duration::from_secs(3600));
    let mut stranger = TcpStream::connect(config.nodes[1].peer.as_ref().unwrap()).unwrap();
    // Two TLS records of 16,000 bytes each, with the start of a hello that claims to have 65,000.
    let record = [&[22, 3, 1, 0x3e, 0x80, 1, 0, 0xfd, 0xe8][..], &[0; 15_996]].concat();
    stranger.write_all(&record.repeat(2)).unwrap();
    run_until(&mut a, &mut b, |_, b| b.net.callers_refused == 1);
}

#[test]
fn a_long_chain_of_certificates_is_refused_unread_at_either_end() {
    let mut config = cluster();
    let certificates = with_tls(&mut config);
    let read = |name| std::fs::read_to_string(certificates.path().join(name)).unwrap();
    let chain = read("node-1.pem") + &read("ca.pem").repeat(11);
    std::fs::write(certificates.path().join("node-1.pem"), chain).unwrap();
    for caller in [0, 1] {
        let (mut a, mut b) = (End::new(&config, caller), End::new(&config, 1 - caller));
        a.send(1);
        run_until(&mut a, &mut b, |a, b| !a.heard.is_empty() || !b.heard.is_empty());
        assert_eq!(b.heard, [], "the chain was searched");
    }
}

#[test]
fn no_handshake_is_worked_out_on_the_loop() {
    /// The threads on which keys were derived.
    #[derive(Debug, Default)]
    struct Threads(parking_lot::Mutex<Vec<std::thread::ThreadId>>);
    impl rustls::KeyLog for Threads {
        fn log(&self, _: &str, _: &[u8], _: &[u8]) {
            self.0.lock().push(std::thread::current().id());
        }
    }
    let (mut config, threads) = (cluster(), Arc::new(Threads::default()));
    let _certificates = with_tls(&mut config);
    let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    for end in [&mut a, &mut b] {
        end.net.tls.as_mut().unwrap().log_keys_to(threads.clone());
    }
    a.send(1);
    run_until(&mut a, &mut b, |_, b| b.heard == [Some(1)]);
    let threads = threads.0.lock();
    assert!(!threads.is_empty() && !threads.contains(&std::thread::current().id()));
}

#[test]
fn a_peer_of_another_format_is_told_so() {
    let config = cluster();
    let mut b = End::new(&config, 1);
    for (refused, format) in [(1, Format::NEWEST.0 - 1), (2, Format::NEWEST.0 + 1)] {
        let mut caller = TcpStream::connect(config.nodes[1].peer.as_ref().unwrap()).unwrap();
        let mut greeting = Vec::new();
        frame::encode(&mut greeting, &(*b"harbor", format, Format::FIRST, "whatever it may say"), 99)
            .unwrap();
        caller.write_all(&greeting).unwrap();
        while b.net.callers_refused < refused {
            b.step();
        }
        let mut answer = Vec::new();
        caller.read_to_end(&mut answer).unwrap();
        assert!(
            String::from_utf8_lossy(&answer).contains(&format!("its peer format {format}; stop every node"))
        );
    }
}

#[test]
fn rubbish_from_a_peer_breaks_its_link_and_nothing_else() {
    // Over a Unix socket there is no challenge, so the caller's whole part can be written beforehand.
    let [_, config] = both_kinds();
    let (a, mut b) = (End::new(&config, 0), End::new(&config, 1));
    let mut rng = fastrand::Rng::with_seed(1);
    for stream in 1..=200 {
        let hello = greeting::Hello {
            speaker: a.net.me,
            to: NodeId(1),
            lane: Lane::Data,
            stream: Some(stream),
            guest: None,
            only_if_filed_at: None,
        };
        let mut bytes = greeting::Greeting::signed(hello, &config.secret, None).encode();
        bytes.extend(frame_of(stream));
        let damaged = rng.usize(..bytes.len());
        bytes[damaged] ^= rng.u8(1..);
        let mut caller = transport::dial_local(config.nodes[1].peer.as_ref().unwrap()).unwrap();
        caller.write_all(&bytes).unwrap();
        caller.shutdown(std::net::Shutdown::Write).unwrap();
        let seen = b.net.last_token;
        while b.net.last_token == seen || b.net.connection_count() > 0 {
            b.step();
        }
    }
    assert!(b.heard.iter().all(Option::is_none));
    assert_eq!(b.net.unidentified.count(), 0);
}

/// The figures of `journal/injected-delay.md`: `cargo test --release -p harbor-stm -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement, for an idle machine"]
fn measure_injected_delay() {
    const TRIPS: u64 = 500;
    let play = |end: &mut End, serves_first: bool| {
        crate::os::sharpen_timers();
        let mut trips = Vec::new();
        for trip in 0..TRIPS {
            let start = Instant::now();
            serves_first.then(|| end.send(trip));
            while end.heard.pop().is_none() {
                end.step_within(end.net.next_tick() - end.clock.now());
            }
            (!serves_first).then(|| end.send(trip));
            trips.push(start.elapsed());
        }
        trips.sort();
        trips
    };
    for wide in [0.0, 0.2, 0.5, 4.0] {
        let mut config = cluster();
        config.network = Some(Network { rtt_ms: RoundTrips { rack: 0.0, site: 0.0, wide }, jitter: 0.0 });
        let (mut hub, mut member) = (End::new(&config, 0), End::new(&config, 1));
        hub.net.holds_role = true;
        let trips = std::thread::scope(|scope| {
            scope.spawn(|| play(&mut member, false));
            play(&mut hub, true)
        });
        let [least, median, p90] = [0, 50, 90].map(|percent| trips[trips.len() * percent / 100]);
        println!("round trip of {wide} ms: least {least:.2?}, median {median:.2?}, p90 {p90:.2?}");
    }
}

#[test]
fn a_handshake_is_told_of_while_a_busy_peer_leaves_it_waiting_but_not_after_one_has_come_to_nothing() {
    for mut config in both_kinds() {
        let _files = with_tls(&mut config);
        let (mut a, mut b) = (End::new(&config, 0), End::new(&config, 1));
        a.send(1);
        while a.handshakes.is_empty() {
            a.step();
        }
        a.net.tick(a.clock.now() + Duration::from_secs(11));
        a.step();
        assert_eq!(a.handshakes, [true, false]);
        a.net.links.values_mut().for_each(|link| link.no_dial_before = Time(0));
        a.send(2);
        run_until(&mut a, &mut b, |a, b| {
            a.net.links.values().all(|link| !link.missed_greeting) && b.heard.contains(&Some(2))
        });
        assert_eq!(a.handshakes, [true, false]);
    }
}
