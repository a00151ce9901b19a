# M421: one lying member can have its keys halted at a migration

**Status.** Open.

**How it shows.** A member shows a handover that the old log lacks. The guardian can migrate only by accepting the key, which is then halted and must exit. No stake is lost, but it earns nothing until it is deposited again.

**Why it stays.** If over f witnesses and a threshold of members are back from old disks, one honest member's word is all that is left of a real move. The pool sees the same in both cases, and to ignore that word could slash ([S181](S181.md)).

**Test.** `TestOneLiarCannotHaveAKeyHaltedAtTheMigration`.
