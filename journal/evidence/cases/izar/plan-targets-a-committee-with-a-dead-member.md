# `pool izar plan` chooses a target whose key cannot be made, since one of its members is dead
Kind: stuck change
Takes: one operator that is down
Breaks: P95; docs/post-quantum.md, "A target is active, has four members that can sign for it"
Seen: 2 of 2 runs; control 0 of 1

Dave is dead, and has a seat in one of three validators. The other two have four live members. The plan chooses dave's validator as the only target. Each `pool izar create --planned` fails on dave, and says to run the same command again. The pool gets no key until dave returns or is replaced, or a person names another validator.

Control: dave runs, and the key is made.

Cause: `canBeTarget` in internal/pool/requests/plan.go takes the standing `Signs`, which needs three members. A ceremony needs all four.

Fix to try: among validators with no key begun, prefer those whose four members all answer.
