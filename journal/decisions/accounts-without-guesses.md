# Accounts that pay nothing on a guess

**2027-01-09 · after commit 9dc43b6c · holds**

**Result:** An epoch is booked only if its figures are possible and its holders are shown. Who got a block's value is worked out from the log, so no sheet changes its version.

## The problem

Outside tests found 24 ways in which a report exited 0 with wrong amounts, or lost an epoch. Most had one of two causes: one node's answer settled an epoch, or a fallback stood in for a fact.

## Own fee recipients

| Option | For | Against |
|---|---|---|
| A new column in each sheet | exact for every block | Books of v0.3.0 lack it, and their nodes have pruned, so they would pay twice for good. Not built |
| **A term for each stretch with an own fee recipient** | It reuses the split by customers, and mends old books | Each block must have paid that epoch's recipient |

So a block that pays a validator's former own recipient counts as unpaid, and is named. Between two of the pool's own accounts we allow four epochs of lag.

## A handover that nobody shows

The earliest epoch that the log allows is right for most handovers, and was ten epochs early in [W762](../bugs/W762.md). An epoch's file never changes, so a guess would stay. We leave a gap instead, but only if the two committees differ and the validator earned or lost something.
The gap is the whole pool's, since a sheet is whole or absent. A folder with only the definition can therefore no longer book the epochs after a freed validator's move.

## Bounds

The bounds are the specification's for the worst case: one validator of 2048 ETH alone on its chain, or 200 million ETH staked. They catch a balance or wei in place of a reward, and miss a figure that is merely wrong. Tight ones would need the chain's whole stake.

## Wrong guesses

- We first called every lacking state of an unfinalised epoch a failure. A service that starts late then warned of epochs that it could never have drafted.
- A header's `gasUsed` seemed the check for all receipts. From Gloas on a header counts gas in another way, so there we hold the receipts only to their own running sum.
