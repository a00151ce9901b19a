# Signing under Izar, and moving a leanXMSS key

## The problem

leanXMSS needs a coin toss and 100,000 hashes before each partial, and a leaf may never sign twice, whatever a disk forgets. BLS must not get slower.

## Where the key hangs

| Option | |
|---|---|
| generations and switches of its own in the log | a second handover and start check, and a log that the earlier release cannot fold |
| **on the validator's BLS sharing** | the same members, watermark, limit and clearing. The seats follow from the log's committees. BLS shares go on being dealt after Izar, where they only prove switches |

## The time of an attestation

| Step | Gain |
|---|---|
| coin shares go with the first vote | no message step more than BLS; on deciding, it would be one more |
| grinding with four permutations at once (circl, AVX2) | 51 ms to 19 ms on average |
| eight at once (our AVX-512) | 19 ms to 4.7 ms |
| the low watermark is the attestation's durable record | one fsync, and not two. It refuses the whole epoch, which is stricter than a use |

`scenarios/bench/izar-wait.yaml`, as real processes on four shared cores, in turns. Every duty landed.

| Seed | leanXMSS p50, p99 | BLS p50, p99 |
|---|---|---|
| 11 | 259, 534 ms | 203, 499 ms |
| 12 | 267, 507 ms | 205, 481 ms |
| 13 | 234, 486 ms | 185, 503 ms |

There a slot's 128 grinds share the four cores. Before votes decided in two steps, one pair of runs gave 279 against 263 ms.

## Which leaf of a lane

| Option | |
|---|---|
| each member takes its own newest free leaf | a member that has missed one block is a leaf off until the next period, and a liar then stops the blocks |
| sign at a leaf for each three members | always works, but a liar can spend three leaves for each duty |
| **offer up to 8 leaves, and take the newest that has a coin** | a member waits two graces if the last member could give a newer leaf its coin. A liar can still split honest members that already differ, which loses the duty only |

The model lets a member be asked for any use at any time, so this choice needs no search of its own.
One leaf a period was a wrong guess for small networks, where each validator proposes often. `Layout.Width` mends that.

## New coin and veil keys for a new member

| Option | |
|---|---|
| all four draw fresh keys, and certify their hashes | any member can block it, a restored member can agree twice, and one with an old vault needs the others |
| **derive each from the old key and the mask key that both the leaver's seat and that key's seat lack** | the three that stay need no message. The leaver and any one later liar still lack one key of each kind |

Whoever has three seats' secrets can derive them, and has the whole key anyway. The price is that nothing public names the new keys.
The newcomer gets each from two members, and cannot tell which of two that differ lies. It then refuses both, and the old committee carries on.
A refresh changes no key, so it does not heal a stolen vault, whose mask keys would stay good in any case. [The first attack](../evidence/leanxmss-attack.md) put this into the model, and found that a key taken on one word must be asked for again.

A handover first waited for three successors with keys. That could hold up the replacement of a dead member for the time of a table's transfer, and gain nothing.
It now waits only while the leaver has a link.
