# L26: a witness that caught up fetched no notices

**Status.** Fixed. A review had found it by reading.

**How it showed.** A witness came back with an empty disk. It was brought the entries and three answers, and had then caught up, without the new hot key, the takeover or the cancellation that those three held.
So it would have voted for a replaced hot key, or for a cancelled admission. With one more such witness and one that never had the notice, that decides the entry.

**Cause.** An answer had only a head and a lock. Notices came only from peers and from an honest command.

**Fix.** An answer also says, under its signature, what its maker's notices forbid (`poollog/heldnotices.go`). It counts only at a witness that forbids as much.
A witness that calls another fetches the entries and notices that the answer needs.

**Cost.** One optional field. The answer of a witness with a notice that the others refuse does not count until it has their later entries or notices. An answer names only the latest 256 cancelled mandates that wait.

**Tests.** `TestAnAnswerCountsOnlyWithItsMakersNotices`, `TestAWitnessThatCatchesUpFetchesEntriesAndNotices`, and a mutant for each.

**Attacked.** A liar can name a notice that nobody has. Its answer then counts for nothing, like a silent witness's, but `pool gone` refused its name: see [C25](C25.md). That was run.
