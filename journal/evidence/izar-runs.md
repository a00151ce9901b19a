# A pool's way to Izar, with real processes

## The long run

`make izar EIP=eip-8483.md` runs these two commands. We ran them on three cores of an AMD EPYC, at `ced5e258` with the lab's mend below. From the fork on, tests and a second devnet shared those cores.

    bin/devnet run scenarios/izar.yaml --out DIR
    cd contracts/twin && go run ./judge eip-8483.md DIR

Four operators made 2,048 validators by DKG. The pool's own commands then made 8 keys of 512 leaves by the ceremony, in about 70 s, and wrote 2,048 transactions. One member lied in duties throughout, but not in the ceremonies.
The others were killed five times: within the ceremonies, across the fork, twice with an old disk, and once with an empty one.

| | |
|---|---|
| at the fork | 8 validators crossed with 65,536 ETH, and 2,040 were exited with none |
| eligible duties | 26,962 of 26,962 |
| possible duties | 26,962 of 26,992 |
| under Izar: eligible attestations | 265 of 265; p50 83 ms, p99 415 ms |
| eligible proposals | 46 of 46 |
| possible proposals | 46 of 68. Beside a liar, one restart costs the blocks of the rest of a period |
| leaves | 1,280 partials at 444 leaves, and no second use |
| eligible preferences, and builder auths | 68 of 69 each |
| slashable validators | 0 |

The missed preferences were for slot 140, the first of that key's period after a restart. They are signed before their slot, when no leaf for them is born yet. The block landed. We did not trace the auth.

## The same run on v0.4.0

It failed twice, the second time on five cores of its own: the ceremonies took 180 s, so registration had closed, and Izar exited all 2,048 validators. The cause was [the ceremony's new pacer](../decisions/ceremony-speed.md#a-pacer-that-a-delay-could-stop).
With that mended, at `b6e7a24e`, it passed. All 65,536 ETH crossed, and all 26,962 eligible duties landed. Under Izar 46 of 68 possible blocks landed, as before: that is [M1160](../bugs/M1160.md).
The EIP's bytecode accepted 316 of 316 signatures, and took all 8 registrations and 2,040 consolidations.

## EIP-8483's bytecode

The judge takes the bytecode from the EIP's text (`ethereum/EIPs` at `052f084eb`), and runs it in geth's EVM.

| Run | Signatures accepted | Refused with a bit flipped | Registrations and consolidations taken |
|---|---|---|---|
| `izar.yaml` | 313 of 313 | 313 | all 8 and 2,040 |
| `izar-short.yaml` | 31 of 31 | 31 | all 4 and 20 |

With one bit of each transaction flipped, the contract refused 518 and 10, as the lab's twin of it did.

## Runs that failed

| Run | What happened | What we did |
|---|---|---|
| `izar.yaml`, twice | the ceremonies made 1, and then as few as 8, leaves a second, so we stopped the runs before the fork. The lab delayed a call as if its ends took turns | mended the lab: it delays each piece from its arrival. The scenario is unchanged |
| the first `all-duties-across-izar.yaml`, in virtual time | 126 of 216 eligible duties landed | kept it as the test of [M250](../bugs/M250.md), which is open. The scenario of that name now leaves half of the blocks to others |
