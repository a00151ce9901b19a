# P3105: `pool policy` named an epoch whose blocks had paid the former recipient

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `policy-names-an-epoch-that-it-missed`.

**How it showed.** After eight epochs without finality, it printed the log's epoch. Nine of the 16 blocks since had paid the old account.

**Cause.** Members follow a change only once it is final, and the command never compared the two epochs.

**Fix.** `pool policy` and `pool settings apply` name the first epoch that is sure, in words and in JSON, and warn if the log's is earlier. Under Gloas that is an epoch later, for the preferences. A later `pool policy` with no flag shows the log's epochs.

**Cost.** None.

**Test.** `TestAPolicyThatIsFinalLateNamesNoEpochThatItHasMissed`.
