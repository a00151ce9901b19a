# A top-up drafted by v0.3.0 is still never new, if another validator has had that amount

By an outside tester, at 5e18a23a.

**Trigger.** One validator has had a top-up of 2 ETH. v0.3.0 drafts 2 ETH for another, and the draft is signed and applied after the upgrade.

**What happens.** `pool apply` writes no file, and says to run `pool top-up` again. That writes the file for the first time, with `"new": false` and "may have been sent already". A script never sends it. The error is on the safe side.

**Promise.** docs/automation.md, "Repeat a command": `"new": false` marks a repeat.

**Cause (read).** `allowsOthers` in internal/pool/coordinator/apply.go takes any top-up of that amount, in the whole log, as a sign that the draft is partial. So 6f43059e misses each pool that tops up by a usual amount.

**Repeats.** 2 of 2. **Control:** the first top-up is of 3 ETH, and `pool apply` calls the file new. **v0.3.0** alone was not run.
