# Example alerts. `page` means that transactions fail now, or will at the next failure; `ticket` can wait for
# the morning. `runbook` is a heading of docs/runbook.md. Tested by `promtool test rules alerts.test.yml`.
groups:
  - name: harbor
    rules:
      - alert: HarborNotServing
        expr: count by (job) (up{job=~"harbor.*"}) unless count by (job) (harbor_serving == 1)
        for: 1m
        labels: { severity: page, runbook: the-cluster-does-not-serve }
        annotations: { summary: "No node runs transactions. `harbor status` says why." }

      - alert: HarborAtBareMajority
        expr: >
          count by (job) (harbor_serving == 1 and harbor_caught_up == 1)
            <= max by (job) (harbor_members - harbor_members_expendable)
          and max by (job) (harbor_members_expendable) > 0
        for: 2m
        labels: { severity: page, runbook: a-bare-majority-is-left }
        annotations: { summary: "The next node to fail will stop the cluster." }

      - alert: HarborRefusingTransactions
        expr: >
          sum by (job) (rate(harbor_failures_total[5m]))
            > 0.01 * sum by (job) (rate(harbor_commits_total[5m]))
        for: 5m
        labels: { severity: page, runbook: transactions-are-refused }
        annotations: { summary: "More than one transaction in a hundred is refused." }

      - alert: HarborNodeDown
        expr: up{job=~"harbor.*"} == 0
        for: 5m
        labels: { severity: ticket, runbook: a-node-is-down }
        annotations: { summary: "{{ $labels.instance }} does not answer." }

      - alert: HarborNodeNotReady
        expr: harbor_serving * harbor_caught_up == 0
        for: 15m
        labels: { severity: ticket, runbook: nodes-are-cut-off }
        annotations: { summary: "{{ $labels.instance }} runs, but is cut off or does not catch up." }

      - alert: HarborViewsKeepChanging
        expr: max by (job) (harbor_view) - max by (job) (harbor_view offset 10m) > 10
        for: 10m
        labels: { severity: ticket, runbook: views-keep-changing }
        annotations: { summary: "Role holders keep being replaced, and each time everyone pauses." }

      - alert: HarborSlowCommits
        expr: >
          histogram_quantile(0.99, sum by (job, le) (rate(harbor_commit_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: ticket, runbook: transactions-are-slow }
        annotations: { summary: "The p99 of commits is over 250 ms. `harbor slow` says where the time goes." }

      - alert: HarborNearMemoryLimit
        expr: harbor_home_bytes > 0.85 * harbor_home_limit_bytes
        for: 10m
        labels: { severity: ticket, runbook: transactions-are-refused }
        annotations: { summary: "{{ $labels.instance }} will soon refuse writes that add data." }

      - alert: HarborDiskDamaged
        expr: harbor_log_damaged_total > 0
        labels: { severity: ticket, runbook: a-disk-is-full-or-failing }
        annotations: { summary: "{{ $labels.instance }} found damage on its disk. It repairs itself, but replace the disk." }

      - alert: HarborStoreLost
        expr: harbor_log_lacks_store == 1
        labels: { severity: ticket, runbook: a-store-is-lost }
        annotations: { summary: "{{ $labels.instance }} does not find its log in its store, and counts as a lost disk." }

      - alert: HarborRestoreUnfinished
        expr: max by (job) (harbor_restore_unfinished) == 1
        for: 1m
        labels: { severity: page, runbook: backup-and-restore }
        annotations: { summary: "Every transaction is refused until a restore ends." }

      - alert: HarborDiskNearlyFull
        expr: harbor_disk_free_bytes < 2 * harbor_log_disk_bytes + 1e9
        for: 10m
        labels: { severity: ticket, runbook: a-disk-is-full-or-failing }
        annotations: { summary: "{{ $labels.instance }} has little room left for its log." }
