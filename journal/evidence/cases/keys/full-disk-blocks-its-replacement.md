# Four tries of a refresh beside one full disk keep the pool from replacing that member
Kind: broken promise
Takes: one member's disk is full, and `pool refresh` is run four times within 15 epochs
Breaks: P57, "needs a threshold of the committee and nothing from the replaced member"
Seen: 2 of 2 runs; control 0 of 1

Each failure ends with "the same command tries them again". After the fourth, `pool replace` pays for its mandates, retires the member, waits for finality and fails. It names the three healthy members: "we keep 8 shares of it whose switches have yet to expire". The validators stay one fault from stopping until those expire, which takes 96 minutes on Ethereum, or until the guardian names a new hot key. docs/limits.md gives this only for a thief of the hot key (M165).

Cause (read): a full disk shows only at the Store step, after the others have saved their shares. Each command makes two attempts, and `dealing.mostAttempts` is 8.

Fix to try: have a member whose vault or store fails refuse at Open. Make no second attempt that must end as the first did.
