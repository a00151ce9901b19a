# Partial signatures checked against each other

**2027-01-04 · commit 8e5b86a · holds**

**Result:** A collector checks that all n partial signatures lie on one polynomial, and makes a pairing only if that fails. In the scenario calm a duty's CPU fell from 9.9 to 6.8 ms.

**Problem.** A pairing check is the most expensive step of a duty, and each collector made one.

**The two designs.** Combine 2f + 1 partial signatures and check the result with a pairing, batched over whatever has piled up. Or wait for all n and see that they lie on one polynomial of degree
2f: the honest partials determine that polynomial, and taking differences needs only additions. A collector waits for the last partial at most 50 ms, and only if every member has voted and none is suspect (has lately sent a bad partial). After that wait it falls back on the pairing.
[How it was measured.](../evidence/comparing-designs.md)

| Scenario | Design | p50, ms | p99, ms (stressed, where there are faults) | CPU a duty, ms | Missed |
|---|---|---|---|---|---|
| calm | a pairing | 284 (256–318) | 416 (402–451) | 9.9 (9.0–10.3) | 0 |
|  | **against each other** | 238 (212–350) | 358 (301–467) | 6.8 (6.5–8.8) | 0 |
| storm | a pairing | 443 (436–479) | 752 (748–791) | 17.4 (17.1–18.7) | 0 |
|  | **against each other** | 449 (432–457) | 752 (734–828) | 18.0 (17.6–19.7) | 0 |
| clusters | a pairing | 176 (168–192) | 364 (314–369) | 5.3 (5.1–5.7) | 0 |
|  | **against each other** | 177 (172–190) | 306 (293–364) | 4.8 (4.7–4.8) | 0 |
| whale | a pairing | 234 (220–245) | 703 (674–1,414) | 5.2 (5.1–5.3) | 0 |
|  | **against each other** | 245 (220–254) | 769 (658–943) | 5.0 (4.8–5.2) | 0 |

**Choice: against each other**, for three tenths of a calm duty's CPU, and a tenth on clusters. On whale the Byzantine member's partials never fit, so the pairing is made anyway. In storm it gains nothing either: the last partial comes from another continent, and the pairing is made after all. Nor does the wait
show in the stressed p99, since those duties lack a member and do not wait. A network that is always spread so wide would do as well without this code.

**Points outside the subgroup.** No subgroup check is made either, so the equations must catch a point of small order added to a partial. The smallest prime in G2's cofactor is 13, and positions 1 to 13 stay distinct modulo
13, so up to f such errors cannot cancel. The tests build points of order 13, 23 and 2713 on the worst polynomials, and all are refused. At n = 16 three Byzantine members would pass, so the limit of 13 members is now a matter of
correctness (`MaxReconciled` in `internal/base/tbls`).

**What it costs.** Partials travel uncompressed, at 192 bytes for 96. More than f Byzantine members can make a collector submit a signature that is not valid, which the beacon node refuses.
