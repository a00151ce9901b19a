# Each test asks which alerts fire at all, so one that fires when it should not fails it too.
rule_files: [alerts-pool.yaml]
tests:
  - name: restarts of the service and of operators, a large pool's few misses, and one bad epoch wake nobody
    interval: 1m
    input_series:
      - {series: 'up{job="splitkey-pool"}', values: 1x9 0 0 1x80}
      - {series: 'splitkey_pool_validators{signing="stopped"}', values: 0x19 3x2 0x70}
      - {series: 'splitkey_pool_validators{signing="unknown"}', values: 0x11 40 0x80}
      - {series: 'splitkey_pool_validators{signing="brink"}', values: 0x14 600x19 0x60}
      - {series: 'splitkey_pool_validators{signing="safe"}', values: 39000x90}
      - {series: 'splitkey_pool_validators{signing="ended"}', values: 100x90}
      - {series: 'splitkey_pool_operator_seats_failing{id="7"}', values: 0x14 300x19 0x60}
      - {series: splitkey_pool_votes_owed, values: 40000x90}
      - {series: splitkey_pool_votes_included, values: 39900x29 30000x6 39900x60}
      - {series: 'splitkey_pool_finding_cases{cause="votes_missed"}', values: 1x90}
      - {series: 'splitkey_pool_finding_cases{cause="other_release"}', values: 200x90}
      - {series: 'splitkey_pool_finding_cases{cause="will_stop"}', values: 0x39 4x2 0x50}
      - {series: 'splitkey_pool_finding_cases{cause="no_chain"}', values: 0x49 1x4 0x40}
      - {series: 'splitkey_pool_finding_cases{cause="slashed"}', values: 0x90}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[90m])', eval_time: 90m, exp_samples: []}

  - name: every beacon node is down
    interval: 1m
    input_series:
      - {series: 'up{job="splitkey-pool"}', values: 1x70}
      - {series: 'splitkey_pool_validators{signing="stopped"}', values: 62x70}
      - {series: 'splitkey_pool_operator_seats_failing{id="7"}', values: 62x70}
      - {series: 'splitkey_pool_finding_cases{cause="no_chain"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="SplitkeyPoolValidatorsStopped",severity="page"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="ticket"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="SplitkeyPoolChainUnread"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolOperatorFailing"}', value: 1}

  - name: validators that waver between stopped and unknown page
    interval: 1m
    input_series:
      - {series: 'up{job="splitkey-pool"}', values: 1x7}
      - {series: 'splitkey_pool_validators{signing="stopped"}', values: 5 0 5 0 5 0 5 0}
      - {series: 'splitkey_pool_validators{signing="unknown"}', values: 0 5 0 5 0 5 0 5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="SplitkeyPoolValidatorsStopped"}', value: 1}]

  - name: a slashing and a waiting mandate page at once, and the rest in time
    interval: 1m
    input_series:
      - {series: 'up{job="splitkey-pool"}', values: 1x40}
      - {series: 'splitkey_pool_finding_cases{cause="slashed"}', values: 1x40}
      - {series: 'splitkey_pool_finding_cases{cause="mandate_waits"}', values: 1x40}
      - {series: 'splitkey_pool_finding_cases{cause="lying"}', values: 0 1x39}
      - {series: 'splitkey_pool_finding_cases{cause="blocks_missed"}', values: 1x40}
      - {series: 'splitkey_pool_finding_cases{cause="fork_ahead"}', values: 1x40}
      - {series: 'splitkey_pool_validators{signing="brink"}', values: 9x40}
      - {series: splitkey_pool_votes_owed, values: 100x40}
      - {series: splitkey_pool_votes_included, values: 90x40}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 0m
        exp_samples:
          - {labels: '{alertname="SplitkeyPoolSlashed",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolMandateWaits",severity="page"}', value: 1}
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="SplitkeyPoolSlashed",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolMandateWaits",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolNotEarning",severity="page"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolOneFailureFromStopping",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolOperatorLies",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolBlockMissed",severity="ticket"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolNeedsALook",severity="ticket"}', value: 1}

  - name: a service that is down pages
    interval: 1m
    input_series: [{series: 'up{job="splitkey-pool"}', values: 0x10}]
    promql_expr_test: &unwatched
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="SplitkeyPoolUnwatched"}', value: 1}]

  - name: so does one that nobody scrapes
    interval: 1m
    input_series: [{series: 'up{job="other"}', values: 1x10}]
    promql_expr_test: *unwatched

  - name: accounts that fall behind, or get a new gap, make tickets; an old gap does not
    interval: 1m
    input_series:
      - {series: 'up{job="splitkey-pool"}', values: 1x40}
      - {series: splitkey_pool_accounts_epochs_behind, values: 4x19 9x20}
      - {series: 'splitkey_pool_accounts_epochs_missing{reason="pruned"}', values: 900x33 903x6}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 19m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 37m
        exp_samples:
          - {labels: '{alertname="SplitkeyPoolAccountsBehind"}', value: 1}
          - {labels: '{alertname="SplitkeyPoolAccountsGap"}', value: 1}

  - name: a lock-out pages well within an epoch
    interval: 1m
    input_series:
      - {series: 'up{job="splitkey-pool"}', values: 1x7}
      - {series: 'splitkey_pool_finding_cases{cause="locked_out"}', values: 2x7}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="SplitkeyPoolLockedOut",severity="page"}', value: 1}
