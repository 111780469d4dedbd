# A page means that people are not seeing the match. A warning means that they soon may not.
# Only the origin that broadcasts hears what people see, so a standby raises none of the first group.
# With `swarmcast serve`, an alert that is about one match has its name in the label `stream`.
groups:
  - name: swarmcast-audience
    rules:
      - alert: PicturesFrozen
        expr: avg_over_time(swarmcast_frozen_ratio[15s]) > 0.05
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "Pictures are frozen {{ $value | humanizePercentage }} of the time."
          description: The dashboard says why, under "Why people are not watching live".
      - alert: StartsFailing
        expr: swarmcast_warning{code="failed_starts"} == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: Over a tenth of attempts to watch give no picture.
          description: swarmcast_failed_starts_total says in which state, and for whom.
      - alert: SlowFirstPicture
        expr: >
          histogram_quantile(0.5, sum by (job, stream, le) (rate(swarmcast_first_picture_seconds_bucket[2m]))) > 6
          and sum by (job, stream) (increase(swarmcast_first_picture_seconds_count[2m])) >= 10
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Half of the newcomers wait over {{ $value | humanizeDuration }} for a picture."
          description: Add an edge or a relay, and check that keyframes are 2 s apart.
      - alert: PicturesOld
        expr: swarmcast_picture_age_median_seconds > swarmcast_max_delay_seconds * 0.75
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The median picture is {{ $value | humanizeDuration }} old, and near to being skipped."
          description: The swarm is short of upload. Add a relay, or lower the bitrate.

  - name: swarmcast-servers
    rules:
      - alert: NotBroadcasting
        expr: >
          absent(swarmcast_input_bytes_per_second{stream=""} > 0 unless swarmcast_origin_active == 0)
          unless on () (swarmcast_server_ready == 1 unless on () swarmcast_input_bytes_per_second{stream=""})
        for: 10s
        labels: { severity: page }
        annotations:
          summary: No origin is broadcasting.
          description: Check the encoder, and then run swarmcast check.
      - alert: MatchInterrupted
        expr: >
          max by (stream) (swarmcast_stream_state{state="interrupted"})
          unless on (stream) swarmcast_stream_state{state=~"live|over"}
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.stream }} has begun, and has no video."
          description: Check its encoder. If the match is over, run swarmcast stream end.
      - alert: ServerDown
        expr: up{job="swarmcast"} == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: ServerWarning
        expr: swarmcast_warning{code!~"frozen|failed_starts"} == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} warns of {{ $labels.code }}."
          description: Its dashboard and its log say what to do, as does docs/broadcaster/dashboard.md.
