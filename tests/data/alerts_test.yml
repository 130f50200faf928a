# For `promtool test rules`: no alert fires on a healthy cluster, and each fires on its fault.
rule_files: [../../monitoring/alerts.yml]
evaluation_interval: 5s

tests:
  - name: a healthy cluster with one origin just restarting and an edge draining
    interval: 5s
    input_series:
      - { series: 'tidewave_ready{role="origin",instance="a"}', values: 1x30 }
      - { series: 'tidewave_ready{role="origin",instance="b"}', values: 1x30 }
      - { series: 'tidewave_ready{role="origin",instance="c"}', values: 0x30 }
      - { series: 'tidewave_origin_channels_stalled{instance="a"}', values: 0x30 }
      - { series: 'tidewave_origin_channels_stalled{instance="c"}', values: 1x30 }
      - { series: 'tidewave_origin_source_state{source="main"}', values: 2x30 }
      - { series: 'tidewave_origin_source_state{source="backup",instance="a"}', values: 1x30 }
      - { series: 'tidewave_origin_source_state{source="backup",instance="c"}', values: 0x30 }
      - { series: "tidewave_origin_copies_missing", values: 0x20 9x3 }
      - { series: "tidewave_origin_fetches_per_segment_max", values: 9x30 }
      - { series: 'tidewave_edge_refused_total{limit="draining"}', values: 0+9x30 }
      - { series: "tidewave_edge_refresh_age_seconds", values: 0.05x30 }
      - { series: "tidewave_edge_publish_delay_seconds_count", values: 0+2x30 }
      - { series: 'tidewave_edge_publish_delay_seconds_bucket{le="4"}', values: 0+2x30 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: [] }

  - name: everything is wrong
    interval: 5s
    input_series:
      - { series: "tidewave_cache_checksum_failures_total", values: 0x10 1x20 }
      - { series: 'tidewave_ready{role="origin"}', values: 1x30 }
      - { series: "tidewave_origin_copies_missing", values: 9x30 }
      - { series: "tidewave_origin_uploads_refused_total", values: 0+1x30 }
      - { series: "tidewave_timeline_forks_refused_total", values: 0x10 1x20 }
      - { series: "tidewave_edge_refresh_age_seconds", values: 0+5x30 }
      - { series: "tidewave_edge_publish_delay_seconds_count", values: 0+2x30 }
      - { series: 'tidewave_edge_publish_delay_seconds_bucket{le="4"}', values: 0+1x30 }
      - { series: "tidewave_edge_strained", values: 1x30 }
      - { series: 'tidewave_edge_refused_total{limit="viewers"}', values: 0+9x30 }
      - { series: "tidewave_origin_fetches_per_segment_max", values: 1x10 9x20 }
      - { series: 'up{job="tidewave"}', values: 0x30 }
      - { series: "tidewave_origin_channels_stalled", values: 1x30 }
      - { series: 'tidewave_origin_source_state{source="main"}', values: 2x10 0x20 }
      - { series: "tidewave_reload_failed", values: 1x30 }
    promql_expr_test:
      - expr: 'count by (promise) (ALERTS{alertstate="firing"})'
        eval_time: 2m
        exp_samples:
          - { labels: '{promise="1"}', value: 1 }
          - { labels: '{promise="2"}', value: 3 }
          - { labels: '{promise="3"}', value: 1 }
          - { labels: '{promise="4"}', value: 2 }
          - { labels: '{promise="5"}', value: 3 }
          - { labels: "{}", value: 4 }

  - name: one ISP's viewers rebuffer and start slowly, and another's do not
    interval: 5s
    input_series:
      - { series: 'tidewave_edge_viewer_followed_seconds_total{isp="bad"}', values: 0+5000x40 }
      - { series: 'tidewave_edge_viewer_followed_seconds_total{isp="good"}', values: 0+5000x40 }
      - { series: 'tidewave_edge_viewer_rebuffering_seconds_total{isp="bad"}', values: 0+500x40 }
      - { series: 'tidewave_edge_viewer_rebuffering_seconds_total{isp="good"}', values: 0+5x40 }
      - { series: 'tidewave_edge_viewer_startup_seconds_count{isp="bad"}', values: 0+50x40 }
      - { series: 'tidewave_edge_viewer_startup_seconds_bucket{isp="bad",le="4"}', values: 0+25x40 }
      - { series: 'tidewave_edge_viewer_startup_seconds_bucket{isp="bad",le="10"}', values: 0+50x40 }
      - { series: 'tidewave_edge_viewer_startup_seconds_bucket{isp="bad",le="+Inf"}', values: 0+50x40 }
    promql_expr_test:
      - expr: 'count by (isp) (ALERTS{alertstate="firing",isp!=""})'
        eval_time: 3m
        exp_samples:
          - { labels: '{isp="bad"}', value: 2 }

  - name: the alert about an ISP gives the number that lowers it
    interval: 5s
    input_series:
      - { series: 'tidewave_edge_viewer_followed_seconds_total{isp="Tagus",asn="64500"}', values: 0+5000x40 }
      - { series: 'tidewave_edge_viewer_rebuffering_seconds_total{isp="Tagus",asn="64500"}', values: 0+500x40 }
    alert_rule_test:
      - alertname: ViewersRebuffer
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: warning, isp: Tagus, asn: "64500" }
            exp_annotations: { summary: Viewers of Tagus (AS64500) rebuffer for over 2% of the time. }

  - name: an edge comes back from a crash that lost session records
    interval: 5s
    input_series:
      - { series: "tidewave_edge_session_log_dropped_total", values: 0x12 stale _x3 700x150 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="SessionRecordsDropped"}', eval_time: 1m, exp_samples: [] }
      - expr: 'count(ALERTS{alertstate="firing",alertname="SessionRecordsDropped"})'
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'ALERTS{alertname="SessionRecordsDropped"}', eval_time: 12m, exp_samples: [] }

  - name: only routers refuse newcomers
    interval: 5s
    input_series:
      - { series: 'tidewave_router_refused_total{role="router"}', values: 0+9x30 }
      - { series: 'tidewave_edge_refused_total{limit="viewers"}', values: 0x30 }
    promql_expr_test:
      - expr: 'count(ALERTS{alertstate="firing",alertname="NewcomersRefused"})'
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: no router reaches an edge with room
    interval: 5s
    input_series:
      - { series: 'tidewave_router_reaches_no_room{instance="a"}', values: 1x30 }
      - { series: 'tidewave_router_reaches_no_room{instance="b"}', values: 0x12 1x17 }
    promql_expr_test:
      - expr: 'count(ALERTS{alertstate="firing",alertname="EdgesUnreachable"})'
        eval_time: 1m
        exp_samples: []
      - expr: 'count(ALERTS{alertstate="firing",alertname="EdgesUnreachable"})'
        eval_time: 150s
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: an encoder dies beside an origin that is cut off
    interval: 5s
    input_series:
      - { series: 'tidewave_ready{role="origin",instance="a"}', values: 1x50 }
      - { series: 'tidewave_ready{role="origin",instance="b"}', values: 1x50 }
      - { series: 'tidewave_ready{role="origin",instance="c"}', values: 0x50 }
      - { series: 'tidewave_origin_channels_stalled{instance="a"}', values: 1x50 }
      - { series: 'tidewave_origin_channels_stalled{instance="c"}', values: 0x50 }
      - { series: 'tidewave_origin_source_state{source="main",instance="a"}', values: 0x50 }
      - { series: 'tidewave_origin_source_state{source="main",instance="c"}', values: 2x50 }
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="ChannelStalled"}', value: 1 }
          - { labels: '{alertname="SourceDied"}', value: 1 }
          - { labels: '{alertname="OriginNotReady"}', value: 1 }
