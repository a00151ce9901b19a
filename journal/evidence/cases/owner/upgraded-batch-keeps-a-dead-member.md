# A batch that v0.3.0 left half made never exchanges its dead member

Kind: broken promise. Each repeat pays for a transaction and fails
Takes: a guardian's `pool create` on v0.3.0 beside a dead member that nobody has named, and the upgrade
Breaks: P81, P151, and docs/pool.md#choose-the-committees: "A repeat of `create` … also exchanges a silent member that nobody has named"
Seen: 2 of 2 runs, by an outside tester; the first had one validator, and operators on v0.3.0. Control 0 of 2

The command says "the same command tries them again". `pool replace` of the member ends it (`--replace`, one run).

Cause (read): v0.3.0 drops the stored plan once its mandate is final. `adoptOrders` adopts open keys only if a delegated key has ordered them. So these have no order, and `areNamed` counts their members as named.

Fix to try: the log cannot tell whether they were named, so the caution may be right: see upgrade-unnames-a-committee. Let a repeated `pool plan --batch` give the batch its order, or have the failure and the changelog name the way out.
