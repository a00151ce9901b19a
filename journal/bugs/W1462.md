# W1462: the lost leanXMSS key of a source raised alarms until the fork

**Status.** Fixed. An outside tester's lead.

**How it showed.** A target's key was lost. `pool status` said that its sources' registrations "cannot be checked", and advised another beacon node. Once the plan had made that validator a source, the status stayed critical, and `--can-stop` said no to all its members' peers in the last 8 epochs before Izar.

**Cause.** Neither the pool nor the members asked whether the key was still to sign.

**Fix.** A source takes its target's finding, and has none for a key of its own. A member that lacks a key reads the registrations once as the fork nears, and leaves the sources out. Until then its own status still names the key.

**Cost.** That member's node encodes its state once more.

**Test.** `TestTheLostIzarKeyOfASourceTroublesNobodyAsTheForkNears`.
