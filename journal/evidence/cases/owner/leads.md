# The operator's and owner's tools, and the upgrade from v0.3.0, at c2a88c39

By an outside tester. The scripts take the programs from `$SPLITKEY_BIN`, and those of v0.3.0 from `$SPLITKEY_V030_BIN`. They exit 1 while the bug shows, 0 with `--control`, and 2 if the set-up fails.

## Held, in one run each
- Six operators and the pool left v0.3.0 one by one, beside orders, jobs and faults. None of 1,004 eligible attestations and 173 blocks was missed.
- Drafts of v0.3.0, signed by either release and applied by the present one: settings, delegate, hot-key, import, move, refresh, policy, rule, bar, withdrawal-address, `exit --save` and stop.
- A job that v0.3.0 had only queued finished with the right customer. A half-made batch finished after `pool replace`, and named its old and new files of deposits.
- `restart` and `doctor` both refused clashing ports, and a bad `max_clock_skew` or `attestation_wait`. Beside a dead member, votes went on after restarts with a swapped or empty `data/`, no `pools/`, a folder in place of a log, and dangling links.

## Seen once, with no script
- A member that gets its full disk beside a dead one signs nothing, so a restart on a full disk could not be shown to cost more.
- Beside a named member that is dead, each repeat of `pool create` pays for one more transaction and fails.
- `doctor --quick` and `restart` both exit 0 for an operator with shares whose `pools/` is gone.
- After a drafted `pool settings apply`, its repeat says "0 changes". Neither it nor `pool apply` says that the fee recipient begins a day later. That was seen on v0.3.0.

## Only read
- A backup with a resharing's or an import's pending share should be destroyed like a creation's.
- Nothing reminds the operator of a `FILE.new` once the usual file is replaced again, although it may come to hold erased shares.
- `splitkey restore` calls a folder unchanged that has the shares and has lost a pool's definition.

## Not tried
Memory snapshots, a pool's folder restored across the upgrade, folders of both releases on one PostgreSQL store, `--transactions` files of v0.3.0, a v0.3.0 deposit file with two orders in it, going back to v0.3.0, and backups under Izar.
