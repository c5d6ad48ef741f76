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
      - { series: 'harbor_whole{job="harbor", instance="a"}', values: "1x19 stale" }
      - { series: 'harbor_whole{job="harbor", instance="b"}', values: "1x19 stale" }
      - { series: 'harbor_whole{job="harbor", instance="c"}', values: "1x9 stale" }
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
