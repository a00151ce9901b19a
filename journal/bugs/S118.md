# S118: members that are restored after an import has come back end their check beside an unseen history

**Status.** Fixed. It was a way round the fix of [S112](S112.md).

**Found by** a tester of that fix, with real processes.

**How it shows.** As in S112, an import that fails leaves a history to witnesses that die, a takeover drops every import, and the earlier ones come back. The members are then restored from backups of their vaults.
They end their check, and wait only behind the fence. After `pool refresh --risk-slashing`, whose condition was true, they voted in epoch 1021, under a history up to 1067. Without that flag they signed nothing.

**Cause.** Only a member's own dropped entries told it that its import had come back, and no backup has those.

**The first fix** had the log mark a sharing that comes back by a mandate that says so, and held that sharing's first watermark. That left three ways, and in each the committee voted in epoch 1007, under the history:

- The members hold a later watermark. That comes back with no mandate, so the log cannot tell it from a new import.
- The same, if the takeover has kept the sharing, and dropped only its later watermarks.
- The dropped sharing closes an ordinary move, whose mandate does not name it.

**Fix.** A member ends its check by itself only if its share was dealt since the last takeover. The share itself says so, in the vault and in each backup, so the rule needs neither the log's mark nor the dropped entries.
`waiting.pml` now has sharings, and holds with `LOSES_DROPPED`.

No later watermark can start such a sharing. So wherever `pool import` would have given it one, it deals a new sharing to the same members. It knows such a sharing by the log, by the dropped entries, or by the word of f + 1 members.
It still refuses a later start to a committee that may sign, and still says so if a history came too late. If a takeover overtakes the command, it gives the members the history, and fails.

**Cost.** An import after a takeover that has interrupted its check now takes a mandate, and so the guardian. A member that is left out with `--without` gets no new share, and needs a refresh.
While the former witnesses are unheard, the key must also be named in `--risk-slashing` ([S131](S131.md)).
A command of an earlier build says "Imported", and the members go on waiting. Three optional fields are new: `imported_under_takeover` in the vault, and `old_imports` and `cleared_other_watermark` in the members' answers.

**Tests.** In `internal/lab/virtual/returnedrestored_test.go`, the last three fail without this fix, one for each way. One of them goes on until the key signs. `coordinator/oldimports_test.go` has the command's side.
The tester's case was run with real processes after each fix (the second time at `b8a6a01c`): the members refused the risked refresh, and signed nothing.

**Attacked** afterwards, with real processes. After a takeover in the check the key stayed silent, and `pool import` brought it back: with an offline guardian, after a refused refresh, and with a dead member and `--without`. `pool stop` worked too. Six minutes of drawn imports, restores and takeovers (16 keys, 450 votes) gave no vote under a history; one key had not voted by the end, since its last import came too close to that.
