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
      - {series: 'braidstream_link_up{node="0",peer="1"}', values: 1x41}
      - {series: 'braidstream_link_lag_milliseconds{node="0",peer="1"}', values: 9x20 2500x20}
      - {series: 'braidstream_slow{node="0",cause="disk"}', values: 0x20 1x20}
      - {series: 'braidstream_actives_not_in_step{node="0"}', values: 0x20 3x20}
      - {series: 'braidstream_stream_ends_total{node="0",reason="closed"}', values: 0+5x41}
      - {series: 'braidstream_stream_ends_total{node="0",reason="abort_without_prepare"}', values: 0x30 1x10}
      - {series: 'braidstream_links_opened_total{node="0"}', values: 1x20 2+1x20}
      - {series: 'braidstream_raft_has_leader{job="braidstream",node="0"}', values: 1x20 0x20}
      - {series: 'braidstream_replication_buffer_bytes{node="0"}', values: 1e6x20 3e8x20}
      - {series: 'braidstream_memory_bytes{node="0"}', values: 10x20 90x20}
      - {series: 'braidstream_memory_limit_bytes{node="0"}', values: 100x41}
      - {series: 'braidstream_clock_skew_milliseconds{node="0"}', values: 3x20 -2000x20}
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 20m
        exp_samples: []
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 40m
        exp_samples: [{labels: "{}", value: 12}]
