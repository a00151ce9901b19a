# Fixes 720 to 860: what was tried

## Run on real processes

What held was run once.

| Fixes | Input | Result |
|---|---|---|
| M850 | 36 slots of 4 s with `orphan_old_parents`. One node lags 9 s beside a dead member, 9 s under Gloas, or 44 s | 108 of 108 blocks landed, none on an old parent. Beside the dead member 8 attestations were missed, all excused by the audit |
| P851 | a slow fallback node | slow-fallback-delays-blocks |
| L770, L771 | four changes between an own fee recipient and the pool's, with a builder | the report equals the chain's books |
| L768 | the pool's address as an own recipient, then a new default | pools-former-account-counts-as-own |
| L761, W763 | a stop, then reports from new folders | holds while the members run; else stopped-key-blocks-all-books |
| L764, W778 | `pool serve` beside a pruning node, through an exit, a creation, a move, a refused import and a second import | no gap; only the refused key differs from the chain's books |
| W778 | a refused import, then a stop | stopped-refused-key-is-booked |
| W778 | a refused import, then a move | the members refuse the move |

## Only read, in whole or in part

M852, P853, M854, M855, P856, M857, the other fixes of the accounts, L800, M808, W802, W805, W812, W813, W815 (without its later part), W816, W817, M818, M724, W733, P734 and P735.

The rest was not looked at, and no variants of files were tried.

## Leads, by reading

- P851: a fallback's optimistic head also posts `OutOfSync`, and so ends the healthy node's word. Votes would then wait for another request.
- P851: an answer that was asked for before an optimistic block, and comes after it, renews the word for an eighth of a slot.
- M850: a leader that lags over 8 heads passes after an empty slot. The runs above had no empty slot.
- L770: a builder that pays the pool just after a validator gains its own recipient leaves that block worth nothing, though the pool has the ether.
- W816: a handover that stays open makes its members unsound for all their committees, so `--can-stop` may say no to their peers for as long.
