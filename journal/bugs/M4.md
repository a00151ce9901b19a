# M4: A leader that dies after its go-ahead loses a block of over 272 KiB

**Status.** Fixed wherever a leader can copy its block to f members within its turn. The rest is open, and listed under the [known issues](../../docs/limits.md#known-issues).
Under Gloas, [no vote waits for a large envelope](../decisions/trailing-envelopes.md). So what is open is for blocks before Gloas, and for committees with too many members of earlier releases.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A leader that died after its go-ahead lost a block of over 272 KiB. Three blobs were enough, on any links. Any member could forge a go-ahead, and a lying leader could always give one.
The simulation's excuse for this was in no contract. Breaks P4, and P22 of [the promises](../evidence/promises.md).

**Cause.** A leader gave the go-ahead as soon as its copy would not be whole by 3/8 of the duty's time, and the members heeded anybody's, at any time.

**Fix.** One design with [M5](M5.md) and [M12](M12.md), in `engine/turns.go` and `model/turns.pml`. A member heeds only the present leader's go-ahead, and only from the *last call*.
The first f leaders' turns end before it. So if an honest leader's copies fit in a turn, no faulty member leads when a go-ahead counts.
The last call is at 3 s of 4 on near links, and comes as early as 2.5 s on far ones, or sooner by [M51](M51.md). No frame has changed. Members of earlier releases heed a go-ahead at once, so a committee has this fix only when under f + 1 of its members are old.

**A wrong guess.** We first put the last call at 3 s on all links. On `home.yaml` blocks then landed at about 3.4 s, and 5 of 62 were lost: one to a late round, and four while the machine was overloaded.
The next form lost 1 of 62, in a committee of 4 with a dead member. We think that one member had left the last round alone, while the two others waited for it: the logs do not show the rounds, but a test of that case lost its block too.
So a member now leaves a round once those that have left it and the dead are more than f.

**What is left.** Once the members have signed, no other block may be. So a block outlives a faulty leader only if f others hold it by then.

| | Ms, by calculation |
|---|---|
| one copy of 21 blobs and 200 KiB, at 20 Mbit/s | 1,190 |
| a build, as in `home.yaml` | 1,100 |
| proposal, votes and partials, with round trips of 200 ms | 500 |
| 4 members: a leader that stalls for as long as a copy takes, a round change, and then an honest leader | 1,100 + 1,190 + 100 + 1,190 + 500 = 4,080 |
| 7 members: the same, with two copies each | 6,460 |

Neither fits in 4 s, even if an uplink were at its full rate at once. So some leader must be trusted with the only copy, or every such block be lost.
Our rule trusts a leader in more cases than that arithmetic demands. A turn lasts (last call − build) / f, less a hop: after a build of 1.1 s, 1.3 to 1.85 s for 4 members and 0.6 to 0.9 s for 7.
And a cold link takes seven round trips for 1 MiB, however wide it is. So far members can miss their turns too, as can any after a build that ends near the last call.
A faulty member must then be the one that leads at the last call. One that crashes must do so within two round trips of the votes.

**Lead.** The members all send their bulks as soon as they are built, which [has since been done](../decisions/large-blocks.md) and lessens the cost below. Not tried: a holder passes pieces on.
By calculation the first would give the marked test's blocks two copies at 3,480 ms, which leaves one round on far links and no round change. It would take f + 1 uplinks' whole rate in every such proposal.
No design saves a block of which one copy does not fit: 4,000 − 1,100 − 500 leaves 2,400 ms, which for 21 blobs takes an uplink of 10 Mbit/s.

**Tried.** A member heeds no go-ahead if its copies will reach f others in time, and not only if they will reach 2f. The marked test still loses its block, and so do two tests of [M200](M200.md).
In 16 draws each of `BenchmarkLargeBlocks/home`, the losses stay at 1 for 4 members beside a liar, 5 for 7 beside liars and 2 for 7 beside crashes. The median for 4 members rises by 110 to 520 ms.
Passing pieces on was not built, but given a trial: at best it spares a leader of 7 the second copy, as an uplink of twice the rate would. The marked test loses its block at 40 Mbit/s too, and passes at 60.

**Cost.** A large block whose copies fit in no turn lands at about 3 s, where it landed before 2 s. A real chain may orphan such a block, and attesters that wait only 2 s do not see it: on `home.yaml` no vote names our own block any more.
One run each, with real processes and seed 7701, on a machine that was busy with other work. The runs after the fix have a dealer's keys, and `lossy.yaml` ran before the rule on members that have left.

| | Possible duties, before | after | Eligible proposals, before and after | Their p99 in ms, before | after |
|---|---|---|---|---|---|
| `home.yaml` | all 2,686 | all 2,686 | all 62 | 1,858 | 3,482 |
| `lossy.yaml` | 7,835 of 7,874 | 7,853 | all 63 | 1,180 | 1,273 |
| `far.yaml` | all 1,984 | all 1,984 | all 64 | 884 | 898 |

Twelve operators on those home links, of which three ran `c99aaf23` and three `f14934ad`, landed all 32 proposals and all 48 attestations. That too was before the rule on members that have left.

**Can a program cure it?** Not where one copy and one round do not fit between the build and the deadline: somebody must then be trusted with the only copy, and may die. Erasure codes could at best cut the f copies to 3f / (2f + 1), which is still one for four members, and 1.2 for seven.
The marked test lies inside that bound, so a program *could* land it, by such codes or with one round and no round change. That is a high cost, and no proof. It was left, since Gloas ends the bug on Ethereum on 26 January.

**Tests.** In `internal/core/engine`: `TestNoCrashOfTheLeaderLosesALargeBlock` and `...OnFarLinks`, `TestALyingLeaderCannotHaveABlockSignedThatNobodyElseHolds`, `TestOnlyTheLeadersGoAheadCounts`, and those of `turns_test.go`.
`TestTheBriefsShareOfDutiesLands/go-ahead` and `TestFoundScenariosPassTheAudit/leader-dies-after-go-ahead` (`internal/lab/virtual`). `TestALargeBlockOutlivesItsLeaderInTheSimulation` (`internal/lab/sim`), whose judge now excuses no large block.
Three tests expected the early go-ahead, and now hold the new rule. Marked as expected to fail: `TestOnThinUplinksTheLastLeadersCrashLosesNoBlock`.

**Attacked** with some 60 scenarios in virtual time. Sweeps of sizes, hops, uplinks and faulty leaders in the engine's test network were compared with the build before the fix. That found [M50](M50.md) and [M51](M51.md).
Committees of mixed releases were only read.

**How often.** Seven members on five continents, two of them liars, lost 4 of 168 such blocks, and 9 of 40 at 100 Mbit/s. With four members at 20 Mbit/s, 21 blobs land at about 3 s.
