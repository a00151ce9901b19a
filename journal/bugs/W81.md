# W81: `pool top-up` called the same deposits new a second time

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** Run again, in the same folder or another, it wrote "The new deposits" with no warning. Sending each file staked the amount three times. Breaks P36.

**Cause.** Only this folder's other files were looked at ([L14](L14.md)).

**Fix.** If any entry of the log has one of the top-ups before the command orders them, or the folder has the file, it warns that they may have been sent, and does not call them new.
Two copies that order it at the same moment draft one mandate, and cannot tell whose entry it is. Each then gives [W89](W89.md)'s warning alone. `splitkey verify` refuses two files with the same deposit.

**Cost.** The warning also comes on a first writing after `pool apply`, or after a failed try.

**Tests.** `TestATopUpThatWasOrderedBeforeSaysSo` and `TestATopUpThatWasOrderedLongAgoSaysSo` (`internal/pool/coordinator`).

**Attacked**, with real processes. Run again, in the same folder or another, the command warns. Of two copies run at once, both called the deposits new in 27 of 30 tries, with [W89](W89.md)'s warning alone. The first fix went by the log's state, which keeps a validator's last 16 top-ups, so an older one was called new again. It now reads the entries.

**Attacked** afterwards, with real processes. A second and a third run of one top-up warned, and did not call the deposits new. The last change, for a top-up that is over 16 top-ups old, was only read.
