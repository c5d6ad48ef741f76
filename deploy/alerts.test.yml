rule_files: [alerts.yml]

tests:
  - name: three nodes die in turn, at minutes 10, 20 and 20
    interval: 1m
    input_series:
      - { series: 'up{job="harbor", instance="a"}', values: "1x19 0x20" }
      - { series: 'up{job="harbor", instance="b"}', values: "1x19 0x20" }
      - { series: 'up{job="harbor", instance="c"}', values: "1x9 0x30" }
      - { series: 'harbor_serving{job="harbor", instance="a"}', values: "1x19 stale" }
      - { series: 'harbor_serving{job="harbor", instance="b"}', values: "1x19 stale" }
      - { series: 'harbor_serving{job="harbor", instance="c"}', values: "1x9 stale" }
      - { series: 'harbor_caught_up{job="harbor", instance="a"}', values: "1x19 stale" }
      - { series: 'harbor_caught_up{job="harbor", instance="b"}', values: "1x19 stale" }
      - { series: 'harbor_caught_up{job="harbor", instance="c"}', values: "1x9 stale" }
      - { series: 'harbor_members{job="harbor", instance="a"}', values: "3x19 stale" }
      - { series: 'harbor_members_expendable{job="harbor", instance="a"}', values: "1x19 stale" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples:
          - { labels: '{alertname="HarborAtBareMajority"}', value: 1 }
          - { labels: '{alertname="HarborNodeDown"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="HarborNotServing"}', value: 1 }
          - { labels: '{alertname="HarborNodeDown"}', value: 3 }

  - name: at minute 20, everything else goes wrong on a node that stays up
    interval: 1m
    input_series:
      - { series: 'harbor_serving{job="harbor", instance="a"}', values: "1x60" }
      - { series: 'harbor_caught_up{job="harbor", instance="a"}', values: "1x19 0x40" }
      - { series: 'harbor_commits_total{job="harbor", instance="a"}', values: "0+1000x60" }
      - { series: 'harbor_failures_total{job="harbor", instance="a"}', values: "0+1x19 100+100x40" }
      - { series: 'harbor_view{job="harbor", instance="a"}', values: "1x19 3+2x40" }
      - { series: 'harbor_commit_duration_seconds_bucket{job="harbor", le="0.25"}', values: "0+1000x19 19000x40" }
      - { series: 'harbor_commit_duration_seconds_bucket{job="harbor", le="0.5"}', values: "0+1000x60" }
      - { series: 'harbor_commit_duration_seconds_bucket{job="harbor", le="+Inf"}', values: "0+1000x60" }
      - { series: 'harbor_home_bytes{job="harbor", instance="a"}', values: "50x19 90x40" }
      - { series: 'harbor_home_limit_bytes{job="harbor", instance="a"}', values: "100x60" }
      - { series: 'harbor_log_disk_bytes{job="harbor", instance="a"}', values: "1000000000x60" }
      - { series: 'harbor_disk_free_bytes{job="harbor", instance="a"}', values: "9000000000x19 2000000000x40" }
      - { series: 'harbor_log_damaged_total{job="harbor", instance="a"}', values: "0x19 1x40" }
      - { series: 'harbor_restore_unfinished{job="harbor", instance="a"}', values: "0x19 1x40" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - { labels: '{alertname="HarborDiskNearlyFull"}', value: 1 }
          - { labels: '{alertname="HarborDiskDamaged"}', value: 1 }
          - { labels: '{alertname="HarborNearMemoryLimit"}', value: 1 }
          - { labels: '{alertname="HarborNodeNotReady"}', value: 1 }
          - { labels: '{alertname="HarborRefusingTransactions"}', value: 1 }
          - { labels: '{alertname="HarborRestoreUnfinished"}', value: 1 }
          - { labels: '{alertname="HarborSlowCommits"}', value: 1 }
          - { labels: '{alertname="HarborViewsKeepChanging"}', value: 1 }
