# W113: while a stop was open, `pool replace` said that a member had no seat left

**Status.** Fixed.

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** With an offline guardian, `pool apply` had left a stop open, and the key signed on. `pool replace dave` then exited 0 with "dave has no seat left", although he kept his seat and his share.
`pool refresh`, `move` and `resize` also said that nothing was left to do. The status spoke only of "a mandate", and advised `pool resume`, which would have stopped the key for good.

**Cause.** A draft passes over such a key, since a mandate would replace its stop. It recorded no failure, so the command printed its text for having nothing to do.

**Fix.** The command fails for each such key that it would have reshared, and names `pool stop` and `pool discard`. It still reshares the others.
The same goes for a stop that is logged and has no certificate, while over f members keep their shares: for `pool replace` of one of those, and for `--all`. The status says that it is a stop that is open.

**Cost.** `pool refresh --all` exits 1 while any stop is open or stalled. In `pool status --json`, such a key needs `stop`, where it needed `dealing`.

**Tests.** `TestACommandSaysThatAnOpenStopKeepsItFromResharing` fails without the fix, for each of the four commands. `TestACommandSaysThatAStalledStopKeepsItFromResharing` failed first too.

**Rerun**, with real processes (`b8a6a01c`, one run): all four commands failed, and named the open stop. So did `pool resume` ([L69](L69.md)). `pool stop` then finished it, and the shares were erased.

**Attacked** afterwards, with real processes. With real processes, `pool refresh --all` and `pool replace` failed beside an open and a stalled stop, named each, and reshared the third key. With ten finished stops, `pool refresh --all` and `pool resume` exited 0.
