# The holders of a left-out import never pass a start check in that pool again, for any key

**Kind:** validators stop, and stop again at each reboot. The commands that seat them succeed.

**Promise:** CHANGELOG.md ("import that key again"), P12, P27.

**Trigger:** Restored witnesses migrate without an import, and its four holders return with their own disks. `pool import` and `pool create` at those four both exit 0, and `pool create` writes a deposit. None of the keys attests in 12 epochs. The status says "our vault knows entries of the pool's old log that our copy lacks". `vouch --despite-switch` at all four ends it, until their next stop and start. In one other run, `pool move` of attesting keys to such members exited 0, and the keys stopped.

**Cause:** `Checker.vetted` (internal/node/startcheck/startcheck.go) refuses each view while `PoolMark.OldLog` is ahead of the opening's end. Nothing lowers that mark, even once the opening is final and every share of the left-out entries is ended. It also applies to generations from the lane. Neither the planner nor the members refuse the seats.

**A fix to try:** once the opening is final, apply that refusal only to generations of the old log. Keep it for those: it is all that makes `left-out-created-key-signs-twice --no-fork` safe.
