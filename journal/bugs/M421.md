# M421: one lying member can have its keys halted at a migration

**Status.** Open.

**How it shows.** A member shows a handover that the old log lacks. The guardian can migrate only by accepting the key, which is then halted and must exit. No stake is lost, but it earns nothing until it is deposited again.

**Why it stays.** If over f witnesses and a threshold of members are back from old disks, one honest member's word is all that is left of a real move. The pool sees the same in both cases, and to ignore that word could slash ([S181](S181.md)).

[A model](../../model/chainlog/lookalikes.go) finds both histories, with no takeover in either, and with the chain's votes in view: the key's new holder need not be running yet. So a rule that asks for f + 1 handovers is safe only if at most f witnesses lose an entry, and [S530](S530.md) and [S503](S503.md) are cases in which more did.

**An attempt that failed.** We passed over f claims if 2f + 1 other members have no limit and await nothing, since the start check now holds restored members back. But a false vouch or a [young image](S515.md) gets them past that, and the halt is then all that stops them.
`TestAnAcceptedKeysFormerMembersSignNothingAfterTheirHandover` failed: a true handover raised no doubt. The marked test still failed too, since its folders have lain idle. So we took that out.

**Test.** Marked as expected to fail: `TestOneLiarCannotHaveAKeyHaltedAtTheMigration`. `TestWhatNoRuleOfTheMigrationCanTellApart` has the proof.

**Second reading,** by a model that wrote none of the above. It holds, as long as restored witnesses must not lead to a slashing. The model was not run again. Only a pool of v0.2.0 can show it.
