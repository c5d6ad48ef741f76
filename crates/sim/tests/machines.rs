//! Modelled machines: they repeat exactly, and what they charge is really waited for.

use harbor_sim::experiment::{setup_for, simulate};
use harbor_sim::{MachineModel, Setup, Story, ms, txn};
use harbor_workload::{Report, Workload};

/// Six racks of six nodes. `stream` adds keys to the only stream.
fn run(model: Option<MachineModel>, seed: u64, stream: &str, faults: &str) -> Report {
    let file = format!(
        r#"
        name = "test"
        nodes = 36
        objects = 5000
        value_bytes = [16, 64]
        warmup_s = 0.2
        duration_s = 2
        network = {{ sites = 3, racks_per_site = 2, rtt_ms = {{ rack = 0.2, site = 0.5, wide = 4 }}, jitter = 0.1 }}
        fault = [{faults}]
        stream = [{{ name = "plan", writes = [2, 4], pick = [{{ share = 1, range = [0, 5000] }}], {stream} }}]
        "#
    );
    let workload = Workload::parse(&file).unwrap();
    let mut setup = setup_for(&workload, seed);
    if let Some(model) = model {
        setup = setup.on(model);
    }
    let report = simulate(&workload, setup, &mut |_| {});
    assert!(report.verified, "{report}");
    report
}

fn light_run(model: MachineModel) -> Report {
    run(Some(model), 1, "rate = 1000", "")
}

fn p50(report: &Report) -> f64 {
    report.streams["plan"].latency_ms.p50.unwrap_or(f64::INFINITY)
}

#[test]
fn a_seed_repeats_exactly() {
    let noisy = |seed| run(Some(MachineModel::NOISY), seed, "rate = 1000", "");
    let first = noisy(1);
    assert_eq!(first, noisy(1));
    assert_ne!(first.streams, noisy(2).streams);
}

#[test]
fn ideal_machines_charge_nothing() {
    let report = run(None, 1, "rate = 1000", "");
    assert_eq!((report.cores, report.cpu_us_per_commit, report.busiest_node_cores), (0, 0.0, 0.0));
}

#[test]
fn dearer_work_and_stolen_time_both_delay_commits() {
    let quiet = light_run(MachineModel::QUIET);
    let dear = light_run(MachineModel { slowness: 3.0, ..MachineModel::QUIET });
    let robbed = light_run(MachineModel { stolen: 1.0, ..MachineModel::QUIET });
    assert_eq!(quiet.cores, 24);
    assert!(dear.cpu_us_per_commit > 1.5 * quiet.cpu_us_per_commit, "{quiet}\n{dear}");
    assert!(p50(&dear) > 1.1 * p50(&quiet), "{quiet}\n{dear}");
    assert!(p50(&robbed) > 1.1 * p50(&quiet), "{quiet}\n{robbed}");
}

#[test]
fn bodies_wait_for_a_core() {
    // They need 12 cores in all.
    let on = |cores| {
        run(Some(MachineModel { cores, ..MachineModel::QUIET }), 1, "rate = 600, work_us = 20000", "")
    };
    let (roomy, crowded) = (on(6), on(1));
    assert!(roomy.cpu_us_per_commit > 20_000.0, "{roomy}");
    assert!(p50(&roomy) < 60.0 && p50(&crowded) > 300.0, "{roomy}\n{crowded}");
}

#[test]
fn no_transaction_waits_for_a_lost_timer() {
    let report = run(Some(MachineModel::QUIET), 1, "rate = 5000", "");
    let submit = &report.streams["plan"].stages[0];
    assert!(submit.mean_ms > 0.0 && submit.p99_ms < 2.0, "{report}");
}

#[test]
fn faults_cost_other_nodes_no_transaction() {
    for (action, target) in
        [("kill", "role:hub"), ("pause", "role:root"), ("isolate", "rack:1"), ("wipe", "site:0")]
    {
        let fault = format!("{{ at_s = 0.3, for_s = 1, do = '{action}', target = '{target}' }}");
        let report = run(Some(MachineModel::NOISY), 1, "rate = 500", &fault);
        assert_eq!(report.problems, [""; 0], "{report}");
        assert!(report.view_changes > 0, "{report}");
    }
}

#[test]
fn new_intervals_do_not_undo_a_new_time_to_wait_for_a_majority() {
    let setup = Setup::new(3).with(|settings| settings.timing.link_interval = ms(1));
    let mut story = Story::with(Setup { machines: Some(MachineModel::QUIET), ..setup });
    story.set_give_up_after(ms(20_000));
    let (_, member) = story.hub_and_member();
    (0..1000).for_each(|_| _ = story.commit(member, txn().add("berth", 1)));
    story.nodes().into_iter().filter(|&id| id != member).for_each(|id| story.kill(id));
    let ticket = story.submit(member, txn().add("berth", 1));
    let ended = story.wait_for(ticket);
    assert!(ended.ended_at - ended.submitted_at > ms(19_000));
}
