# docs/reference/monitoring.md says what to do about each. They expect the jobs perch-store, perch-router, perch-gateway and perch-host,
# and keep clusters apart by a label "cluster" if there is one. None fires once for each host.
groups:
  - name: perch-store
    rules:
      - alert: PerchNoLeader
        expr: max by (cluster) (perch_store_leader) == 0 or max by (cluster) (up{job="perch-store"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The store has no leader, so moves are refused."}
      - alert: PerchStoreRefusing
        expr: max by (cluster) (perch_ready{role="store"}) == 0 and max by (cluster) (perch_store_leader) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The store has a leader, but serves nothing."}
      - alert: PerchStoreClosed
        expr: max by (cluster) (perch_store_closed) == 1
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "The store lost history, and places no task until it is reopened."}
      # One step counts as five elections at most, since the term leaps at a restore.
      - alert: PerchLeaderFlapping
        expr: sum_over_time(clamp(max by (cluster) (perch_store_term) - max by (cluster) (perch_store_term offset 15s), 0, 5)[10m:15s]) > 15
        labels: {severity: critical}
        annotations: {summary: "The store has had over 15 elections in 10 minutes."}
      - alert: PerchNoSpareReplica
        expr: max by (cluster) (perch_store_majority_margin and perch_store_voters > 2) == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The loss of one more replica loses the majority."}
      - alert: PerchReplicaDiverged
        expr: max by (cluster) (perch_store_diverged_replicas) > 0
        labels: {severity: critical}
        annotations: {summary: "A replica's state differs from the majority's."}
      - alert: PerchSlowCommits
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(perch_store_commit_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of commits take more than 250 ms."}
      - alert: PerchMoveStuck
        expr: max by (cluster) (perch_store_oldest_move_seconds and perch_store_leader == 1) > 60
        labels: {severity: warning}
        annotations: {summary: "A move has been open for over a minute."}
      - alert: PerchDrainBlocked
        expr: max by (cluster) (perch_store_blocked_drains) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Drains that a fault holds up: {{ $value }}."}
      - alert: PerchTasksLost
        expr: max by (cluster) (perch_store_tasks{state="lost"} and ignoring (state) perch_store_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Lost tasks: {{ $value }}."}
      - alert: PerchTasksKeepBeingLost
        expr: max by (cluster) (changes(perch_store_task_losses_total[15m])) >= 3
        labels: {severity: warning}
        annotations: {summary: "Tasks have been lost at least three times in 15 minutes."}
      - alert: PerchServerNotReady
        expr: up{job=~"perch-store|perch-router|perch-gateway"} == 0 or max without (role) (perch_ready{role!="host"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or not ready."}

  - name: perch-forwarding
    rules:
      - alert: PerchNoRouter
        expr: max by (cluster) (perch_ready{role="router"}) == 0 or max by (cluster) (up{job="perch-router"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No router is serving, so caches are not corrected."}
      - alert: PerchRouterLagging
        expr: max by (cluster, router) (perch_store_router_lag_revisions) > 1000
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Router {{ $labels.router }} is over 1,000 revisions behind."}
      - alert: PerchBackupsStale
        expr: min by (cluster) (perch_router_backup_age_seconds > 0) > 300
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No router keeps its backup of the store up to date."}
      - alert: PerchNoGateway
        expr: max by (cluster) (perch_router_gateways) == 0 and max by (cluster) (max_over_time(perch_router_gateways[1d])) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No gateway is left, so tasks are cut off from outside."}
      # No label says which target is which host, so those that may be down are subtracted by number, gateways among them.
      # That is too many if some are no longer scraped, so the hosts that say so, and those that the store misses, count anyway.
      - alert: PerchHostsDown
        expr: |
          max by (cluster) (
            count by (cluster) (up{job=~"perch-host|perch-gateway"} == 0 or perch_ready{role="host"} == 0)
              - (max by (cluster) (perch_store_hosts{state="off"}) or 0 * count by (cluster) (up))
              - (max by (cluster) (perch_store_resting_hosts) or 0 * count by (cluster) (up))
            or count by (cluster, role) (perch_ready{role="host"} == 0)
            or (perch_store_unreachable_hosts and perch_store_leader == 1)
          ) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Hosts that are down or unregistered: {{ $value }}."}
      - alert: PerchRouterShareHigh
        expr: |
          sum by (cluster) (rate(perch_host_task_packets_total{path="router"}[5m]))
            / sum by (cluster) (rate(perch_host_task_packets_total[5m])) > 0.05
          and sum by (cluster) (rate(perch_host_task_packets_total{path="router"}[5m])) > 10
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of packets go by way of routers."}
      - alert: PerchCachesTooSmall
        expr: count by (cluster) (rate(perch_host_cache_evictions_total[5m]) > 100)
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Hosts that evict over 100 mappings a second: {{ $value }}."}
      - alert: PerchLongFreezes
        expr: sum by (cluster) (increase(perch_store_long_freezes_total[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A move has frozen its task for longer than its limit. The leader's log names it."}
      - alert: PerchDatagramsDropped
        expr: sum by (cluster, reason) (rate(perch_drops_total{reason=~"unauthenticated|wrong_version|send_failed|inbox_full|hold_full|no_router"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Datagrams are dropped as {{ $labels.reason }}."}
      - alert: PerchHostsUnreachable
        expr: max by (cluster) (perch_store_unreachable_hosts and perch_store_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Hosts that do not answer the store's datagrams: {{ $value }}."}
      - alert: PerchCertificatesExpiring
        expr: count by (cluster) (perch_certificate_end_timestamp_seconds - time() < 30 * 86400)
        labels: {severity: critical}
        annotations: {summary: "Nodes whose certificates end within 30 days: {{ $value }}."}
