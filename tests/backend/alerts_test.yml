# For `promtool test rules`: when the alerts about dead relays, lost matches and joined relays fire.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: A relay that has left the targets is down by the others' word, in its own mesh alone
    interval: 1m
    input_series:
      - {series: 'tidewater_site_relays_down{job="eu",instance="a",peer_site="c"}', values: 0 1x9}
      - {series: 'tidewater_site_relays_down{job="eu",instance="b",peer_site="c"}', values: 0 1x9}
      - {series: 'tidewater_site_relays_down{job="test",instance="a",peer_site="c"}', values: 0x10}
    promql_expr_test:
      - expr: &firing count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 2m
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TidewaterRelayDown",job="eu"}', value: 1}]

  - name: A relay that cannot be scraped is told from another program of its job
    interval: 1m
    input_series:
      - {series: 'up{job="pods",instance="relay"}', values: 1 0x120}
      - {series: 'tidewater_ready{job="pods",instance="relay"}', values: 1 stale}
      - {series: 'tidewater_ready{job="pods",instance="other-relay"}', values: 1x121}
      - {series: 'up{job="pods",instance="database"}', values: 0x121}
      - {series: 'up{job="tidewater-eu",instance="never-seen"}', values: 0x121}
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="TidewaterRelayUnscraped",job="pods"}', value: 1}
          - {labels: '{alertname="TidewaterRelayUnscraped",job="tidewater-eu"}', value: 1}

  - name: A mesh whose every relay has left the targets
    interval: 1m
    input_series:
      - {series: 'tidewater_ready{job="eu",instance="a"}', values: 1 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TidewaterMeshSilent",job="eu"}', value: 1}]

  - name: A lost match, also if it was counted before a relay's first scrape, and not for ever
    interval: 1m
    input_series:
      - {series: 'tidewater_matches_lost_total{job="eu",instance="a"}', values: 0 0 1x60}
      - {series: 'tidewater_uptime_seconds{job="eu",instance="a"}', values: 9000+60x62}
      - {series: 'tidewater_matches_lost_total{job="restarted",instance="a"}', values: 1x62}
      - {series: 'tidewater_uptime_seconds{job="restarted",instance="a"}', values: 40+60x62}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidewaterMatchesLost",job="eu"}', value: 1}
          - {labels: '{alertname="TidewaterMatchesLost",job="restarted"}', value: 1}
      - expr: *firing
        eval_time: 40m

  - name: A joined relay is lost by the word of most, and not by that of one that was cut off
    interval: 1m
    input_series:
      - {series: 'tidewater_joined_relays_lost_total{job="eu",instance="a"}', values: 0 9x3 10x5}
      - {series: 'tidewater_joined_relays_lost_total{job="eu",instance="b"}', values: 0x4 1x5}
      - {series: 'tidewater_joined_relays_lost_total{job="eu",instance="c"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TidewaterJoinedRelayLost",job="eu"}', value: 1}]

  - name: A joined relay's complaints wait as long as their own alerts would, and are as grave
    interval: 1m
    input_series:
      - {series: 'tidewater_joined_relays_complaining{job="eu",instance="a",of="GameFaults"}', values: 1x20}
      - {series: 'tidewater_joined_relays_complaining{job="eu",instance="a",of="SeatsLacking"}', values: 1x20}
      - {series: 'tidewater_joined_relays_complaining{job="eu",instance="a",of="TicksLate"}', values: 1x20}
      - {series: 'tidewater_joined_relays_complaining{job="eu",instance="a",of="FramesSlowed"}', values: 1 0x19}
    promql_expr_test:
      - expr: &complaints count by (of, severity) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{of="GameFaults",severity="ticket"}', value: 1}
          - {labels: '{of="SeatsLacking",severity="page"}', value: 1}
      - expr: *complaints
        eval_time: 11m
        exp_samples:
          - {labels: '{of="GameFaults",severity="ticket"}', value: 1}
          - {labels: '{of="SeatsLacking",severity="page"}', value: 1}
          - {labels: '{of="TicksLate",severity="page"}', value: 1}

  - name: A certificate that has under a week left, and none that is absent
    interval: 1m
    input_series:
      - {series: 'tidewater_api_certificate_expiry_timestamp_seconds{job="soon",instance="a"}', values: 600000x5}
      - {series: 'tidewater_api_certificate_expiry_timestamp_seconds{job="later",instance="a"}', values: 700000x5}
      - {series: 'tidewater_api_certificate_expiry_timestamp_seconds{job="plain",instance="a"}', values: 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{labels: '{alertname="TidewaterApiCertificateExpires",job="soon"}', value: 1}]
