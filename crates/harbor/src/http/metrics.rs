//! `/metrics`, in Prometheus's text format.
//!
//! The node counts in plain integers that it owns, and a scrape reads them: there is no registry, and no
//! atomic on a transaction's path. No label names an object or a peer, so the number of series is fixed.

use crate::Harbor;
use crate::http::monitor::FeedSummary;
use crate::inspect::Latencies;
use crate::internal::Status;
use std::fmt::{Display, Write};

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub fn render(harbor: &Harbor, build: &'static str) -> String {
    let mut page = MetricsPage::default();
    let status = harbor.internal().status();
    page.labelled("build_info", GAUGE, "The version of Harbor.", "version", [(build, 1)]);
    membership(&mut page, harbor, &status);
    transactions(&mut page, harbor, &status);
    latency(&mut page, &harbor.inspect().latencies());
    storage(&mut page, harbor, &status);
    feed(&mut page, &status);
    process(&mut page, harbor);
    page.0
}

fn membership(page: &mut MetricsPage, harbor: &Harbor, status: &Status) {
    let Status { id, views, log, .. } = status;
    page.flag("serving", "Whether this node can run transactions now.", status.serving);
    page.flag(
        "caught_up",
        "Whether this node has caught up, and counts toward the majority.",
        status.counts(),
    );
    page.flag(
        "restore_unfinished",
        "Whether the cluster holds only part of a backup.",
        harbor.internal().restore_is_unfinished() == Some(true),
    );
    let troubled = views.trouble.is_some() || log.trouble.is_some();
    page.flag("trouble", "Whether this node has something to tell `harbor status`.", troubled);
    page.gauge("view", "The number of the newest view that this node has entered.", views.view.0);
    page.gauge("members_down", "Members that the leader does not hear from; 0 elsewhere.", views.down.len());

    let Some(view) = harbor.internal().view() else { return };
    page.gauge("members", "Nodes in the membership.", view.members.len());
    page.gauge("members_expendable", "The largest minority: how many members may be lost in all.", view.f());
    let roles = view.roles_of(*id).into_iter().chain([("leader", views.leader == Some(*id))]);
    page.labelled(
        "role",
        GAUGE,
        "Whether this node plays a role.",
        "role",
        roles.map(|(role, held)| (role, u8::from(held))),
    );
}

fn transactions(page: &mut MetricsPage, harbor: &Harbor, status: &Status) {
    let counters = harbor.internal().counters();
    page.gauge("open_transactions", "Transactions accepted and not yet answered.", status.open_txns);
    page.gauge("waiting_transactions", "Transactions that wait for a change.", status.waiting_txns);
    for (name, help, total) in [
        ("commits_total", "Transactions of this node that committed.", counters.committed),
        ("failures_total", "Transactions of this node that were refused or left in doubt.", counters.failed),
        ("retries_total", "Runs of a body beyond its first, and turns given up.", counters.retries),
        ("local_commits_total", "Commits on objects that this node had cached.", counters.local_commits),
        (
            "hosted_calls_total",
            "Calls of procedures that this node, as a hub, ran for its members.",
            counters.hosted_calls,
        ),
        ("waiters_woken_total", "Wakings of transactions that waited for a change.", counters.waiters_woken),
        ("snapshot_commits_total", "Commits of readers that ran on a snapshot.", counters.snapshot_commits),
        ("roll_calls_total", "Attempts to acknowledge reads with no sync.", counters.roll_calls),
        (
            "snapshot_bytes_total",
            "Bytes of values that other homes sent for snapshots.",
            counters.snapshot_bytes,
        ),
        ("object_hops_total", "Links crossed by objects that this node sent.", counters.object_hops),
        ("rerouted_packets_total", "Packets that were rerouted around a stalled link.", counters.rerouted),
        ("handoffs_total", "Objects handed straight from member to member.", counters.handoffs),
        ("parked_total", "Requests that this node parked behind a congested object.", counters.parked),
        ("revocations_total", "Turns that this hub took back at their deadline.", counters.revocations),
        ("fencings_total", "Times that this hub shut out a silent member.", counters.fencings),
        ("sent_messages_total", "Protocol messages sent.", counters.messages_sent),
        ("sent_packets_total", "Packets that carried those messages.", counters.packets_sent),
    ] {
        page.counter(name, help, total);
    }
    page.labelled(
        "rare_events_total",
        COUNTER,
        "Unusual paths through the protocol.",
        "event",
        counters.rare,
    );

    let hottest = harbor.internal().hot_objects(1).pop();
    let (waiting, longest) =
        hottest.map_or((0, 0.0), |(hot, _)| (hot.waiting, hot.longest_wait.as_secs_f64()));
    page.gauge("hottest_object_waiters", "Transactions that wait here for the most wanted object.", waiting);
    page.gauge("hottest_object_wait_seconds", "The longest that one of them has waited.", longest);
}

fn latency(page: &mut MetricsPage, latencies: &Latencies) {
    const NAME: &str = "commit_duration_seconds";
    page.family(NAME, "histogram", "From submission to durable acknowledgement.");
    let bounds = Latencies::BOUNDS.iter().map(|bound| bound.as_secs_f64().to_string()).chain(["+Inf".into()]);
    let mut total = 0;
    for (bound, count) in bounds.zip(latencies.counts) {
        total += count;
        page.sample(format_args!("{NAME}_bucket{{le=\"{bound}\"}}"), total);
    }
    page.sample(format_args!("{NAME}_sum"), latencies.sum.as_secs_f64());
    page.sample(format_args!("{NAME}_count"), total);

    let spent = &latencies.stages;
    let stages = [
        ("directory", spent.directory),
        ("queue", spent.wait_queue),
        ("travel", spent.travel),
        ("body", spent.body),
        ("log", spent.log),
    ];
    let stages = stages.map(|(stage, time)| (stage, time.as_secs_f64()));
    page.labelled("commit_stage_seconds_total", COUNTER, "Where the time of commits went.", "stage", stages);
}

fn feed(page: &mut MetricsPage, status: &Status) {
    let feed = FeedSummary::of([&status.log.feed]);
    page.gauge(
        "feed_kept_bytes",
        "The changes that this node keeps for the feed, as a home.",
        feed.kept_bytes,
    );
    page.gauge("feed_kept_seconds", "The age of the oldest of them.", feed.kept_ms as f64 / 1e3);
    page.gauge(
        "feed_waiting_readers",
        "Readers of the feed that wait at this hub for a change.",
        feed.waiting_readers,
    );
    let lag = feed.lag_ms as f64 / 1e3;
    page.gauge(
        "feed_lag_seconds",
        "The age of the oldest change that this hub has lately given a reader.",
        lag,
    );
}

fn storage(page: &mut MetricsPage, harbor: &Harbor, status: &Status) {
    let log = &status.log;
    page.gauge("held_objects", "Objects that this node caches, or holds as a hub.", status.objects_held);
    page.gauge("guests", "Guests that have a seat at this node.", status.guests);
    page.gauge("home_objects", "Objects in the shards that this node is home to.", log.objects);
    page.gauge("home_bytes", "The size of those objects.", log.object_bytes);
    if let Some(limit) = harbor.config().settings.memory_limit_mb {
        page.gauge("home_limit_bytes", "The size at which writes that add data are refused.", limit << 20);
    }
    page.gauge("log_watermark", "The last epoch known here to be durable.", log.watermark.0);
    page.gauge("log_k", "How many fragments rebuild a block. At 1, every node stores everything.", log.k);
    page.gauge(
        "log_disk_bytes",
        "The size of this node's fragments on disk, with its share of its store.",
        log.disk_bytes,
    );
    page.gauge(
        "log_lacks_store",
        "1 if its store is missing or has lost this node's log, until the node has caught up.",
        u8::from(log.lacks_store),
    );
    page.counter(
        "log_scrubbed_bytes_total",
        "Bytes of the log read back to look for damage.",
        log.scrubbed_bytes,
    );
    page.counter(
        "log_damaged_total",
        "Epochs whose fragments were found damaged on this disk.",
        log.damaged_batches,
    );
    if let Some(disk) =
        harbor.config().node(status.id).ok().and_then(|node| rustix::fs::statvfs(&node.data_dir).ok())
    {
        page.gauge(
            "disk_free_bytes",
            "Room left on the data directory's disk.",
            disk.f_bavail * disk.f_frsize,
        );
    }
}

fn process(page: &mut MetricsPage, harbor: &Harbor) {
    let usage = harbor.inspect().usage();
    page.gauge("links", "Open connections to other nodes.", usage.links);
    page.counter(
        "broken_links_total",
        "Connections to other nodes that closed or failed.",
        usage.links_broken,
    );
    page.counter("sent_bytes_total", "Bytes sent to other nodes.", usage.bytes_sent);
    page.counter("received_bytes_total", "Bytes received from other nodes.", usage.bytes_received);
    page.counter("disk_syncs_total", "Writes that waited for the disk.", usage.syncs);
    page.counter("disk_written_bytes_total", "Bytes written to the disk.", usage.bytes_written);
    page.counter("wakeups_total", "Times that the node's loop woke.", usage.wakeups);

    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    page.counter("cpu_seconds_total", "Processor time used.", cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    if let Some(pages) = sizes.split(' ').nth(1).and_then(|pages| pages.parse::<usize>().ok()) {
        page.gauge("resident_memory_bytes", "Memory in use.", pages * rustix::param::page_size());
    }
}

const COUNTER: &str = "counter";
const GAUGE: &str = "gauge";

#[derive(Default)]
struct MetricsPage(String);

impl MetricsPage {
    fn counter(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, COUNTER, help);
        self.sample(name, value);
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, GAUGE, help);
        self.sample(name, value);
    }

    fn flag(&mut self, name: &str, help: &str, value: bool) {
        self.gauge(name, help, u8::from(value));
    }

    fn labelled(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (&'static str, impl Display)>,
    ) {
        self.family(name, kind, help);
        for (which, value) in samples {
            let which = which.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
            self.sample(format_args!("{name}{{{label}=\"{which}\"}}"), value);
        }
    }

    fn family(&mut self, name: &str, kind: &str, help: &str) {
        let _ = writeln!(self.0, "# HELP harbor_{name} {help}\n# TYPE harbor_{name} {kind}");
    }

    fn sample(&mut self, series: impl Display, value: impl Display) {
        let _ = writeln!(self.0, "harbor_{series} {value}");
    }
}
