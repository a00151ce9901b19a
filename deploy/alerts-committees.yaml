# Prometheus rules about the other members of an operator's committees. Load them only if you run those members too.
# An independent operator cannot fix these faults: its pool watches for them.
groups:
  - name: splitkey-committees
    rules:
      - alert: SplitkeyValidatorsStopped
        expr: splitkey_validators_stopped - splitkey_validators_stopped_here > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} validators have too few members to sign. The status page names who is missing."}
      - alert: SplitkeyOneFailureFromStopping
        expr: splitkey_validators_brink > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} validators would stop if one more member failed. Put off restarts, and tell the pool."}
      - alert: SplitkeyPeerLies
        expr: increase(splitkey_peer_faults_total{conduct="lying"}[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A peer has provably lied. The status page names it; tell the pool."}
      - alert: SplitkeyPeerRunsTwice
        expr: splitkey_peers_twinned > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A peer runs twice, and counts as Byzantine. Tell its owner."}
