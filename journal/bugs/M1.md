# M1: If a command dies or its store fails after the handovers, the whole batch stops until a person acts

**Status.** Fixed for a store that fails, and open for a command that dies. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** If a command dies or its store fails after the handovers, the whole batch stops until a person acts. With a failed store it prints "Reshared". Breaks P4, and P50 of [the promises](../evidence/promises.md).
The same follows if the command ends while some members have handed over and over f have not, although those are sound again a moment later. One liar beside a dead leaver [can bring that about](../evidence/mending-review.md#the-six-missed-duties).

**Cause.** Only the pool builds the certificate, and `attempt.run` returns when `keepNewCertificates` fails.

**Lead.** Rule 6 of [the model of clearing](../../model/clearing/README.md). A member that signs the watermark late can slash, so keep to that rule's margin.

**Fixed so far.** A command whose store fails still commits its resharings, and then fails. It counts no new key or import as done.

**Tried.** Rule 6 was built in the key manager, with a tick of 1/32 of an epoch, and the first marked test passed with it. The second came later. It is held back for what it did with real processes, on four cores of a busy machine and in epochs of 4 s.
`TestTwoCopiesOfAPoolReplaceAtOnce` and `TestReplacingRescuesACommitteeWithAByzantineAndADeadMember` missed over 1% of their duties in both runs that they had alone, and passed in one such run of the code before. With the other fixes and no rule 6, the first passed and the second failed once. So the machine may be to blame, but that was not shown. The members' own certificates may slow a commit that is under way.
It also showed that the pool must ask for the members' certificate before and after it tries a later watermark. Otherwise it publishes a later epoch than they sign from.
The code and its tests are in 66fa3ea8, which the next commit reverts. It lacks its lines in docs/, such as those of field 100 of the key manager's message.

**Tests.** Marked as expected to fail: `TestDutiesGoOnIfThePoolDiesAfterTheHandovers` and `TestDutiesGoOnIfTooFewMembersHandOver` (`internal/lab/virtual`). For the store: the script `store-fails-after-handovers.sh`, unchanged, and those of `pooldeath_test.go` in the coordinator.
