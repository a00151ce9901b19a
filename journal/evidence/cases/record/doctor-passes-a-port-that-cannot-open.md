# Beside a running operator, `splitkey doctor` passes a `listen` at which the next start fails
Kind: wrong answer
Takes: plain use: `listen` is changed to a port in use, while the operator runs
Breaks: P141; docs/operator.md: doctor "fails if the next start would"
Seen: 2 of 2 runs; control 0 of 1

Doctor exits 0, says "the settings of operator alice are in order", and advises "Run `splitkey restart`". The next start ends with "address already in use". With the operator stopped first, doctor rightly exits 1. So the check is missing just when it could save the outage. `core/restart-with-bad-settings` is the same gap in `splitkey restart`, in other code.

Cause: `exam.configuration` in internal/node/doctor/folder.go calls `ports` only if the operator is stopped, even for an address that the running operator does not hold. Read.

Fix to try: bind each configured port that differs from the one in force.
