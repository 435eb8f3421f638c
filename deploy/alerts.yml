# Prometheus rules for a scrape job named "braidstream". docs/recovery.md says what to do.
groups:
  - name: braidstream
    rules:
      - alert: BraidstreamNodeDown
        expr: up{job="braidstream"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer; a second failure would stop partitions"

      - alert: BraidstreamNodeNeedsOperator
        expr: braidstream_fenced == 1 or braidstream_misplaced == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Node {{ $labels.node }} is fenced, or waits at an unrecorded address; `braidstream status` says what to do"

      - alert: BraidstreamPartitionsWithoutActive
        expr: sum by (job) (braidstream_actives) < max by (job) (braidstream_partitions)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Some partitions take no requests; `braidstream status` says whom they wait for"

      - alert: BraidstreamWritesWithoutMajority
        expr: increase(braidstream_aborts_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Node {{ $labels.node }} found no majority in time; clients got AMBIGUOUS"

      - alert: BraidstreamPanicked
        expr: braidstream_panics_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.node }} has survived a panic since it started; its log names the bug"

      - alert: BraidstreamCopiesFailed
        expr: braidstream_failed_copies > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Node {{ $labels.node }} has failed copies that are not rebuilt; see docs/recovery.md"

      - alert: BraidstreamLagOverTwoSeconds
        expr: braidstream_link_lag_milliseconds > 2000 and braidstream_link_up == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Replicas on node {{ $labels.peer }} are {{ $value }} ms behind node {{ $labels.node }}"

      - alert: BraidstreamNodeSlow
        expr: braidstream_slow == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Node {{ $labels.node }} has given up its actives, for its slow {{ $labels.cause }}"

      - alert: BraidstreamCopiesNotInStep
        expr: braidstream_actives_not_in_step > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} actives on node {{ $labels.node }} have lacked a copy for 15 minutes"

      - alert: BraidstreamProtocolViolation
        expr: >
          increase(braidstream_stream_ends_total{reason=~"undecodable|out_of_order|.*_without_prepare|credit_overspent|ack_beyond_sent|unknown"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.node }} ended a stream for {{ $labels.reason }}; run `braidstream verify`"

      - alert: BraidstreamLinksFlapping
        expr: >
          increase(braidstream_links_opened_total[10m])
          > 3 * count without (peer) (braidstream_link_up)
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.node }} keeps reopening its replication connections"

      - alert: BraidstreamNoRaftLeader
        expr: max by (job) (braidstream_raft_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The Raft group has no leader, so nothing can fail over"

      - alert: BraidstreamReplicationBuffersLarge
        expr: braidstream_replication_buffer_bytes > 256e6
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.node }} holds over 256 MB of replication buffers"

      - alert: BraidstreamMemoryNearLimit
        expr: braidstream_memory_bytes > 0.85 * braidstream_memory_limit_bytes
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Node {{ $labels.node }} will soon refuse writes for lack of memory"

      - alert: BraidstreamDataNearCapacity
        expr: braidstream_data_bytes > 0.85 * braidstream_data_capacity_bytes
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Node {{ $labels.node }} will soon refuse writes for lack of room"

      - alert: BraidstreamClockSkewed
        expr: abs(braidstream_clock_skew_milliseconds) > 500
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of node {{ $labels.node }} is {{ $value }} ms from cluster time; check its NTP"

      - alert: BraidstreamCertificateExpiring
        expr: braidstream_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of node {{ $labels.node }}, or its CA, ends in {{ $value | humanizeDuration }}"

      - alert: BraidstreamCertificateAboutToExpire
        expr: braidstream_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: page}
        annotations:
          summary: "New connections to node {{ $labels.node }} fail in {{ $value | humanizeDuration }}; renew its certificate"

      - alert: BraidstreamReloadFailing
        expr: braidstream_reload_failures > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.node }} cannot use its config or certificate files; `braidstream status` says why"

      - alert: BraidstreamNodeOverloaded
        expr: braidstream_overloaded == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Work waits long on node {{ $labels.node }}; `braidstream status` says for what"

      - alert: BraidstreamRequestsSlow
        expr: >
          histogram_quantile(0.99, rate(braidstream_request_duration_seconds_bucket[2m])) > 0.05
          and rate(braidstream_request_duration_seconds_count[2m]) > 10
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "The p99 of requests to node {{ $labels.node }} is {{ $value | humanizeDuration }}"

      - alert: BraidstreamRequestsRefused
        expr: >
          rate(braidstream_error_replies_total{kind=~"TRYAGAIN|UNAVAILABLE|LOADING|OOM"}[2m])
          / ignoring (kind) group_left rate(braidstream_request_duration_seconds_count[2m]) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "Node {{ $labels.node }} answers {{ $value | humanizePercentage }} of requests with {{ $labels.kind }}"

      - alert: BraidstreamSyncsSlow
        expr: histogram_quantile(0.99, rate(braidstream_log_sync_duration_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of syncs on node {{ $labels.node }} is {{ $value | humanizeDuration }}; check its disk"

      - alert: BraidstreamPartitionHot
        expr: braidstream_hottest_partition_busy_ratio > 0.5
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "A partition on node {{ $labels.node }} is {{ $value | humanizePercentage }} busy; `braidstream status` names it"

      - alert: BraidstreamSlowLogGrowing
        expr: rate(braidstream_slow_requests_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Requests take long to evaluate on node {{ $labels.node }}; SLOWLOG GET shows whose"

      - alert: BraidstreamWrongPasswords
        expr: rate(braidstream_error_replies_total{kind="WRONGPASS"}[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Clients keep giving node {{ $labels.node }} a wrong password"

      - alert: BraidstreamStandbyBehind
        expr: min by (job) (braidstream_standby_lag_seconds) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind; see that `braidstream standby follow` runs"
