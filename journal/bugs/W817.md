# W817: an operator restored from before its second pool had no concern

**Status.** Fixed. Found by an outside tester. Case: restore-forgets-a-later-pool.

**How it showed.** It lacked half of its shares, and its owner was free to destroy the backup that had them.

**Cause.** Only the logs of the served pools showed missing shares.

**Fix.** Each peer's profile names the pools that it shares with us. If two name one of which we have no trace, the status warns of `lacking_shares`.

**Cost.** An optional field in the profile. Two liars can raise the warning, and peers on v0.3.0 cannot.

**Test.** `TestTwoPeersTellAnOperatorOfAPoolThatItHasForgotten`.
