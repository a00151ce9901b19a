# M3104: after any restart, members signed blocks for the former fee recipient

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `former-recipient-is-paid-after-any-restart`.

**How it showed.** Five epochs after a change, three members restarted beside nodes that lacked the preferences. Each block of the next epoch paid the former address.

**Cause.** The guess of [M2224](M2224.md) went by the age of the start, and never by that of the change.

**Fix.** A running member notes in its vault, for each pool, when a change has come after its first preferences were due. It guesses only for slots whose preferences were due before both that and its start. A change that it finds at its first reading is not noted, since it may be of any age.

Two other designs were dropped unbuilt. A bound on the change's age pays the former address in the first epochs after a timely change. The beacon chain's past finality misses an execution node that is late by itself, which is M2224's own case.

**Cost.** An optional field of the vault. If over f members were stopped just while a late change became final, blocks for the former recipient are refused, for up to an epoch.

**Test.** `TestRestartsAfterATimelyPolicyPayNoFormerRecipient`. M2224's test passes unchanged.
