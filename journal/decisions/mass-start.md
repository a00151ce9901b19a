# A large pool that starts at once

**2027-01-08 · holds**

## Relays

**Problem.** Once a dealer's operators served a pool, storm.yaml never linked. An operator took itself for hidden until its first test.
So it sought each peer that was not up yet through all of its relays, and each refused or slow candidate widened its search for relays.
With 260 operators on 8 cores there were 176,000 sockets after 30 s, where the links need some 60,000. No operator had all its links.

| Option | Against it |
|---|---|
| Not hidden until a test says so | A test takes two link timeouts and a second to fail. A member behind NAT would be back that much later after each restart |
| Hold back by the pool's size | Built first. An operator at home, with few peers in a large pool, waited 4 s for nothing |
| Hold back while many handshakes run | A second pool's made-up peers could stall handshakes, and so keep an operator off its relays for good |
| **Hold back by the number of peers, go by the calls that arrive, and test later** | An operator behind NAT with 256 peers reaches the other hidden ones 2 s later. With two callers in its own house, it does so only after its first test |

A test also opened lines to all of the pool's first relays, 25 among 600. It now draws four operators.

**A wrong guess** was that this would do. On a busy machine, 600 operators then linked only after 138 s, and slot 0 landed 7% of its duties.
In a profile of 300, lines still took more handshakes than links: each slow handshake had two more candidates dialled. Handshakes under way are now bounded,
and an operator that over 16 others have called puts its test off by a minute or two. With that, the set-up took 32 s on 32 mostly idle cores, and five slots landed every possible duty (one run each).

The views of a start cost a question and an answer on each link, each way. With 300 operators the lead before slot 0 took 67 s of CPU, where 943b0e31 took 21. So the devnet's lead now grows with the pairs of operators.

## Proofs

**Problem.** A reader pays 0.57 ms for each key's proof. With keys from a DKG, storm.yaml's 600 operators would pay 3.8 hours of CPU between them.
Each start also verified the records after the snapshot again, and the news of the genesis time loaded everything anew.

| Option | Against it |
|---|---|
| Verify only the records with a seat of ours | One aggregate covers 256 keys, and so seats of most operators. A proof for each key costs 96 more bytes on the chain. And a void record changes what later records mean, so readers would no longer fold alike |
| Take a snapshot from peers | Nothing in it can be verified, and it could hide a stop |
| **Verify each proof once, and store the verdict with the record** | It trusts our own file, as the snapshot does. A newcomer still pays for the whole log |
| **In the lab, share verdicts on one host before genesis** | The set-up of a large run no longer shows that cost. The measured slots do |

With stored verdicts a snapshot is worth less, so it is written once the records after it reach half its size, where that was a sixty-fourth.
A dealer's keys are in no record, so its runs fold an empty lane.

## The whole storm

`devnet run scenarios/storm.yaml --seed 5 --no-partials`, once, on 32 cores that other work shared. It exited 0.

| | |
|---|---|
| the DKG of 40,000 keys; the whole set-up | 336 s; 362 s |
| eligible duties landed; possible ones | all 38,013; 38,804 of 38,811 |
| p99; stressed p99 | 864 ms; 961 ms |
| CPU for each duty | 32.7 units |
| the largest honest operator | 158 MiB, where the short run with a dealer had 84 |
| the chain's CPU in 32 slots, with its JSON-RPC | 42 s |
| the record, with each operator's copy of the log | 12 GB |
