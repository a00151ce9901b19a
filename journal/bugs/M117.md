# M117: an import that mended a reshared key promised a doppelganger check that did not run

**Status.** Fixed. The fix of [M105](M105.md) had caused it. **Found by** a tester who attacked that fix, with real processes.

**How it showed.** Three members had only their first shares, and the fourth had a later certificate. `pool import` said that the key would sign "unless the doppelganger check finds the key live elsewhere".
The key did run elsewhere. No check ran, and after `pool resume` the committee voted beside that client.

**Cause.** A later certificate says that the check is over, as it does for any lost shares that are dealt again. The command printed the line of an ordinary import.

**Fix.** It promises no check for such keys, and says to see that they run nowhere else before `pool resume`. A real check there was not built: any later certificate would end it again.

**Cost.** None.

**Why no check is promised.** The check guards a key's entry into the pool, and this key had passed it: members hand over only a key that has. It had never left, since only `pool stop` gives a key back.
[safety.md](../../docs/safety.md#what-is-not-promised) promises nothing for the same key running outside Splitkey. By reading, an owner who runs such a key elsewhere meets the same with no import at all: when members come back after an outage, or `pool resume` deals lost shares again.

**Limits.** The tester's case was rerun with real processes. The command promised no check, and the committee still voted beside the other client.

**Tests.** `TestAnImportThatOnlyCertifiesAgainPromisesNoCheck` failed first.

**Attacked** afterwards, with real processes. After the fix the import promises no check, and warns that there may be none. There is still none: beside a client that stayed live, the committee voted after `pool resume` (1 run).

**Attacked** afterwards, with real processes. The tester's case was rerun with real processes. The import promised no check, and said to see that the key runs nowhere else before `pool resume`.

**Attacked** afterwards. Only read. A second reader agrees that no check is promised there, since P43 is about a key's entry, and this key had passed its check and never left the pool. The argument rests on that, for the exclusion in safety.md alone would void P43 too.
