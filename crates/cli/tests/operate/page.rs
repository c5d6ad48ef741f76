//! The web page, in a real browser.

use crate::support::{Browser, Cluster, Storm, is_installed};

/// A key is any client's to choose, so the page must show it and not obey it.
const HOSTILE_KEY: &str = "<img src=x id=injected> berth & 7";

#[test]
fn the_page_shows_the_cluster_follows_a_hot_object_and_answers_a_search() {
    if !is_installed("chromium", "chromium") {
        return;
    }
    let cluster = Cluster::up("--nodes 9 --sites 3");
    let address = format!("http://{}/", cluster.http_address(0));
    let mut browser = Browser::open(&address);
    browser.wait_for_text("#summary", "Healthy: all 9 nodes are up.");
    browser.wait_for_text("#builds", cluster.nodes()[0]["build"].as_str().unwrap());
    browser.wait_for_count(".site", 3);
    browser.wait_for_count("#sites .node.up", 9);

    let storm = Storm::on(&cluster, HOSTILE_KEY);
    browser.wait_for_text("#hot", HOSTILE_KEY);
    browser.wait_for_text("#story", "In the wait queue:");
    let holder = "[...document.querySelectorAll('#sites .node')].findIndex(node => node.matches('.holds'))";
    browser.wait_until(&format!("(window.stops ??= new Set([-1])).add({holder}).size > 3"));
    browser.wait_until("/committed [1-9]/.test(document.querySelector('#throughput-now').textContent)");
    browser.wait_for_count("#throughput canvas, #latency canvas", 2);
    browser.wait_for_count("#injected", 0);
    drop(storm);

    cluster.redis::<()>(5, "SET crane:2 idle").unwrap();
    browser.enter("#key", "crane:2");
    browser.wait_for_text("#story", cluster.run("why crane:2").lines().next().unwrap());

    assert_eq!(browser.errors, [""; 0]);
    assert!(browser.requests.iter().all(|request| request.starts_with(&address)), "{:?}", browser.requests);

    cluster.run("cluster fault kill nodes:8-9");
    browser.wait_for_count("#sites .node.down", 1);
    browser.wait_for_text("#problems", "Not running: node 8.");
    cluster.run("cluster down");
    browser.wait_for_text("#summary", "This node does not answer");
}
