# L22: a takeover of v0.1.0 leaves a withdrawn stop open, and only the dropped entries say so

**Status.** Open. It is what the fix of [L11](L11.md) has left. No takeover that this release drafts is affected. By reading, c99aaf23 had this too: no takeover of its closed a move.

**How it showed.** A takeover in the form of v0.1.0 kept a stop, and dropped its withdrawal. The pool lost the dropped entry, and every operator lost its `pools/` folder.
`pool resume` then carried out the stop with the hot key alone, and all four members erased their shares. With only the operators' `.dropped` files lost, it still refused.

**Cause.** Such a takeover closes no move, so that both releases read one log alike. Only the commands hold its open moves against the dropped entries. By our reading, a thief of the hot key with a program of its own need not wait for those to be lost.

**Fix.** None has been tried. A lead: commands and witnesses refuse a stop that was opened before the last takeover, whichever release drafted that.

**Cost.** None so far.

**Tests.** `TestAnEarlierBuildsTakeoverClosesAStopWhoseWithdrawalIsLost` (`internal/pool/coordinator`), which is marked as expected to fail.
