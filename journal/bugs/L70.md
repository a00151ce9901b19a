# L70: a thief of the hot key could finish a stop at members that had missed its end

**Status.** Fixed. It was what the fixes of [L60](L60.md) and [L69](L69.md) had left.

**Found by** the developer of L69, by reading and then by a test.

**How it showed.** A stop was logged, and its command died. Two epochs later a thief of the hot key logged a new watermark and collected the handovers, and the members erased their shares.
By reading, a takeover that those operators have missed changes nothing for them. Its guardian has seen the stop end, and the owner may have destroyed the keystore.

**Cause.** The owner's proof was in the mandate, and counted until the member saw a takeover.

**Fix.** Rule 16 of the key manager. Each request for a stop's handover has a proof by the whole key, which names the watermark. A member takes it only before that watermark's epoch begins.
So no member hands over unless somebody has had the key since that watermark was chosen. `MANDATE_IS_ENOUGH` of `unfinished.pml` finds the bug.

**Cost.** The request has a new optional field, `owner_proof`. An earlier member ignores it. An earlier release's `pool stop` fails its rehearsal once over f members are upgraded, and the key signs on.
At first it passed that, and a tester saw it stop only the members that were not upgraded, so that the key stood still with no history. The rehearsal now wants a proof too, for the zero watermark.

**Tests.** `TestAThiefFinishesNoStopThatItsOwnerHasLeftUnfinished`, which failed first. It also tries the owner's old proof, with the old watermark and with a new one. `TestARehearsalWithNoProofOfTheOwnerIsRefused` fails without the later change.

**Attacked** afterwards, with real processes. `pool stop` succeeded at eight places in an epoch, for an open and for an interrupted stop, and after a takeover with an offline guardian. No handover was asked for without the proof, which takes a patched command.

**Attacked** afterwards, with real processes. With real processes, 20 stops were cut off, by killing the command or two members, and run again twice near an epoch's edge: all finished, and no vote lay over an export. In a half-upgraded committee an earlier build's `pool stop` passed the rehearsal, and stopped the key with no history, in 2 of 2. Since `a387dc80` the rehearsal refuses it and the key signs on (2 of 2), and this release's command stops that key.
