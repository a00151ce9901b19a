# Upgrades with no agreed moment

**2027-01-05 · commit 266a2a5 · holds**

**Result:** Two builds link if their versions differ by one at most, and the later build adapts. With one member of four dead, the other three moved one by one to a release with another frame and another store. No eligible duty was missed.

[CONTRIBUTING.md](../../CONTRIBUTING.md#change-a-frame-or-a-step) has the rules for whoever changes a format.

## The problem

A link needed the same version on both sides. The runbook said "agree on a time". With 600 independent operators in overlapping committees, there is no such time.
A committee of four with one member dead would sign nothing from its first member's upgrade until its last member's.

## The options

Only the choice was built. The others were set aside by argument.

| Option | Verdict |
|---|---|
| Two releases for each change: the first reads both layouts, and the second writes the new one | It needs no versions on a link. But nothing tells the second release that every peer has the first, and every change takes twice as long |
| Each link agrees on one version, and converts all that passes | Frames wait in queues, and move from a dead link to its successor. Each such move would need a conversion, at the moment when the peer has just restarted as another build |
| The hello names a range of versions | More general than the promise. A range that is wider than one release would be tested by nobody |
| **Chosen:** a changed frame takes a new tag, and the sender picks the layout by the peer's version | The reader needs no state. Where the peer's version is not known, the sender takes the old layout, which both builds read |

The version is in the hello, which each side signs and then repeats inside TLS. So nobody on the way can lower it.

A pool's steps follow the same rule. The answer to the greeting tells the pool an operator's version and release.

## The test

This is the first release, so it has no earlier one to speak to. What it must get right is to be a good *earlier* release, and only a real next release can show that.
`e2e/upgrade_test.go` compiles one: version 10 of the links, with another frame of partial signatures, and version 4 of the slashing store.
It puts that build in the programs' place, as a package manager would. Each member then comes back from a stop, a kill or a power cut as the next release.

| Next release | Eligible attestations and proposals | Sync messages | Aggregates | Contributions |
|---|---|---|---|---|
| converts for version 9 | 1,066 of 1,066 | 390 of 390 | 503 of 503 | 51 of 51 |
| the control, which sends only its own layout | 850 of 1,066 | | | |

## What peers see

Each operator sends a *profile* over each new link, and again after a reload: its release, its timing settings and its count of beacon nodes.
A profile is only its sender's word, so it feeds the status and nothing else. A liar can raise the warning `timing_differs`, which names the liar.

## What is left

- Going back to the earlier release means restoring a backup, if a file was converted. Converting only once every peer has upgraded would avoid that, but would tie an operator's disk to its peers.
- The test changes a frame's layout, and not the rules of the rounds. A change of rules needs its own model of a mixed committee.
