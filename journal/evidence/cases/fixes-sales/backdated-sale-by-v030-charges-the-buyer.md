# A sale that v0.3.0 has backdated charges the buyer what the seller's account got, and asks nothing

Kind: wrong payouts, rare. At fc6e0319. A gap that 6084c159 leaves. The cost line of journal/bugs/L1802.md names it, but no known issue, page or marked test does.

**Promise.** The changelog: the payouts "guess nobody's fee recipient", and ask "as after a sale by v0.3.0". docs/accounts.md: "A customer that `--customers-from` has replaced still counts as one that the validator has had."

**Trigger.** On v0.3.0, a seller gets a recipient of its own. A sale with the buyer's recipient is then dated, by `--customers-from`, to before the seller's recipient began. The pool upgrades.

**Result.** The payouts exit 0. The seller's account got 254,054,434 gwei, and the seller is charged 0. The buyer's got 174,708,057, and the buyer is charged 428,762,491. With the present program making the same sale (`--control`), the payouts ask.

**Cause.** v0.3.0 writes no `Replaced`, so both accounts seem to have had only the buyer. `History.Changed` does show that the last term was written long after it began, so `doubtOn` could ask about each account that began between the two.

`$SPLITKEY_OLD_BIN` names the programs of v0.3.0.
