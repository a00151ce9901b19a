# ML-KEM on links and deals

## The problem

Links and deals had X25519 alone. With BLS that lost nothing: whoever breaks X25519 also gets a BLS key from its public key.
A leanXMSS key is meant to outlive both, and a recording of its ceremony's links is the whole key.

## The options

| For | Option | Verdict |
|---|---|---|
| links | our own combiner over `crypto/mlkem` | TLS has one, which covers the whole transcript |
| links | offer both groups, and let TLS choose | the choice is then protected only from within that handshake, and an upgraded peer may still pick X25519 |
| links | **one group, by the version in the signed hello** | nothing to downgrade, and the last release sees the handshake that it knows |
| deals | **HPKE's X-Wing, and nothing else** | a key grows from 32 to 1,216 bytes, and a box from 80 to 1,168. A disclosed key is still 32 bytes |
| deals | take either kind of key | needless: the last release takes no part in a session of the chain's log |
| tunnels | a hybrid opening | 1,184 more bytes through every relay, for every try. The last release takes openings of one size only, so we would send both kinds, and a relay could drop the hybrid one |
| tunnels | **leave the opening** | a tunnel does not encrypt. Its keys only tag packets, so they are worthless once it closes, and a live attacker would forge the opening's Ed25519 signature anyway. The TLS inside is hybrid |

An import's deal has no box, so `keyapi` refuses to send the step `open` on TLS that is not hybrid.
No share is stored sealed. Evidence against a dealer can hold a box; its format is unchanged, and the key's length tells the two kinds apart.

## Numbers

Two cores of a busy machine. `BenchmarkOperator` has 510 links; three alternating runs each.

| | Before | After |
|---|---|---|
| CPU for a link, µs | 832, 891, 647 | 932, 807, 700 |
| peak RSS, MiB | 23.5 to 24.8 | 27.2 to 27.5 |

The CPU's difference is inside the noise. [links.md](links.md) once measured some 350 µs, which would be 105 CPU-seconds for 600 operators with 500 links each. That start was not measured here.
`BenchmarkBox` takes 0.54 ms for all parties to one deal.

With the last release's real programs, at an MTU of 1,280, two of four members were upgraded under load, and 120 of 120 duties landed.
`nat-and-liars.yaml`, with relays and 1% loss, landed 300 of 300. Loss and the small MTU were not tried together.

**Wrong guess.** The first two mixed runs passed with no new program in them. The lab runs operators from its own binary, unless it has `--no-partials`. The third run compared each process's executable.

## For the ceremony

Give it connections of its own, and ask `p2p.IsHybrid` of each, at both ends. `Links.Send` is no place for a secret: a frame waits for whatever link comes next, and that may be to an older program.
