# With one member down, `pool top-up` signs for a target whose leanXMSS key is lost
Kind: stake under a key that cannot sign; a gap in the fix L1461
Takes: two members restored from backups older than the key, and one of those two down during the command
Breaks: CHANGELOG.md ("Consolidations, top-ups and Izar's plan refuse a key that cannot sign")
Seen: 2 of 2 runs, at 7dd788ec and cb1d9c49; control 0 of 1. v0.3.0 was not run: by reading, it has no such check

`pool izar check` calls the key lost. Once a restored member is down, it says "a key that may be lost", and still fails. `pool top-up --amount 100` then exits 0, with no word about the key. After the fork, with all four members running, 132 ETH lie under a key that does not attest. The withdrawal address should still be able to exit it; that was not run.

Cause: `checkSignUnderIzar` (internal/pool/coordinator/stake.go) refuses only a standing that `IsBarred`. `addIzarKey` counts a key as lost only if two members answer without it, so here it is `Unseen`. By reading, a consolidation into that validator is refused: `checkKeepsSigning` (internal/pool/requests/today.go) bars `KeyUnseen`. It also bars `WrongKey`, `UnknownKey` and `GivenAway`, none of which the top-up looks at.

Control: all four members run, and the top-up is refused.

Fix to try: judge a top-up by the same fates as a consolidation's target.
