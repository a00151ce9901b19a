# Each test asks which alerts fire at all, so one that fires when it should not fails it too.
rule_files: [alerts.yaml, alerts-committees.yaml]
tests:
  - name: a restart at minute 10, with a few misses and a short absence of a peer, wakes nobody
    interval: 1m
    input_series:
      - {series: 'up{job="splitkey"}', values: 1x9 0 1x50}
      - {series: splitkey_self_twin_reporters, values: 0x60}
      - {series: splitkey_peers_twinned, values: 0x60}
      - {series: splitkey_clock_wrong, values: 0x60}
      - {series: splitkey_store_failing, values: 0x60}
      - {series: 'splitkey_beacon_node_healthy{node="a",place="1"}', values: 1x9 0x4 1x45}
      - {series: 'splitkey_beacon_node_healthy{node="b",place="2"}', values: 1x60}
      - {series: splitkey_validators_fenced, values: 0x10 300x6 0x42}
      - {series: splitkey_validators_brink, values: 0x9 20x9 0x40}
      - {series: splitkey_validators_stopped, values: 0x10 300x6 0x42}
      - {series: splitkey_validators_stopped_here, values: 0x10 0 300x5 0x42}
      - {series: 'splitkey_problem{problem="starting"}', values: 0x10 1 0x48}
      - {series: 'splitkey_problem{problem="fenced"}', values: 0x10 1x6 0x42}
      - {series: 'splitkey_warning{warning="peer_clocks"}', values: 0x10 1x3 0x45}
      - {series: splitkey_unknown_fork_in_seconds, values: +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf +Inf NaN +Inf}
      - {series: 'splitkey_duties_total{kind="attestation",outcome="signed"}', values: 0+50x10 0+50x49}
      - {series: 'splitkey_duties_total{kind="attestation",outcome="missed"}', values: 0x10 20x49}
      - {series: 'splitkey_duties_missed_total{reason="starting"}', values: 0x10 20x49}
      - {series: 'splitkey_duties_total{kind="proposal",outcome="missed"}', values: 0x60}
      - {series: 'splitkey_proposals_total{outcome="included"}', values: 0x30 1x29}
      - {series: 'splitkey_proposals_total{outcome="missed"}', values: 0x60}
      - {series: splitkey_votes_judged_total, values: 0+50x10 0+50x49}
      - {series: splitkey_votes_right_head_total, values: 0+48x10 0+48x49}
      - {series: splitkey_votes_right_target_total, values: 0+50x10 0+50x49}
      - {series: 'splitkey_peer_faults_total{conduct="absent"}', values: 0+5x60}
      - {series: 'splitkey_peer_faults_total{conduct="lying"}', values: 0x60}
      - {series: 'splitkey_phase_seconds_bucket{phase="sign",le="0.1"}', values: 0+50x60}
      - {series: 'splitkey_phase_seconds_bucket{phase="sign",le="+Inf"}', values: 0+50x60}
      - {series: 'process_open_fds{job="splitkey"}', values: 520x60}
      - {series: 'process_max_fds{job="splitkey"}', values: 16384x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: []}

  - name: whatever stops the signing pages
    interval: 1m
    input_series:
      - {series: 'up{job="splitkey"}', values: 0x40}
      - {series: splitkey_self_twin_reporters, values: 0x19 2x20}
      - {series: 'splitkey_problem{problem="fenced"}', values: 1x40}
      - {series: splitkey_clock_wrong, values: 1x40}
      - {series: splitkey_store_failing, values: 1x40}
      - {series: 'splitkey_beacon_node_healthy{node="a",place="1"}', values: 1x14 0x25}
      - {series: splitkey_validators_stopped, values: 303x40}
      - {series: splitkey_validators_stopped_here, values: 300x40}
      - {series: 'splitkey_problem{problem="duties_unknown"}', values: 0x15 1x25}
      - {series: splitkey_unknown_fork_in_seconds, values: 87000-60x40}
      - {series: splitkey_validators_fenced, values: 300x40}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SplitkeyDown",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyRunsTwice",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyNotReady",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyClockWrong",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyStoreFailing",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyNoBeaconNode",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyCannotSign",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyUnknownForkNear",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyValidatorsStopped",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyFenced",severity="page"}', value: 1}

  - name: a node that announces blocks and answers nothing pages too
    interval: 1m
    input_series:
      - {series: 'splitkey_beacon_node_healthy{node="a",place="1"}', values: 1x10}
      - {series: 'splitkey_problem{problem="no_beacon_node"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SplitkeyNoBeaconNode"}', value: 1}]

  - name: steady misses page, with their fraction of all kinds
    interval: 1m
    input_series:
      - {series: 'splitkey_duties_total{kind="attestation",outcome="signed"}', values: 0+98x40}
      - {series: 'splitkey_duties_total{kind="aggregate",outcome="missed"}', values: 0+2x40}
      - {series: 'splitkey_duties_missed_total{reason="beacon_node"}', values: 0+2x40}
    alert_rule_test:
      - alertname: SplitkeyMissingDuties
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: We miss 2% of our duties. splitkey status says why.}

  - name: one missed proposal among thousands of attestations pages at once
    interval: 1m
    input_series:
      - {series: 'splitkey_duties_total{kind="attestation",outcome="signed"}', values: 0+50x40}
      - {series: 'splitkey_duties_total{kind="proposal",outcome="missed"}', values: 0x19 1x20}
      - {series: 'splitkey_proposals_total{outcome="missed"}', values: 0x20 1x19}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="SplitkeyProposalMissed",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyProposalMissedHere",severity="ticket"}', value: 1}

  - name: wrong heads make a ticket, and so do wrong targets
    interval: 1m
    input_series:
      - {series: 'splitkey_votes_judged_total{instance="a"}', values: 0+50x40}
      - {series: 'splitkey_votes_right_head_total{instance="a"}', values: 0+15x40}
      - {series: 'splitkey_votes_right_target_total{instance="a"}', values: 0+50x40}
      - {series: 'splitkey_votes_judged_total{instance="b"}', values: 0+50x40}
      - {series: 'splitkey_votes_right_head_total{instance="b"}', values: 0+46x40}
      - {series: 'splitkey_votes_right_target_total{instance="b"}', values: 0+46x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="SplitkeyWrongVotes"}', value: 2}]

  - name: what can wait until morning makes a ticket
    interval: 1m
    input_series:
      - {series: 'splitkey_beacon_node_healthy{node="a",place="1"}', values: 0x40}
      - {series: 'splitkey_beacon_node_healthy{node="b",place="2"}', values: 1x40}
      - {series: splitkey_validators_brink, values: 20x40}
      - {series: 'splitkey_warning{warning="fork_ahead"}', values: 1x40}
      - {series: splitkey_unknown_fork_in_seconds, values: 900000-60x40}
      - {series: 'splitkey_warning{warning="peer_clocks"}', values: 1x40}
      - {series: 'splitkey_warning{warning="late_events"}', values: 1x40}
      - {series: 'splitkey_warning{warning="lacking_shares"}', values: 1x40}
      - {series: 'splitkey_warning{warning="needs_backup"}', values: 1x40}
      - {series: 'splitkey_warning{warning="slow_node_clock"}', values: 1x40}
      - {series: 'splitkey_peer_faults_total{conduct="lying"}', values: 0x19 1x20}
      - {series: splitkey_peers_twinned, values: 1x40}
      - {series: 'splitkey_phase_seconds_bucket{phase="sign",le="0.5"}', values: 0+45x40}
      - {series: 'splitkey_phase_seconds_bucket{phase="sign",le="1"}', values: 0+50x40}
      - {series: 'splitkey_phase_seconds_bucket{phase="sign",le="+Inf"}', values: 0+50x40}
      - {series: 'process_open_fds{job="splitkey"}', values: 900x40}
      - {series: 'process_max_fds{job="splitkey"}', values: 1024x40}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="SplitkeyBeaconNodeDown",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyUnknownForkAhead",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyPeersClocksDiffer",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyLateEvents",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyLacksShares",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyNeedsBackup",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyNodeClock",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyOneFailureFromStopping",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyPeerLies",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyPeerRunsTwice",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeySlowSigning",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyFewFilesLeft",severity="ticket"}', value: 1}

  - name: a warning with no rule of its own makes a ticket, and a node's concern names the node
    interval: 1m
    input_series:
      - {series: 'splitkey_warning{warning="no_finality"}', values: 1x40}
      - {series: 'splitkey_warning{warning="one_of_a_later_build"}', values: 1x40}
      - {series: 'splitkey_warning{warning="duty_missed"}', values: 0x30 1x2 0x7}
      - {series: 'splitkey_warning{warning="node_forks_differ"}', values: 1x40}
      - {series: 'splitkey_beacon_node_concern{node="b",place="2",concern="node_forks_differ"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, warning, node) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="SplitkeyNeedsALook",warning="no_finality"}', value: 1}
          - {labels: '{alertname="SplitkeyNeedsALook",warning="one_of_a_later_build"}', value: 1}
          - {labels: '{alertname="SplitkeyBeaconNodeConcern",node="b"}', value: 1}

  - name: two dead peers raise only the alerts about committees
    interval: 1m
    input_series:
      - {series: 'splitkey_problem{problem="validators_stopped"}', values: 1x60}
      - {series: 'splitkey_problem{problem="fenced"}', values: 0x60}
      - {series: 'splitkey_warning{warning="peers_failing"}', values: 1x60}
      - {series: 'splitkey_warning{warning="duty_missed"}', values: 1x60}
      - {series: 'splitkey_warning{warning="brink"}', values: 1x60}
      - {series: splitkey_peers, values: 3x60}
      - {series: splitkey_peers_linked, values: 1x60}
      - {series: splitkey_validators_stopped, values: 8x60}
      - {series: splitkey_validators_stopped_here, values: 0x60}
      - {series: 'splitkey_duties_total{kind="attestation",outcome="missed"}', values: 0+8x60}
      - {series: 'splitkey_duties_missed_total{reason="no_quorum"}', values: 0+8x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples: [{labels: '{alertname="SplitkeyValidatorsStopped"}', value: 1}]

  - name: losing most of many peers is our own fault, and pages
    interval: 1m
    input_series:
      - {series: splitkey_peers, values: 500x20}
      - {series: splitkey_peers_linked, values: 200x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SplitkeyManyPeersUnlinked"}', value: 1}]

  - name: a fork that the build lacks is named at once, with its date
    interval: 1m
    input_series:
      - {series: 'splitkey_warning{warning="fork_ahead"}', values: 1x20}
      - {series: splitkey_unknown_fork_in_seconds, values: 87000-60x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: SplitkeyUnknownForkAhead
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "This build does not sign for the fork of 1970-01-02 00:10:00 +0000 UTC. Upgrade splitkey before then."}
      - eval_time: 20m
        alertname: SplitkeyUnknownForkNear
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "This build does not sign for the fork of 1970-01-02 00:10:00 +0000 UTC. Upgrade splitkey now."}

  - name: a slashing pages at once, and makes no ticket besides
    interval: 1m
    input_series: [{series: 'splitkey_warning{warning="slashed"}', values: 1x40}]
    promql_expr_test:
      - {expr: &firing 'count by (alertname, severity) (ALERTS{alertstate="firing"})', eval_time: 0m, exp_samples: &slashed [{labels: '{alertname="SplitkeySlashed",severity="page"}', value: 1}]}
      - {expr: *firing, eval_time: 40m, exp_samples: *slashed}
