# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a quiet cluster raises nothing, and each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="braidstream",node="0"}', values: 1x20 0x20}
      - {series: 'braidstream_partitions{job="braidstream",node="0"}', values: 8x41}
      - {series: 'braidstream_actives{job="braidstream",node="0"}', values: 8x20 7x20}
      - {series: 'braidstream_aborts_total{node="0"}', values: 0x20 1+1x20}
      - {series: 'braidstream_panics_total{node="0"}', values: 0x20 1x20}
      - {series: 'braidstream_failed_copies{node="0"}', values: 0x20 1x20}
      - {series: 'braidstream_link_up{node="0",peer="1"}', values: 1x41}
      - {series: 'braidstream_link_lag_milliseconds{node="0",peer="1"}', values: 9x20 2500x20}
      - {series: 'braidstream_slow{node="0",cause="disk"}', values: 0x20 1x20}
      - {series: 'braidstream_actives_not_in_step{node="0"}', values: 0x20 3x20}
      - {series: 'braidstream_stream_ends_total{node="0",reason="closed"}', values: 0+5x41}
      - {series: 'braidstream_stream_ends_total{node="0",reason="abort_without_prepare"}', values: 0x30 1x10}
      - {series: 'braidstream_links_opened_total{node="0"}', values: 1x20 2+1x20}
      - {series: 'braidstream_raft_has_leader{job="braidstream",node="0"}', values: 1x20 0x20}
      - {series: 'braidstream_replication_buffer_bytes{node="0"}', values: 1e6x20 3e8x20}
      - {series: 'braidstream_data_bytes{node="0"}', values: 10x20 90x20}
      - {series: 'braidstream_data_capacity_bytes{node="0"}', values: 100x41}
      - {series: 'braidstream_memory_bytes{node="0"}', values: 10x20 90x20}
      - {series: 'braidstream_memory_limit_bytes{node="0"}', values: 100x41}
      - {series: 'braidstream_clock_skew_milliseconds{node="0"}', values: 3x20 -2000x20}
      - {series: 'braidstream_certificate_expiry_timestamp_seconds{node="0"}', values: 1e8x20 86400x20}
      - {series: 'braidstream_reload_failures{node="0"}', values: 0x20 1x20}
      - {series: 'braidstream_standby_lag_seconds{node="0"}', values: 0.4x20 60+60x20}
      - {series: 'braidstream_fenced{node="0"}', values: 0x20 1x20}
      - {series: 'braidstream_overloaded{node="0"}', values: 0x20 1x20}
      - {series: 'braidstream_request_duration_seconds_bucket{node="0",le="0.005"}', values: 0+6000x20 120000x20}
      - {series: 'braidstream_request_duration_seconds_bucket{node="0",le="0.2"}', values: 0+6000x41}
      - {series: 'braidstream_request_duration_seconds_bucket{node="0",le="+Inf"}', values: 0+6000x41}
      - {series: 'braidstream_log_sync_duration_seconds_bucket{node="0",le="0.002"}', values: 0+6000x20 120000x20}
      - {series: 'braidstream_log_sync_duration_seconds_bucket{node="0",le="0.05"}', values: 0+6000x41}
      - {series: 'braidstream_log_sync_duration_seconds_bucket{node="0",le="+Inf"}', values: 0+6000x41}
      - {series: 'braidstream_request_duration_seconds_count{node="0"}', values: 0+6000x41}
      - {series: 'braidstream_error_replies_total{node="0",kind="MOVED"}', values: 0+600x41}
      - {series: 'braidstream_error_replies_total{node="0",kind="TRYAGAIN"}', values: 0+6x20 200+120x20}
      - {series: 'braidstream_error_replies_total{node="0",kind="WRONGPASS"}', values: 0+1x20 30+30x20}
      - {series: 'braidstream_hottest_partition_busy_ratio{node="0"}', values: 0.2x20 0.9x20}
      - {series: 'braidstream_slow_requests_total{node="0"}', values: 0+1x20 100+600x20}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 20m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="BraidstreamCertificateAboutToExpire"}', value: 1}
          - {labels: '{alertname="BraidstreamCertificateExpiring"}', value: 1}
          - {labels: '{alertname="BraidstreamClockSkewed"}', value: 1}
          - {labels: '{alertname="BraidstreamCopiesFailed"}', value: 1}
          - {labels: '{alertname="BraidstreamCopiesNotInStep"}', value: 1}
          - {labels: '{alertname="BraidstreamLagOverTwoSeconds"}', value: 1}
          - {labels: '{alertname="BraidstreamLinksFlapping"}', value: 1}
          - {labels: '{alertname="BraidstreamDataNearCapacity"}', value: 1}
          - {labels: '{alertname="BraidstreamMemoryNearLimit"}', value: 1}
          - {labels: '{alertname="BraidstreamNoRaftLeader"}', value: 1}
          - {labels: '{alertname="BraidstreamNodeDown"}', value: 1}
          - {labels: '{alertname="BraidstreamNodeNeedsOperator"}', value: 1}
          - {labels: '{alertname="BraidstreamNodeOverloaded"}', value: 1}
          - {labels: '{alertname="BraidstreamNodeSlow"}', value: 1}
          - {labels: '{alertname="BraidstreamPanicked"}', value: 1}
          - {labels: '{alertname="BraidstreamPartitionHot"}', value: 1}
          - {labels: '{alertname="BraidstreamPartitionsWithoutActive"}', value: 1}
          - {labels: '{alertname="BraidstreamProtocolViolation"}', value: 1}
          - {labels: '{alertname="BraidstreamReloadFailing"}', value: 1}
          - {labels: '{alertname="BraidstreamReplicationBuffersLarge"}', value: 1}
          - {labels: '{alertname="BraidstreamRequestsRefused"}', value: 1}
          - {labels: '{alertname="BraidstreamRequestsSlow"}', value: 1}
          - {labels: '{alertname="BraidstreamSlowLogGrowing"}', value: 1}
          - {labels: '{alertname="BraidstreamStandbyBehind"}', value: 1}
          - {labels: '{alertname="BraidstreamSyncsSlow"}', value: 1}
          - {labels: '{alertname="BraidstreamWritesWithoutMajority"}', value: 1}
          - {labels: '{alertname="BraidstreamWrongPasswords"}', value: 1}

  - name: a few slow requests to an idle node, or a short failover, wake nobody
    interval: 1m
    input_series:
      - {series: 'braidstream_request_duration_seconds_bucket{node="0",le="0.2"}', values: 0x10}
      - {series: 'braidstream_request_duration_seconds_bucket{node="0",le="+Inf"}', values: 0+60x10}
      - {series: 'braidstream_request_duration_seconds_count{node="0"}', values: 0+60x10}
      - {series: 'braidstream_request_duration_seconds_count{node="1"}', values: 0+6000x10}
      - {series: 'braidstream_error_replies_total{node="1",kind="TRYAGAIN"}', values: 0x4 3000x5}
    promql_expr_test:
      - expr: count(count_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: []
