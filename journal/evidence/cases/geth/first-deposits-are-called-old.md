# With `--transactions`, no file of deposits or top-ups is ever `"new": true`

**Harm:** a misleading answer, on the safe side. A script that sends only new files never funds a validator of a pool that pays from a multisig. It cannot tell the first hand-out from a repeat.

**Promise:** docs/automation.md#repeat-a-command: "A repeat names the same file of deposits or requests, with `"new": false`." The field's own comment says only "true only if no earlier command can have handed these deposits out", which this does not break. No page says that `--transactions` makes it always false.

**Trigger:** plain use. Run `pool create` or `pool top-up` with `--transactions`, send each file, and run it again, as it asks. The run that first writes the deposits says `"new": false`. A top-up also says "WARNING: This top-up was ordered before, so these deposits may have been sent already".

**Cause** (read): `Signed.MadeNow` is false, since the run before has dealt the keys. `TopUps.WereOrdered` finds the mandate that the run before has exported. Neither knows that those runs could hand nothing out.

**Fix to try:** note in the folder which exported orders have had no file yet, or document the exception.

**Repeated:** 2 of 2 runs on `devnet chain`, and for `pool create` once on Prysm and geth. **Control:** the folder's account pays, and both files are new.
