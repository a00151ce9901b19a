# A stuck fallback decides the vote if the first node has no event stream

**Trigger.** The first beacon node is in sync and answers at once, but its proxy answers 404 to `/eth/v1/events`. The fallback says `el_offline`, and has an old head. Another member is dead.

**What happens.** 48 of 48 attestations are missed, twice. With no fallback or a sound one, none is. A stream that is cut once a slot costs none either.

**Promise.** P40, and docs/operator.md: a node with an old head or no execution client answers in a healthy one's place only if that one fails.

**Cause, by reading.** `follower.stream` calls `distrust` for each refused stream. `ranked` then puts that node under the stuck one, which is asked first and answers at once. `trails` needs `problem == nil`, and looks only at nodes of an earlier rank.

**a00422f1 leaves it.** That fix changed which answer is awaited, and not the ranking. The script was not run on a build from before it.

**To try.** Rank a node with a recent head over a stuck one, if only its stream has failed.
