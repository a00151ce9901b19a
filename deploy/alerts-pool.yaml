# Prometheus rules for `splitkey pool serve`, scraped as the job splitkey-pool. Its page says who is at fault, and what to do.
groups:
  - name: splitkey-pool
    rules:
      - alert: SplitkeyPoolUnwatched
        expr: up{job="splitkey-pool"} == 0 or absent(up{job="splitkey-pool"})
        for: 5m
        labels: {severity: page}
        annotations: {summary: "`splitkey pool serve` does not answer, so nothing is known of the pool."}
      - alert: SplitkeyPoolSlashed
        expr: splitkey_pool_finding_cases{cause="slashed"} > 0
        labels: {severity: page}
        annotations: {summary: "{{ $value }} validators are slashed. Find the second signer before you change anything."}
      - alert: SplitkeyPoolMandateWaits
        expr: splitkey_pool_finding_cases{cause="mandate_waits"} > 0
        labels: {severity: page}
        annotations: {summary: "A mandate waits for the delay. If your guardian did not sign it, run `splitkey pool cancel` at once."}
      - alert: SplitkeyPoolValidatorsStopped
        expr: sum without (signing) (splitkey_pool_validators{signing=~"stopped|unknown"}) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} validators cannot sign, or cannot be shown to. The pool's page names the operators."}
      - alert: SplitkeyPoolLockedOut
        expr: splitkey_pool_finding_cases{cause="locked_out"} > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Validators are locked out while the chain does not finalise. If no operator has restored a disk, run `splitkey pool vouch`."}
      # One epoch lasts under seven minutes, so this takes three bad epochs. It holds whatever the operators say.
      - alert: SplitkeyPoolNotEarning
        expr: splitkey_pool_votes_included / splitkey_pool_votes_owed < 0.95
        for: 15m
        labels: {severity: page}
        annotations: {summary: "The chain has only {{ $value | humanizePercentage }} of the pool's votes."}
      - alert: SplitkeyPoolOneFailureFromStopping
        expr: splitkey_pool_validators{signing="brink"} > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} validators would stop if one more member failed."}
      - alert: SplitkeyPoolOperatorFailing
        expr: splitkey_pool_operator_seats_failing > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Operator {{ $labels.id }} has failed in {{ $value }} seats for an hour. Call its owner, or replace it."}
      - alert: SplitkeyPoolOperatorLies
        expr: splitkey_pool_finding_cases{cause="lying"} > 0
        labels: {severity: ticket}
        annotations: {summary: "More than f members have caught an operator lying. Replace it."}
      - alert: SplitkeyPoolBlockMissed
        expr: splitkey_pool_finding_cases{cause="blocks_missed"} > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "A validator has missed its block. The pool's page names it."}
      - alert: SplitkeyPoolAccountsBehind
        expr: splitkey_pool_accounts_failing > 0 or splitkey_pool_accounts_epochs_behind > 8 or sum without (reason) (splitkey_pool_accounts_epochs_missing{reason="unread"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The pool's income is not being booked, and is lost once the nodes prune it. The pool's page says why."}
      - alert: SplitkeyPoolAccountsGap
        expr: splitkey_pool_accounts_epochs_missing{reason="pruned"} > max_over_time(splitkey_pool_accounts_epochs_missing{reason="pruned"}[30d] offset 30m)
        labels: {severity: ticket}
        annotations: {summary: "The pool's accounts have a new gap. Run pool report once with archive nodes."}
      - alert: SplitkeyPoolChainUnread
        expr: sum without (cause) (splitkey_pool_finding_cases{cause=~"no_chain|no_rewards|izar_unread"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The pool's beacon node does not answer in full, so earnings and slashings may go unseen."}
      - alert: SplitkeyPoolNeedsALook
        expr: splitkey_pool_finding_cases{cause=~"will_stop|newcomer_fails|old_head|fork_ahead|izar_key_renewal|izar_key_spent|izar_stranded|izar_exits|izar_misregistered|izar_key_lacking|izar_key_lost|list_missing|runs_twice|tpm_unreachable|retired|departure|log_differs|log_unreadable|policy_lacking|log_behind|store_unread|no_finality"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The pool has the finding {{ $labels.cause }}. Its page says what to do."}
