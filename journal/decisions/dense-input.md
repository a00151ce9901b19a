# What a decoder may allocate

**2027-01-05 · commit 9c92ac1 · holds**

**Result:** A decoder may allocate 64 bytes for each byte of input, and tests measure that for every format. The frame that took 44 MB now takes less than its own 64 KiB, and the log names its sender. On the way we found that one signer could stop a vault from ever opening.

## The problem

[The review of the DKG](../evidence/key-review.md) found that dense JSON took a thousand times its size to decode, and we added a guard. The move to CBOR (`34cffe0`) deleted that guard with the JSON.
Its two tests still passed, because they sent empty maps, which the codec refuses at once. An empty *byte string* was different: the library filled it up to a signature of 64 zeros, and only the final comparison refused it.
A key manager's frame of 64,564 bytes, with 64,000 empty receipts, allocated 44,138,320 bytes. The frame was then dropped with no count and no line in the log.

So the tests had guarded one attack, and not the rule. We wrote the rule down first, in `lab/allocation`.
Each format's sample test now fills every list and map with each one-byte value in turn, and with the shortest valid item. A new format gets that with no further work.
Before the fix, the sample tests failed in all six packages that define a format.

## The options

| Option | Verdict |
|---|---|
| A limit on each list's length, in its tag | Not built. Every new list would need a number, and a vault must open whatever its lists hold |
| Refuse CBOR with too many items for its length | Not built. Honest lists of small ids are as dense as an attack |
| **Chosen for CBOR:** refuse a wrong length where it is read, and step through lists in place | The library still checks that the input is well formed, and reads the scalars. Our own stepping takes 50 lines |
| **Chosen for JSON:** count the commas first | `encoding/json` is not ours to change. No honest item is shorter than `"1",`, and no honest object than ten bytes |

| Input | Allocated for each byte, before | After |
|---|---|---|
| a key manager's frame of empty receipts | 683 | under 1 |
| a pool's `handover` step with a dense list | 486 | within the bound |
| a beacon node's list of duties, `[0,0,0,...]` | 254 | refused unread |
| a slashing history of the same shape | 169 | refused unread |
| a block in JSON with a list of 200,000 zeros | 85 | refused unread |

A vault of 20,000 shares now opens in 0.30 s and allocates 101 MB, where it took 0.62 s and 205 MB (`BenchmarkLargeVault`, two runs each, on a busy machine).

**A wrong guess.** With 10,000 items the block passed, and we nearly left blocks without a guard. The fixed allowance had hidden the slope. A node may send 48 MiB for a block, which would have been 4 GB.

## A vault that never opened again

A reader keeps the optional fields that it does not know, and the library allowed 32 levels of nesting. But a record lies deeper in the vault than on the wire.
A handover with an unknown field 25 lists deep was accepted, and saved with the shares. The next start then failed with `exceeded max nested level 32`.
A Byzantine former member could have signed such a handover. We showed the fault on the codec and the vault, and not on running operators.
The limit now has room for the deepest field that fits in 512 bytes (`5d0e540`). `TestAVaultWithADeeplyNestedUnknownFieldOpens` tries every depth.

## Naming the sender

The engine counted bad frames, but named nobody, and the key manager did neither. Each place that drops a bad frame now counts it by sender, with `base/badframes`.
The log names the sender and the cause at the first frame, and whenever the count has doubled. That needs no clock, which the engine does not have, and a million frames take twenty lines.
A frame that an honest peer can send too, such as one about a committee that we have not taken up yet, gets a line but no warning.

## Left open

- The bound is on memory. A peer can still send well-formed frames as fast as its link's budget allows, and each forged certificate costs a check of a signature.
- After a long flood, the next line about that peer is far off. The metric still moves.
- YAML is not bounded. It is read only from the person's own files.
