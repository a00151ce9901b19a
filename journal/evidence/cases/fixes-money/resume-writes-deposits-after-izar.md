# After Izar, `pool resume` and `pool apply` hand out a BLS deposit that `pool create` refuses

Kind: wrong answer, by plain use. At fc6e0319. No fix brought it: by its code, v0.3.0 has the same callers. It is the same harm as W1862.

**Promise.** P101: after the fork the pool makes no validator, since the chain only refunds a deposit for a BLS key.

**Trigger.** A member is down before the fork, so `pool create` ends as incomplete, and `pool resume` runs after the fork. With `--draft`, an offline guardian signs before the fork, and `pool apply` runs after it.

**Result.** `pool create` refuses. Seconds later the other command pays gas, takes four seats, exits 0, and says of a new file of 32 ETH "send each one once". It gives no warning. Seen twice with `resume`, once with `--draft`; both controls pass.

**Cause.** Only `carryOut`, `CreateOnce` and `chooseTopUps` call `checkTakesDeposits`. `Resume` and `ResumeOrdered` reach `signDeposits` and `writeDeposits` through `conclude` (coordinator/jobs.go) with no such check. By reading, neither does a `pool create` that is still waiting when the fork comes check again.
