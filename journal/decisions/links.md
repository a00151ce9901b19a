# Links between operators

**2027-01-04 · commit 97347a1 · holds, except for what a caller gets before it has proved its key ([strangers](strangers.md)). Since [pool-log](pool-log.md), a DKG's shares travel sealed, through the pool. Since [datagrams](datagrams.md), short frames go by UDP, in no order**

**Result:** Operators link by TCP and TLS 1.3 with pinned Ed25519 keys, which is also all that protects a DKG's shares in transit. A process with 510 links takes 21 MiB, and 35 MiB once every link has carried a block.

**Problem.** At full size (40,000 validators on 600 operators) an operator has about 510 links and uses some 100 of them in a slot. The links must fit,
with everything else, in 80 MiB (50 later), cost nothing while idle, and still be replaced quickly when they die
silently. The *timeout*, below, is a quarter of a slot.

**Choice.** TCP and TLS 1.3 from the standard library, pinned Ed25519 keys, one parked reader for each link, and a
writer only while there is something to write. A trial before the project began had measured libp2p at five times the CPU. That trial is not in the repository, and we did not repeat it.

## Memory and CPU

`go test ./internal/base/p2p -run - -bench Operator -benchtime 1x`: one process, one thread, 510 links, echoing frames one at
a time. Two runs each on a shared AMD EPYC machine. Peak RSS is that of the whole test binary. There were always 512 goroutines.

| Option | CPU a link, µs | RSS linked, MiB | RSS once all links carried 128 KiB | CPU a 128 KiB echo, µs |
|---|---|---|---|---|
| **X25519, 4 KiB records, 64 dials at once** | 440-620 | **21** | **34-35** | 800-990 |
| Go's default post-quantum key share | 850-920 | 25 | 38 | 800-1,000 |
| full 16 KiB records | 540-620 | 21 | 65 | 440-640 |
| 2 KiB records | 630-670 | 21 | 31 | 1,270-1,390 |
| all dials at once | 430-630 | 27 | 36-39 | 900-980 |
| session tickets not switched off | 500-550 | 21 | 35 | 830-1,000 |

- Record size matters most: Go's TLS keeps for good a buffer that fits the longest record it has received, and in time
  every link carries a block. A hostile peer can still send full records; that costs some 60 KiB on its own link.
- No post-quantum key exchange: votes and partial signatures are worthless a slot later. For the shares of a DKG, see [below](#shares-on-a-link).
- Wrong guess: TLS session tickets made no difference, as our dialler never asks for one. They stay off, since nothing resumes.

A 200-byte frame in and one out cost 67-96 µs together, with the process asleep before each. The profile is system calls
and the runtime waking its monitor thread for them. Reading and writing the socket with `syscall.RawSyscall` gave 36-42 µs
against 67-81 in alternating runs. In a whole operator that gain vanishes: see [cost-of-a-message.md](cost-of-a-message.md).

## Shares on a link

[ml-kem.md](ml-kem.md) has since reversed this.

A share is a lasting secret. So this entry, written before the DKG, left a choice: encrypt each share separately, or turn the hybrid post-quantum
key exchange back on (which costs only its row in the table above).

**The code does neither.** A dealer sends a share over its link to the member, protected by that link's TLS alone, and the link offers only X25519.
Only a justification is encrypted separately, since it passes through the pool ([dkg.md](dkg.md)). That uses HPKE, also with X25519.

So an attacker who records the links during a DKG, and later breaks X25519, learns the shares. The history does not show that anybody weighed this when the DKG was built.
In hindsight, the hybrid would gain little: a quantum computer that breaks X25519 can also compute a validator's BLS key from its public key, with no recording.

## Dead links

- **The kernel** ends a link whose data stays unacknowledged for 2 × the timeout (2 s at least). It does the same if a peer
  reads nothing for that long with its buffers full. Idle links get a keep-alive every 2.5 to 5 minutes.
- **A ping** goes out only if a frame that *opened* a conversation has had no answer for one timeout. The last frame of a
  conversation starts no timer, so an exchange with no fault has no ping.
- **An unanswered ping closes nothing.** We keep using the link and dial for another. Both sides say hello in the clear before
  TLS, so a paused peer, whose kernel accepts the connection, costs us no cryptography. Ten peers of a process stopped for two slots
  made no handshake, and lost no frame. A timer that fires late is put down to our own pause, and is set again.
- **Redialling** backs off to 64 × the timeout after a refusal, since a process that starts dials everyone. After silence the wait stays
  at one timeout for 100 tries: the other side may still trust a link that we gave up, and would lose its next frame on it.
  Since 2027-01-05 all peers' redials share [one window](redials.md).

`-bench Heal` drops every packet in the kernel for 0.4 to 15 s, 40 lengths. The worst wait for traffic after the heal was
0.94 s with a timeout of 0.5 s, and 2.7 s with 3 s.

## Crossed dials

Both sides dial, so that a restart is linked at once. Of two links, the operator with the lower id keeps the newer and half-closes the other,
which loses no frame. We guessed that crossings would be rare. On a machine short of CPU they are common: 200 processes on 4 shared
cores, all linked to all, should see 39,800 link ends come up.

| | Timeout 3 s | 0.5 s |
|---|---|---|
| choose after both handshakes | 70,039 | 56,356 |
| **the lower id also lets only one handshake run** | 39,910 | 40,050 |

All were linked after 10 to 16 s either way, too noisy to compare. A caller is not yet authenticated during its handshake, so only a caller from the
peer's known host may take that one handshake. Where the source address differs from the listed one, first contact still crosses
often (55,000 to 64,000, and twice a few links were still missing after 18 s); the first link teaches us the host.

## What a stranger can cost us

These limits were not enough. [strangers.md](strangers.md) replaces them, and the rule above about a peer's known host.

- Pending handshakes are limited to one for each peer and 64 more. At that limit, the host with the most of them loses its oldest.
- Each handshake may take 10 s and 8 KiB.
- In any one peer's name we allow 8 handshakes, and then one in each timeout. The peer's known host is counted apart from all other hosts.

An impostor on the peer's own host can use up that allowance; our own dials are not counted against it.

## The backlog of a flood

At first a peer over its budget was only read more slowly. The devnet's adversary showed what that costs once a flood ends: the
flood waits in the kernels' buffers, and the peer's honest votes wait behind it. With a flood in slots 0 and 1 and
another member killed from slot 4 (`scenarios/faults/flood-ends.yaml`), slots 4 and 5 were lost whole: 70 of 80 duties.
Now a link that stays over budget for one timeout is closed, and all 80 land.

Closing the link let the flood's 2 MiB frames through, which the backlog had hidden, and an honest operator grew from 28 to 50 MiB
(24 when calm). The engine now holds one early block from a peer, not 12 MiB of them: 30 to 33 MiB.
