# With an offline guardian, every first top-up is called a repeat that may have been sent
Kind: wrong answer
Takes: plain use: `pool top-up --draft`, `pool sign`, `pool apply`, and `pool top-up` again, as `apply` asks
Breaks: P68; docs/automation.md: "A repeat names the same file of deposits or requests, with `"new": false`"
Seen: 2 of 2 runs; control 0 of 1

The only command that ever writes the deposits gives `"new": false`, and warns: "This top-up was ordered before, so these deposits may have been sent already". No command had signed or written any. A script that sends new files never sends this one. A person gets the warning at each top-up, and so cannot tell the first file from a true repeat, which would cost the amount twice. With the guardian at hand the file is new.

It errs on the safe side, since another folder could have used the mandate.

Cause: `TopUps.WereOrdered` in internal/pool/deposits and `Pool.TopUp` in internal/pool/coordinator/stake.go take a logged mandate for a written deposit. `pool apply` logs the mandate and writes nothing. Read.

Fix to try: have the `pool apply` that logs the mandate write the deposits too, as it does for a creation.
