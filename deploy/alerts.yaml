# Prometheus rules for operators that are scraped as job "splitkey". The times suit Ethereum's 12 s slots.
# Each names something that the operator can fix. alerts-committees.yaml has the rules about other members.
# Test them with: promtool test rules deploy/alerts_test.yaml
groups:
  - name: splitkey
    rules:
      - alert: SplitkeyDown
        expr: up{job="splitkey"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The operator does not answer. Its committees have one member less."}
      - alert: SplitkeyRunsTwice
        expr: splitkey_self_twin_reporters > 0
        labels: {severity: page}
        annotations: {summary: "Peers see two processes with our identity. Stop one of them now."}
      - alert: SplitkeySlashed
        expr: splitkey_warning{warning="slashed"} == 1
        labels: {severity: page}
        annotations: {summary: "A validator that we serve is slashed. splitkey status names it. Tell the pool at once."}
      - alert: SplitkeyNotReady
        expr: max without (problem) (splitkey_problem{problem!="validators_stopped"}) == 1
        for: 15m
        labels: {severity: page}
        annotations: {summary: "The operator has a problem. splitkey status names it, and its fix."}
      - alert: SplitkeyClockWrong
        expr: splitkey_clock_wrong == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Our clock and a beacon node's disagree, so signing has stopped. splitkey status names the clock to fix."}
      - alert: SplitkeyStoreFailing
        expr: splitkey_store_failing == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The slashing store cannot be written, so signing has stopped. Free space or repair the disk."}
      - alert: SplitkeyNoBeaconNode
        expr: max without (node, place) (splitkey_beacon_node_healthy) == 0 or max without (problem) (splitkey_problem{problem="no_beacon_node"}) == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No beacon node is up and in sync."}
      - alert: SplitkeyCannotSign
        expr: splitkey_problem{problem=~"no_chain|engine_stuck|store_slow|no_links|alone|starting|duties_unknown"} == 1
        for: 3m
        labels: {severity: page}
        annotations: {summary: "Signing has stopped: {{ $labels.problem }}. splitkey status says what to do."}
      - alert: SplitkeyUnknownForkNear
        expr: timestamp(splitkey_unknown_fork_in_seconds) + (splitkey_unknown_fork_in_seconds < 24 * 3600)
        labels: {severity: page}
        annotations: {summary: "This build does not sign for the fork of {{ $value | humanizeTimestamp }}. Upgrade splitkey now."}
      - alert: SplitkeyFenced
        expr: splitkey_validators_fenced > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} validators have awaited an epoch plan for over two epochs. See docs/troubleshooting.md on finality."}
      - alert: SplitkeyMissingDuties
        expr: >-
          sum without (reason) (rate(splitkey_duties_missed_total{reason!~"no_quorum|too_few_partials|bad_shares"}[15m]))
          / sum without (kind, outcome) (rate(splitkey_duties_total[15m])) > 0.01
        for: 20m
        labels: {severity: page}
        annotations: {summary: "We miss {{ $value | humanizePercentage }} of our duties. splitkey status says why."}
      - alert: SplitkeyProposalMissed
        expr: increase(splitkey_proposals_total{outcome="missed"}[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "The chain has no block in a slot of one of our validators. The log names the slot."}
      - alert: SplitkeyProposalMissedHere
        expr: increase(splitkey_duties_total{kind="proposal",outcome="missed"}[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "We did not do our part in a proposal, though the others may have. splitkey status says why."}
      - alert: SplitkeyWrongVotes
        expr: >-
          (increase(splitkey_votes_right_head_total[6h]) / increase(splitkey_votes_judged_total[6h]) < 0.9
          or increase(splitkey_votes_right_target_total[6h]) / increase(splitkey_votes_judged_total[6h]) < 0.95)
          and increase(splitkey_votes_judged_total[6h]) >= 50
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Many votes name the wrong head or target. The members' beacon nodes may get blocks late."}
      - alert: SplitkeyBeaconNodeDown
        expr: splitkey_beacon_node_healthy == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Beacon node {{ $labels.node }} is down or out of sync."}
      - alert: SplitkeyUnknownForkAhead
        expr: >-
          timestamp(splitkey_unknown_fork_in_seconds) + splitkey_unknown_fork_in_seconds
          and ignoring (warning) splitkey_warning{warning="fork_ahead"} == 1
        labels: {severity: ticket}
        annotations: {summary: "This build does not sign for the fork of {{ $value | humanizeTimestamp }}. Upgrade splitkey before then."}
      - alert: SplitkeyPeersClocksDiffer
        expr: splitkey_warning{warning="peer_clocks"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Most peers' clocks seem far from ours. Check the time service here and on the beacon node's machine."}
      - alert: SplitkeyLateEvents
        expr: splitkey_warning{warning="late_events"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "A beacon node's events come late, as behind a proxy that buffers. splitkey status has the cure."}
      - alert: SplitkeyNodeClock
        expr: splitkey_warning{warning=~"slow_node_clock|node_clock_unread"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "A beacon node's clock holds up each slot, or cannot be read. splitkey status names the node."}
      - alert: SplitkeyLacksShares
        expr: splitkey_warning{warning="lacking_shares"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "A pool counts on this operator for shares that it does not have. Restore a later backup, or ask the pool to refresh."}
      - alert: SplitkeyCannotReadPoolLog
        expr: splitkey_warning{warning=~"pool_log_unread|execution_behind"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The operator cannot read a pool's log, so a restart in its committees can cost duties. splitkey doctor tries the execution node."}
      - alert: SplitkeyNeedsBackup
        expr: splitkey_warning{warning="needs_backup"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The shares have changed since the last backup. Run splitkey backup FILE."}
      - alert: SplitkeyBeaconNodeConcern
        expr: splitkey_beacon_node_concern{concern!="node_unusable"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Beacon node {{ $labels.node }}: {{ $labels.concern }}. splitkey status has the fix."}
      # This rule takes every warning that has no rule of its own, so a new warning needs no edit here.
      - alert: SplitkeyNeedsALook
        expr: >-
          splitkey_warning{warning!~"slashed|fork_ahead|peer_clocks|late_events|node_.*|slow_node_clock|brink|peers_failing|duty_missed|peer_runs_twice|lacking_shares|needs_backup|pool_log_unread|execution_behind"} == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The warning {{ $labels.warning }} has lasted. splitkey status has the fix."}
      - alert: SplitkeyManyPeersUnlinked
        expr: splitkey_peers_linked / splitkey_peers < 0.5 and splitkey_peers >= 10
        for: 15m
        labels: {severity: page}
        annotations: {summary: "Most peers have no link to us, so the fault is probably ours. splitkey doctor tests the way in."}
      - alert: SplitkeySlowSigning
        expr: histogram_quantile(0.99, rate(splitkey_phase_seconds_bucket{phase="sign"}[15m])) > 0.5
        for: 20m
        labels: {severity: ticket}
        annotations: {summary: "One signature in a hundred takes over 0.5 s. splitkey doctor times the disk."}
      - alert: SplitkeyFewFilesLeft
        expr: process_open_fds{job="splitkey"} / process_max_fds > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 80% of the allowed open files are in use. Raise the limit."}
