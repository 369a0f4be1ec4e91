# For `promtool test rules`. In each case the series are healthy for 30 minutes, and then not.
rule_files: [alerts.yaml]
tests:
  - name: "PerchNoLeader: replicas that are up elect nobody"
    interval: 1m
    input_series:
      - {series: 'perch_store_leader{instance="a"}', values: 1x29 0x30}
      - {series: 'perch_store_leader{instance="b"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchNoLeader, eval_time: 29m}
      - alertname: PerchNoLeader
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "The store has no leader, so moves are refused."}}]
  - name: "PerchNoLeader: every replica is down"
    interval: 1m
    input_series:
      - {series: 'up{job="perch-store",instance="a"}', values: 1x29 0x30}
      - {series: 'up{job="perch-store",instance="b"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchNoLeader, eval_time: 29m}
      - alertname: PerchNoLeader
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "The store has no leader, so moves are refused."}}]
  - name: "PerchNoSpareReplica: a store of one never has a spare"
    interval: 1m
    input_series:
      - {series: 'perch_store_majority_margin{cluster="big"}', values: 1x29 0x30}
      - {series: 'perch_store_voters{cluster="big"}', values: 3x29 3x30}
      - {series: 'perch_store_majority_margin{cluster="lab"}', values: 0x29 0x30}
      - {series: 'perch_store_voters{cluster="lab"}', values: 1x29 1x30}
    alert_rule_test:
      - {alertname: PerchNoSpareReplica, eval_time: 29m}
      - alertname: PerchNoSpareReplica
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical, cluster: big}, exp_annotations: {summary: "The loss of one more replica loses the majority."}}]
  - name: "PerchReplicaDiverged: any one replica's word counts"
    interval: 1m
    input_series:
      - {series: 'perch_store_diverged_replicas{instance="a"}', values: 0x29 1x30}
      - {series: 'perch_store_diverged_replicas{instance="b"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchReplicaDiverged, eval_time: 29m}
      - alertname: PerchReplicaDiverged
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "A replica's state differs from the majority's."}}]
  - name: "PerchSlowCommits: one in ten is slow"
    interval: 1m
    input_series:
      - {series: 'perch_store_commit_seconds_bucket{le="0.25"}', values: 0+100x29 2990+90x30}
      - {series: 'perch_store_commit_seconds_bucket{le="0.5"}', values: 0+100x29 3000+100x30}
      - {series: 'perch_store_commit_seconds_bucket{le="+Inf"}', values: 0+100x29 3000+100x30}
    alert_rule_test:
      - {alertname: PerchSlowCommits, eval_time: 29m}
      - alertname: PerchSlowCommits
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Over 1% of commits take more than 250 ms."}}]
  - name: "PerchMoveStuck: a follower that is cut off does not count"
    interval: 1m
    input_series:
      - {series: 'perch_store_oldest_move_seconds{instance="a"}', values: 3x29 90x30}
      - {series: 'perch_store_leader{instance="a"}', values: 1x29 1x30}
      - {series: 'perch_store_oldest_move_seconds{instance="b"}', values: 500x29 500x30}
      - {series: 'perch_store_leader{instance="b"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchMoveStuck, eval_time: 29m}
      - alertname: PerchMoveStuck
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A move has been open for over a minute."}}]
  - name: "PerchDrainBlocked: across a change of leader"
    interval: 1m
    input_series:
      - {series: 'perch_store_blocked_drains{instance="a"}', values: 0x29 1x1 0x28}
      - {series: 'perch_store_blocked_drains{instance="b"}', values: 0x31 1x28}
    alert_rule_test:
      - {alertname: PerchDrainBlocked, eval_time: 29m}
      - alertname: PerchDrainBlocked
        eval_time: 33m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Drains that a fault holds up: 1."}}]
  - name: "PerchTasksLost: by the leader's count"
    interval: 1m
    input_series:
      - {series: 'perch_store_tasks{instance="a",state="lost"}', values: 0x29 2x30}
      - {series: 'perch_store_leader{instance="a"}', values: 1x29 1x30}
      - {series: 'perch_store_tasks{instance="b",state="lost"}', values: 7x29 7x30}
      - {series: 'perch_store_leader{instance="b"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchTasksLost, eval_time: 29m}
      - alertname: PerchTasksLost
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Lost tasks: 2."}}]
  - name: "PerchTasksKeepBeingLost: a host crashes in a loop, and its tasks are restarted at once"
    interval: 1m
    input_series:
      - {series: 'perch_store_task_losses_total{instance="a"}', values: 0x19 50x9 100+50x30}
    alert_rule_test:
      - {alertname: PerchTasksKeepBeingLost, eval_time: 29m}
      - alertname: PerchTasksKeepBeingLost
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Tasks have been lost at least three times in 15 minutes."}}]
  - name: "PerchLeaderFlapping: a rolling restart and a replaced disk do not count"
    interval: 1m
    input_series:
      - {series: 'perch_store_term{instance="a"}', values: 90x19 91+1x4 95x4 98+3x30}
      - {series: 'perch_store_term{instance="b"}', values: 90x19 0 1 93+1x2 95x4 98+3x30}
    alert_rule_test:
      - {alertname: PerchLeaderFlapping, eval_time: 29m}
      - alertname: PerchLeaderFlapping
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "The store has had over 15 elections in 10 minutes."}}]
  - name: "PerchLeaderFlapping: nor does the leap of a restored store's term"
    interval: 1m
    input_series:
      - {series: 'perch_store_term{instance="a"}', values: 90x29 0 1000000x29}
    alert_rule_test:
      - {alertname: PerchLeaderFlapping, eval_time: 35m}
  - name: "PerchStoreRefusing: it was restored, and has yet to greet its fleet"
    interval: 1m
    input_series:
      - {series: 'perch_store_leader{instance="a"}', values: 1x60}
      - {series: 'perch_ready{role="store",instance="a"}', values: 1x29 0x30}
    alert_rule_test:
      - {alertname: PerchStoreRefusing, eval_time: 29m}
      - alertname: PerchStoreRefusing
        eval_time: 32m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "The store has a leader, but serves nothing."}}]
  - name: "PerchStoreClosed: nobody reopens it after a restore"
    interval: 1m
    input_series:
      - {series: 'perch_store_closed{instance="a"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: PerchStoreClosed, eval_time: 35m}
      - alertname: PerchStoreClosed
        eval_time: 41m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "The store lost history, and places no task until it is reopened."}}]
  - name: "PerchBackupsStale: one fresh backup is enough, and a router that keeps none is not"
    interval: 1m
    input_series:
      - {series: 'perch_router_backup_age_seconds{instance="a"}', values: 1+60x60}
      - {series: 'perch_router_backup_age_seconds{instance="b"}', values: 1x29 1+60x30}
      - {series: 'perch_router_backup_age_seconds{instance="c"}', values: 0x60}
    alert_rule_test:
      - {alertname: PerchBackupsStale, eval_time: 29m}
      - alertname: PerchBackupsStale
        eval_time: 45m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "No router keeps its backup of the store up to date."}}]
  - name: "PerchHostsDown: not for hosts that are stated to be off"
    interval: 1m
    input_series:
      - {series: 'up{job="perch-host",instance="a"}', values: 1x29 0x30}
      - {series: 'perch_store_hosts{state="off",instance="s"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: PerchHostsDown, eval_time: 59m}
  - name: "PerchHostsDown: not for a drained host that is switched off"
    interval: 1m
    input_series:
      - {series: 'up{job="perch-host",instance="a"}', values: 1x29 0x30}
      - {series: 'perch_store_resting_hosts{instance="s"}', values: 0x29 1x30}
    alert_rule_test:
      - {alertname: PerchHostsDown, eval_time: 59m}
  - name: "PerchHostsDown: off hosts that are not scraped hide no crashed one"
    interval: 1m
    input_series:
      - {series: 'up{job="perch-host",instance="a"}', values: 1x29 0x30}
      - {series: 'perch_store_hosts{state="off",instance="s"}', values: 5x59}
      - {series: 'perch_store_unreachable_hosts{instance="s"}', values: 0x29 1x30}
      - {series: 'perch_store_leader{instance="s"}', values: 1x59}
    alert_rule_test:
      - {alertname: PerchHostsDown, eval_time: 29m}
      - alertname: PerchHostsDown
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Hosts that are down or unregistered: 1."}}]
  - name: "PerchHostsDown: nor one that cannot register"
    interval: 1m
    input_series:
      - {series: 'perch_ready{role="host",instance="a"}', values: 1x29 0x30}
      - {series: 'up{job="perch-host",instance="a"}', values: 1x59}
      - {series: 'perch_store_hosts{state="off",instance="s"}', values: 5x59}
    alert_rule_test:
      - {alertname: PerchHostsDown, eval_time: 29m}
      - alertname: PerchHostsDown
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Hosts that are down or unregistered: 1."}}]
  - name: "PerchHostsDown: nor does a stopped gateway hide one"
    interval: 1m
    input_series:
      - {series: 'up{job="perch-host",instance="a"}', values: 1x29 0x30}
      - {series: 'up{job="perch-gateway",instance="g"}', values: 0x59}
      - {series: 'perch_store_hosts{state="off",instance="s"}', values: 1x59}
    alert_rule_test:
      - {alertname: PerchHostsDown, eval_time: 29m}
      - alertname: PerchHostsDown
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Hosts that are down or unregistered: 1."}}]
  - name: "PerchServerNotReady: it is down"
    interval: 1m
    input_series:
      - {series: 'up{job="perch-router",instance="a"}', values: 1x29 0x30}
      - {series: 'up{job="perch-host",instance="b"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchServerNotReady, eval_time: 29m}
      - alertname: PerchServerNotReady
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning, job: perch-router, instance: a}, exp_annotations: {summary: "a is down or not ready."}}]
  - name: "PerchServerNotReady: it is up but not ready"
    interval: 1m
    input_series:
      - {series: 'perch_ready{role="store",instance="a"}', values: 1x29 0x30}
      - {series: 'perch_ready{role="host",instance="b"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchServerNotReady, eval_time: 29m}
      - alertname: PerchServerNotReady
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning, instance: a}, exp_annotations: {summary: "a is down or not ready."}}]
  - name: "PerchNoRouter: the last one is stranded"
    interval: 1m
    input_series:
      - {series: 'perch_ready{role="router",instance="a"}', values: 1x29 0x30}
      - {series: 'perch_ready{role="router",instance="b"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchNoRouter, eval_time: 29m}
      - alertname: PerchNoRouter
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "No router is serving, so caches are not corrected."}}]
  - name: "PerchNoRouter: all are down"
    interval: 1m
    input_series:
      - {series: 'up{job="perch-router",instance="a"}', values: 1x29 0x30}
    alert_rule_test:
      - {alertname: PerchNoRouter, eval_time: 29m}
      - alertname: PerchNoRouter
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "No router is serving, so caches are not corrected."}}]
  - name: "PerchRouterLagging: one of two"
    interval: 1m
    input_series:
      - {series: 'perch_store_router_lag_revisions{router="r1"}', values: 40x29 5000x30}
      - {series: 'perch_store_router_lag_revisions{router="r2"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchRouterLagging, eval_time: 29m}
      - alertname: PerchRouterLagging
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning, router: r1}, exp_annotations: {summary: "Router r1 is over 1,000 revisions behind."}}]
  - name: "PerchHostsDown: one alert for all"
    interval: 1m
    input_series:
      - {series: 'up{job="perch-host",instance="a"}', values: 1x29 0x30}
      - {series: 'perch_ready{role="host",instance="b"}', values: 1x29 0x30}
    alert_rule_test:
      - {alertname: PerchHostsDown, eval_time: 29m}
      - alertname: PerchHostsDown
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Hosts that are down or unregistered: 2."}}]
  - name: "PerchRouterShareHigh: a cluster that is nearly idle does not count"
    interval: 1m
    input_series:
      - {series: 'perch_host_task_packets_total{cluster="big",path="router"}', values: 0+1000x29 38000+9000x30}
      - {series: 'perch_host_task_packets_total{cluster="big",path="direct"}', values: 0+90000x29 2700000+90000x30}
      - {series: 'perch_host_task_packets_total{cluster="lab",path="router"}', values: 0+5x29 150+5x30}
    alert_rule_test:
      - {alertname: PerchRouterShareHigh, eval_time: 29m}
      - alertname: PerchRouterShareHigh
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning, cluster: big}, exp_annotations: {summary: "Over 5% of packets go by way of routers."}}]
  - name: "PerchCachesTooSmall: one of two"
    interval: 1m
    input_series:
      - {series: 'perch_host_cache_evictions_total{instance="a"}', values: 0+60x29 61740+60000x30}
      - {series: 'perch_host_cache_evictions_total{instance="b"}', values: 0+60x29 1800+60x30}
    alert_rule_test:
      - {alertname: PerchCachesTooSmall, eval_time: 29m}
      - alertname: PerchCachesTooSmall
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Hosts that evict over 100 mappings a second: 1."}}]
  - name: "PerchLongFreezes: one freeze in a drain of a minute"
    interval: 1m
    input_series:
      - {series: perch_store_long_freezes_total, values: 0+0x29 1+0x30}
    alert_rule_test:
      - {alertname: PerchLongFreezes, eval_time: 29m}
      - {alertname: PerchLongFreezes, eval_time: 59m}
      - alertname: PerchLongFreezes
        eval_time: 31m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A move has frozen its task for longer than its limit. The leader's log names it."}}]
  - name: "PerchDatagramsDropped: packets for deleted tasks do not count"
    interval: 1m
    input_series:
      - {series: 'perch_drops_total{reason="unauthenticated"}', values: 0+0x29 600+600x30}
      - {series: 'perch_drops_total{reason="task_gone"}', values: 0+600x29 18000+600x30}
    alert_rule_test:
      - {alertname: PerchDatagramsDropped, eval_time: 29m}
      - alertname: PerchDatagramsDropped
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning, reason: unauthenticated}, exp_annotations: {summary: "Datagrams are dropped as unauthenticated."}}]
  - name: "PerchHostsUnreachable"
    interval: 1m
    input_series:
      - {series: 'perch_store_unreachable_hosts{instance="a"}', values: 0x29 2x30}
      - {series: 'perch_store_leader{instance="a"}', values: 1x59}
    alert_rule_test:
      - {alertname: PerchHostsUnreachable, eval_time: 29m}
      - alertname: PerchHostsUnreachable
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "Hosts that do not answer the store's datagrams: 2."}}]
  - name: "PerchCertificatesExpiring: one node missed the renewal"
    interval: 1m
    input_series:
      - {series: 'perch_certificate_end_timestamp_seconds{instance="a"}', values: 2593800x59}
      - {series: 'perch_certificate_end_timestamp_seconds{instance="b"}', values: 2593800x19 315360000x40}
    alert_rule_test:
      - {alertname: PerchCertificatesExpiring, eval_time: 29m}
      - alertname: PerchCertificatesExpiring
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "Nodes whose certificates end within 30 days: 1."}}]
  - name: "PerchNoGateway: a cluster that never had one does not count"
    interval: 1m
    input_series:
      - {series: 'perch_router_gateways{cluster="open"}', values: 2x29 0x30}
      - {series: 'perch_router_gateways{cluster="closed"}', values: 0x29 0x30}
    alert_rule_test:
      - {alertname: PerchNoGateway, eval_time: 29m}
      - alertname: PerchNoGateway
        eval_time: 59m
        exp_alerts: [{exp_labels: {severity: critical, cluster: open}, exp_annotations: {summary: "No gateway is left, so tasks are cut off from outside."}}]
