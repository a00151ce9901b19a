# A call is paid for once

## Problem

The wallet kept nothing on disk, and took a new nonce whenever it guessed that its own was lost. Testers made it guess wrong in four ways: a refusal of a transaction that the node had ([L600](../bugs/L600.md)), a back end that lags or hides ([L601](../bugs/L601.md)), and a repeat before the block ([L602](../bugs/L602.md)).
The tests had missed all four. The simulated node had none of these faults, and one test even expected the second record.

## Options

| Option | Result |
|---|---|
| Match each client's words for "already known" | Not built. Clients differ, gateways reword, and a lost answer has no words |
| Keep the signed transactions in the folder | Not built. It needs a new format, and helps neither a copy of the folder nor a restored one |
| Wait until the pending nonce equals the latest | Built, and not enough alone. A node may not count the transaction, and a stuck one never lands |
| Cancel stuck transactions first | Not built. A cancellation is a second payment |
| Take a new nonce only on a second node's word | Not built. Most pools have one node, and two folders on one account would then always fail |
| Take the nonce that was free in the block of the plan, and leave it only on a signed rival | Chosen, with the wait |

## Choice

The nonce works as a compare-and-swap. If a transaction that the plan has not seen lands first, ours cannot land, and the command reads the log again.
The proof of that is the other transaction with the account's signature, which no node can make up. The wait before the plan only spares needless dealing and bidding.

One exception is left. A receipt that says "failed" buys one more nonce, because a reorg can make an estimate too low. A node that lies about the receipt and also hides the record can so cause a second payment, and no third.

## Wrong guesses

- That the fold would void every needless record. A second revocation of one key counts, so the sender drops that itself.
- That waiting before the plan would mend [X604](../bugs/X604.md) and [L603](../bugs/L603.md). Both came back when blocks passed the first transaction over for longer than the wait. Whatever a plan reads from the log, it must read in each draft.
