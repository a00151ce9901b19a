# Beside a running operator, `doctor` passes a new `listen` that the next start cannot bind
Kind: wrong answer
Takes: plain use: `listen` is changed to a port in use, and checked before the restart
Breaks: P141: `doctor` "fails if the next start would"
Seen: 2 of 2 runs; control 0 of 1

`doctor` says that the settings "are in order", and exits 0. The next start fails with "address already in use". `listen` needs a restart, so this is just when a person asks. core/restart-with-bad-settings is the same gap in `splitkey restart`, in other code.

Cause: `exam.configuration` calls `e.ports()` only if the operator is stopped. Read. By the code, `status_listen` and an address that the machine lacks pass too.

Fix to try: beside a running operator, bind each address that differs from the one in force.
