# Prometheus alert rules. Scrape each mesh's listed relays as a job of its own, by any name.
# docs/operations.md says what to do.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterRelayDown
        # By the others' word, since it may have left the targets.
        expr: min by (job, peer_site) (tidewater_site_relays_down) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} relays at {{ $labels.peer_site }} do not answer"}

      - alert: TidewaterRelayUnscraped
        expr: up{job=~"tidewater.*"} == 0 or (up == 0 and on (job, instance) last_over_time(tidewater_ready[1d]))
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped"}

      - alert: TidewaterMeshSilent
        expr: count by (job) (last_over_time(tidewater_ready[1d])) unless count by (job) (tidewater_ready)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No relay of {{ $labels.job }} can be scraped"}

      - alert: TidewaterMatchesLost
        # A relay that has just started may count one before it is first scraped.
        expr: >-
          count by (job) (increase(tidewater_matches_lost_total[30m]) > 0
          or (tidewater_matches_lost_total > 0 and tidewater_uptime_seconds < 1800))
        labels: {severity: page}
        annotations: {summary: "Matches of {{ $labels.job }} are presumed lost; the feed of endings names them"}

      - alert: TidewaterJoinedRelayLost
        # It is forgotten before TidewaterRelayDown would fire. One relay that was cut off forgets them all.
        expr: quantile by (job) (0.5, increase(tidewater_joined_relays_lost_total[30m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A joined relay of {{ $labels.job }} has gone without draining"}

      # A joined relay may have no API, so it judges itself by the rules below, and tells the listed ones.
      - alert: TidewaterJoinedRelayComplains
        expr: max by (job, of) (tidewater_joined_relays_complaining{of=~"GameFaults|GameDiverges"}) > 0
        labels: {severity: ticket}
        annotations: &complaint {summary: "{{ $value }} joined relays would raise Tidewater{{ $labels.of }}"}
      - alert: TidewaterJoinedRelayComplains
        expr: max by (job, of) (tidewater_joined_relays_complaining{of=~"SeatsLacking|FramesSlowed|RepeatedTakeovers|ResultsUnsaved"}) > 0
        for: 2m
        labels: {severity: page}
        annotations: *complaint
      - alert: TidewaterJoinedRelayStruggles
        expr: max by (job, of) (tidewater_joined_relays_complaining{of="TicksLate"}) > 0
        for: 10m
        labels: {severity: page}
        annotations: *complaint
      - alert: TidewaterJoinedRelayStruggles
        expr: max by (job, of) (tidewater_joined_relays_complaining{of=~"TicksGated|MemoryFilling|RecordingsAtRisk"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: *complaint

      - alert: TidewaterSiteUnheard
        # Only by some relays: one that is down for all is TidewaterRelayDown.
        expr: max by (job, peer_site) (tidewater_site_relays_down) > min by (job, peer_site) (tidewater_site_relays_down)
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Some relays cannot hear a relay at {{ $labels.peer_site }}"}

      - alert: TidewaterRelayAiling
        # By its neighbours' word, since a joined relay may not be scraped.
        expr: max by (job, peer_site) (tidewater_site_relays_ailing) > 0
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} relays at {{ $labels.peer_site }} are up but slow"}

      - alert: TidewaterSeatsLacking
        expr: tidewater_matches_lacking_a_seat > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} lacks a seat for {{ $value }} matches"}

      - alert: TidewaterTicksLate
        expr: rate(tidewater_late_ticks_total[5m]) / rate(tidewater_ticks_total[5m]) > 0.001
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is late for {{ $value | humanizePercentage }} of ticks"}

      - alert: TidewaterTicksGated
        expr: rate(tidewater_gated_ticks_total[5m]) / rate(tidewater_ticks_total[5m]) > 0.005
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} holds frames back for its standbys"}

      - alert: TidewaterFramesSlowed
        expr: tidewater_matches_slowed > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has cut the frame rate of {{ $value }} matches"}

      - alert: TidewaterSiteFull
        expr: max by (job, peer_site) (tidewater_site_room) == 0 and max by (job, peer_site) (tidewater_site_relays_down) == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.peer_site }} has no room, so its matches go to farther sites"}

      - alert: TidewaterMatchesRefused
        expr: sum by (job) (rate(tidewater_matches_refused_total[2m])) / sum by (job) (rate(tidewater_matches_created_total[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations: {summary: "The mesh is refusing new matches"}

      - alert: TidewaterRepeatedTakeovers
        # One failure shows in at most two of these minutes.
        expr: count_over_time((increase(tidewater_takeovers_total[1m]) > 0)[15m:1m]) > 3
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} keeps taking matches over"}

      - alert: TidewaterResultsUnsaved
        expr: min_over_time(tidewater_results_unsaved[5m]) > 0 and rate(tidewater_results_saved_total[5m]) == 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot get {{ $value }} results onto two sites"}

      - alert: TidewaterStoreFailing
        expr: tidewater_store_failing == 1 or tidewater_recordings_failing == 1 or increase(tidewater_store_damages_total[30m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, failing, hung or corrupt"}

      - alert: TidewaterMemoryFilling
        expr: tidewater_memory_booked_bytes >= 0.7 * tidewater_memory_limit_bytes
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has booked most of its memory, so matches may be refused"}

      - alert: TidewaterDiskFilling
        expr: tidewater_disk_full_in_seconds < 7 * 86400
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Results will fill the disk of {{ $labels.instance }} in {{ $value | humanizeDuration }}"}

      - alert: TidewaterDiskLow
        expr: tidewater_disk_low == 1 or tidewater_disk_full_in_seconds < 6 * 3600
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full, so matches may be refused"}

      - alert: TidewaterCalendarWrong
        expr: abs(tidewater_calendar_error_seconds) > 60
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The calendar of {{ $labels.instance }} differs from the other sites'"}

      - alert: TidewaterGameDiverges
        expr: increase(tidewater_divergences_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.game }} {{ $labels.version }} came out differently on {{ $labels.instance }} than on its authority"}

      - alert: TidewaterGameFaults
        expr: increase(tidewater_game_faults_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.game }} {{ $labels.version }} crashed or hung on {{ $labels.instance }}, and its match ended"}

      - alert: TidewaterRecordingsAtRisk
        expr: increase(tidewater_recording_pieces_short_total[10m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot get its matches' recordings onto two sites"}

      - alert: TidewaterDatagramsOverflow
        expr: rate(tidewater_overflowed_datagrams_total[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The kernel of {{ $labels.instance }} is dropping datagrams"}

      - alert: TidewaterGatewayFull
        expr: tidewater_gateway_busy_ratio > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The gateway of {{ $labels.instance }} is near to refusing clients"}
      - alert: TidewaterGatewayCertificateExpires
        expr: (tidewater_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 2 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Browsers will soon refuse the gateway of {{ $labels.instance }}"}
      - alert: TidewaterApiCertificateExpires
        expr: (tidewater_api_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Backends will soon refuse the API of {{ $labels.instance }}"}

      - alert: TidewaterXdpRefused
        expr: tidewater_xdp_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} was asked for AF_XDP and is doing without; tidewater status says why"}
      - alert: TidewaterMeshFileStale
        expr: >-
          tidewater_reload_refused == 1 or tidewater_peers_with_other_mesh > 0
          or count by (job) (count by (job, fingerprint) (tidewater_mesh_file_info)) > 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ or $labels.instance $labels.job }}: some relays run with an old mesh file"}
