# W4: An honest member is "caught lying", and the standing rule takes its seats

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A member's node was upgraded three slots after a fork. Its partials failed their checks, and the standing rule replaced it as a cheat. Outdated shares did the same. Breaks P49 and P56 of [the promises](../evidence/promises.md).

**Cause.** `wire.Partials` named neither the fork version nor the sharing, so a failed pairing could not tell a lie from a difference.

**Fix.** Each partial names its basis: a hash of the signing root and of the public share, as the signer used them. A collector takes one with another basis for absent.
It calls a member a liar only if the basis is its own and the check fails.

A member was once caught after its disk had been full for 2 s. That case has no repro, and was not traced.

**Cost.** Version 10 of the links, with a new tag and 8 more bytes for each partial. A peer of version 9 gets the old frame. Its own bad partials are left out, and never count as lies, and it may still accuse as before.
A liar can pass for absent by naming another basis, as it could by silence. One that poses as version 9 costs its collectors pairings, and counts as late.

**Tests.** `TestAMemberWhoseNodeIsUpgradedLateIsNoCheat` (`internal/lab/virtual`), `TestABadPartialIsALieOnlyOnOurOwnBasis` (`internal/core/engine`) and `TestPartialsOfVersion9AreReadAndWritten` (`internal/core/wire`).

**Attacked.** Two holes, both fixed. A collector that heard of a fork between two partials checked the first against the new root, and called its sender a liar (`TestAForkThatIsLearntBetweenTwoPartialsMakesNoLiar`).
A liar that named no basis was neither lying nor late, so nothing counted against it (`TestBadPartialsWithNoBasisCountAsNone`). By reading: a partial for a validator that has no duty still shows its sender present, as at `c99aaf23`.
`scenarios/rolling-upgrade.yaml` was run twice with real processes, from the programs of `c99aaf23` to those of `a564c458`: with a dealer's keys, and with a DKG's. With one member dead, old and new members had to sign together. All 1,066 eligible duties landed in each run.

**Attacked again.** By reading only, and nothing found in those two fixes. `goBy` only takes senders out of those that can be called liars, and a suspect's good partial is still combined.
