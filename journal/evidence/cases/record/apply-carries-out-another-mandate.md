# `pool apply` of a change of graffiti fails for an unrelated move, or carries that move out
Kind: wrong answer
Takes: an offline guardian, and an earlier move that has failed and is still open
Breaks: P80, P106; `pool apply --help`: "Send mandates … and carry out what they order"
Seen: 2 of 2 runs; control 0 of 1

A move to Erin fails, since her execution node is down. The owner then signs and applies a file that changes only the graffiti. The log takes that policy. Yet the command exits 1 with `needs_guardian`, and its `error.file` is a new draft that nobody asked for: it would give Erin's seat to another. A script that signs and applies `error.file`, as docs/automation.md says, signs that resharing.

Once Erin's node is back, a second file of graffiti moves the validator to her for good. The output says only "Finished 1 validator". With the guardian at hand, `pool policy` does neither.

Cause: `openPool.apply` in cmd/internal/poolcli/mandates.go ends with `ResumeOrdered`, which deals every open move, whichever mandate opened it. It has no `Named` request, so it also exchanges a member that `pool move` had named. Read.

Fix to try: give `ResumeOrdered` only the validators that the file's mandates name.
