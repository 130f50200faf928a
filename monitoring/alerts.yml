# The label `promise` says which of the five promises is at stake. docs/runbook.md says what to do.
groups:
  - name: tidewave
    rules:
      - alert: CorruptSegmentsCaught
        expr: >
          increase(tidewave_cache_checksum_failures_total[5m]) > 0
          or increase(tidewave_origin_copies_damaged_total[5m]) > 0
        labels: { severity: warning, promise: "1" }
        annotations:
          summary: "{{ $labels.instance }} met bytes that fail their checksum, and did not send them on."

      - alert: TooFewOrigins
        expr: (sum(tidewave_ready{role="origin"}) or vector(0)) < 2
        for: 5s
        labels: { severity: critical, promise: "2" }
        annotations:
          summary: "Fewer than two origins are ready, so nothing is published."

      - alert: OriginNotReady
        expr: tidewave_ready{role="origin"} == 0
        for: 3m
        labels: { severity: warning, promise: "2" }
        annotations:
          summary: "{{ $labels.instance }} runs, but has taken no part in publishing for 3 minutes."

      - alert: CopiesMissing
        expr: tidewave_origin_copies_missing > 0
        for: 30s
        labels: { severity: warning, promise: "2" }
        annotations:
          summary: "{{ $labels.instance }} has lacked copies of segments for 30 s."

      - alert: UploadsRefused
        expr: sum by (reason) (increase(tidewave_origin_uploads_refused_total[1m])) > 0
        labels: { severity: warning, promise: "2" }
        annotations:
          summary: "Origins refuse uploads: {{ $labels.reason }}."

      - alert: TimelineForked
        expr: sum(increase(tidewave_timeline_forks_refused_total[5m])) > 0
        labels: { severity: critical, promise: "3" }
        annotations:
          summary: "Caches were offered a timeline that contradicts theirs, and hold playlists back."

      - alert: EdgesStale
        expr: count by (site) (tidewave_edge_refresh_age_seconds > 2) > 0
        for: 5s
        labels: { severity: critical, promise: "4" }
        annotations:
          summary: "{{ $value }} edges of {{ $labels.site }} get no fresh timeline."

      - alert: SegmentsLate
        expr: >
          sum by (site) (increase(tidewave_edge_publish_delay_seconds_count[1m])
          - ignoring (le) increase(tidewave_edge_publish_delay_seconds_bucket{le=~"4(.0)?"}[1m])) > 0
        labels: { severity: critical, promise: "4" }
        annotations:
          summary: "Segments took over 4 s to reach edges of {{ $labels.site }}, or their clocks are wrong."

      - alert: ViewersAboutToStall
        expr: sum by (site) (tidewave_edge_strained) > 0
        for: 10s
        labels: { severity: critical, promise: "5" }
        annotations:
          summary: "{{ $value }} edges of {{ $labels.site }} are still overloaded after 10 s."

      - alert: NewcomersRefused
        expr: sum by (site, limit) (rate(tidewave_edge_refused_total{limit!="draining"}[1m])) > 0
        for: 30s
        labels: { severity: warning, promise: "5" }
        annotations:
          summary: "{{ $labels.site }} refuses newcomers. Its limit is {{ $labels.limit }}."

      - alert: NewcomersRefused
        expr: sum by (role) (rate(tidewave_router_refused_total[1m])) > 0
        for: 30s
        labels: { severity: warning, promise: "5", role: router }
        annotations:
          summary: "Routers refuse newcomers, as no permitted site has room."

      - alert: EdgesUnreachable
        expr: min(tidewave_router_reaches_no_room) > 0
        for: 10s
        labels: { severity: critical, promise: "5" }
        annotations:
          summary: "Neither routers nor viewers reach the public URL of any edge that has room."

      - alert: OriginFetchesOverBound
        expr: max(tidewave_origin_fetches_per_segment_max > 4 and delta(tidewave_origin_fetches_per_segment_max[5m]) > 0)
        labels: { severity: warning, promise: "5" }
        annotations:
          summary: "An origin was asked {{ $value }} times for one segment."

      # These two believe the origin with the best news, since one may be behind. One that is not ready has no news at all.
      - alert: ChannelStalled
        expr: min(tidewave_origin_channels_stalled unless on (instance) tidewave_ready == 0) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} live channels get no new segments."

      - alert: SourceDied
        expr: max by (channel, source) (tidewave_origin_source_state unless on (instance) tidewave_ready == 0) == 0
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: "Source {{ $labels.source }} of {{ $labels.channel }} was sending and has stopped."

      - alert: NodesDown
        expr: count by (role, site) (up{job="tidewave"} == 0) > 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes do not answer."

      - alert: CertificateExpiring
        expr: count(tidewave_tls_certificate_expiry_timestamp_seconds - time() < 3 * 86400) > 0
        labels: { severity: warning }
        annotations:
          summary: "The HTTPS certificate of {{ $value }} nodes has expired, or will within three days."

      - alert: ReloadFailed
        expr: sum(tidewave_reload_failed) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes refused their configuration, and run on an older one."

      - alert: SessionRecordsDropped
        expr: sum(increase(tidewave_edge_session_log_dropped_total[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Edges have dropped {{ $value | humanize }} records of the session log."

      - alert: SessionRecordsWait
        expr: sum(tidewave_edge_session_log_waiting_records) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} records of the session log wait for a disk that does not take them."

      # Each channel, and each large ISP, that has about a hundred viewers or more.
      - alert: ViewersRebuffer
        expr: >
          sum by (channel, isp, asn) (rate(tidewave_edge_viewer_rebuffering_seconds_total[2m]))
          > 0.02 * (sum by (channel, isp, asn) (rate(tidewave_edge_viewer_followed_seconds_total[2m])) > 100)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Viewers of {{ $labels.channel }}{{ $labels.isp }}{{ with $labels.asn }} (AS{{ . }}){{ end }} rebuffer for over 2% of the time."

      - alert: ViewersStartSlowly
        expr: >
          histogram_quantile(0.95, sum by (channel, isp, asn, le) (rate(tidewave_edge_viewer_startup_seconds_bucket[2m]))) > 4
          and sum by (channel, isp, asn) (rate(tidewave_edge_viewer_startup_seconds_count[2m])) > 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "One in twenty newcomers of {{ $labels.channel }}{{ $labels.isp }}{{ with $labels.asn }} (AS{{ . }}){{ end }} waits over 4 s to start."
