# A repeated `join` silently drops a corrected `--label` and `--execution`
Kind: wrong answer
Takes: plain use: Ctrl-C while `join` waits for the pool, and a repeat with the flags put right
Breaks: P134 and `splitkey join --help`; P50 in effect, since the pool places by a label that the operator has taken back
Seen: 2 of 2 runs; control 0 of 1

The repeat has `--label provider=acme --execution URL --no-run`, and exits 0 with no word on either flag. The pool's definition gets the first try's `provider=amce`, so a hard label no longer keeps this operator from the others at that provider. `config.yaml` has no execution node. A changed `--name`, `--address` or `--capacity` is refused, as these should be.

Cause: in a folder that has a vault, `operatorFor` calls only `checkAsWanted`, which compares four flags. Read. By the code, `--other-address`, `--id` and every setting are dropped too, also at a `join` of a second pool. Without `--no-run` the settings hold as overrides, and vanish at the next `splitkey run`.

Fix to try: refuse each given flag that differs from the record or from `config.yaml`, or save it.
