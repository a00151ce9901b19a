# leanXMSS, and signing it by three of four

## The problem

Izar replaces BLS with hash chains, whose signatures do not add up. One leaked leaf is the whole key, and a leaf with two codewords weakens it for good.

## The choices

| Option | Forgery by one member, calculated | |
|---|---|---|
| each chain is held by two members | 2^38 | |
| each chain is made by one member, and then shared | 2^65 | |
| a masked table, with no coin | 2^88 | a liar chooses the codeword |
| **a masked table, with a coin and a veil** | 2^159, only argued | the table needs a dealer, or multi-party computation |

- `base/xmss` follows lean-xmss at 1ae5698. One signature was compared with its Python signer's, and has the same bytes. `base/vrf` and `eth/izar` follow consensus-specs at 96c24f0.
- Keccak is x/crypto's. The ceremony needs the permutation's steps apart, and can bring its own.
- The VRF's secrets are drawn as the specification draws them. Only the fillers are ours.
- `base/txmss` has four seats only. Seven would need a veil of a higher degree.
- Izar's containers have no JSON, and their lists' limits are not checked: that belongs to `eth/duty`, as for Heze.

| Benchmark, on a busy machine | Time |
|---|---|
| a key of 1,024 leaves | 138 ms |
| grinding | 51 ms on average |
| verifying; a partial; combining | 71, 86 and 83 µs |
| a VRF tree of 2^16 slots; one proof | 94 ms; 1.4 ms |

## The model

[model/xmss](../../model/xmss/README.md) has the start check in it. The rules for leaves needed no change.
The first search, with two slots, two randomizers and a handover all at once, had not ended after a minute. So an attestation's handover has one use for each generation.

[izar-signing](izar-signing.md) has what came next.
