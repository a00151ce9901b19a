# W531: a key that the migration called halted went on signing

**Status.** Fixed.

Case: halted-key-old-members

**Found by** an outside tester.

**How it showed.** Three members ran v0.2.0, and the pool could not call two of them. `pool migrate --accept` said that the key was halted. It landed every duty for eight epochs, and could not exit.

**Cause.** Only the opening has the halt, and v0.2.0 never reads it. The command waited only for witnesses to upgrade, and asked no member afterwards.

**Fix.** The command refuses a halt while a member answers with v0.2.0, unless 2f + 1 have upgraded or the guardian gives that member up with `--gone`. Afterwards it asks the members, and says that the key may still sign until 2f + 1 show a signing limit. The finding `key_halted` says who stops.

At first it then said that the key misses its duties. A drawn upgrade showed the members of a dropped move signing on, with their execution nodes down. So it now speaks only for the members that the log names.

Nothing can stop 2f + 1 silent members on v0.2.0.

**Cost.** An outdated member of an accepted key holds the migration up.

**Test.** `TestAHaltWaitsForTheMembersThatAnswerToUpgrade`, `TestAHaltIsConfirmedByTwoThirdsOfThoseThatMaySign` and `TestAHaltThatTheMembersHaveNotConfirmedIsReportedSo`. The model is `model/chainlog/halts.go`.
