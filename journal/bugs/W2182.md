# W2182: a key that was named as stopped still counted as the pool's

**Status.** Fixed. Found by an outside tester. Case: retirement/stopped-key-is-still-the-pools.

**How it showed.** `pool migrate --stopped KEY` halts a key that its owner runs elsewhere. The command and the status then said to exit it. `pool exit --all` signed its exit with no word, and the accounts booked the other client's votes as the pool's income, on which the payouts charge fees.

**Cause.** A halt was made for keys that are still the pool's, and the opening does not say why it halts one.

**Fix.** Each halted import may have been stopped. `pool exit --all` leaves it, and fails with its name while it is active; by name it exits. The accounts give it an unseen stop in the opening's epoch, which each report names. The advice names both cases.

| Not chosen | Why |
|---|---|
| A list of stopped keys in the opening | It changes the fold, which operators of v0.3.1 share |
| A note in the pool's folder | Other folders and onlookers would book otherwise |

**Cost.** The penalties of an import that was halted by `--accept` are no longer booked, from the migration to its exit.

**What is left.** Nothing shows when a lost stop happened, so the epochs from then to the migration are booked. The report names the key, for spans that reach the migration. The status calls the halt critical for as long as the key is active.

**Test.** `TestAKeyThatIsNamedAsStoppedIsNoLongerThePools`.
