# L1511: v0.3.0 forgets which sales await their fee recipients

**Status.** Fixed. Found by an outside tester. Case: old-program-forgets-an-awaited-recipient.

**How it showed.** v0.3.0 changed any customer in an upgraded folder. A buyer whose recipient was late was then charged the seller's fees, as before [L1466](L1466.md).

**Cause.** It writes `customers.cbor` anew from the terms, without the fields that it does not know. It dropped the note of [L1121](L1121.md) too.

**Fix.** Both notes are stored in a first term that lasts no epoch. v0.3.0 gives that term no income, and keeps it in the file and in the store until it names a customer from epoch 0, which voids the notes anyway.

| Not chosen | Why |
|---|---|
| A higher version | v0.3.0 would call all customers damaged, and advise a backup |
| A second file | A copy of `customers.cbor` alone would lack it, and a restored one would not match it |

**Cost.** Some 40 bytes for each history with a note, and two optional fields fewer. No release wrote those. A sale that v0.3.0 itself makes has no note, as before the upgrade.

**Since.** [L1802](L1802.md) has replaced the note of a sale by one of replaced customers, in the same place.

**Tests.** `TestASaleOutlastsAChangeOfCustomersByTheEarlierRelease` and `TestTheEarlierReleaseKeepsTheNotesAndSeesTheSameCustomers`. The case passes with v0.3.0's own program.
