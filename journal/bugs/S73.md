# S73: the pool's note of an import did not keep a second committee out, if the mandate was older or the key had moved

**Status.** Fixed. It was two gaps in the second fix of [S28](S28.md), and no release had that.

**How it showed.** Three witnesses and the store went back to before an import, and the pool had its note.

- The backups had the open mandate of an earlier try, to other members. `pool import` dealt the key to those.
- Or the first members were those three witnesses and one more, and the key had moved on since. The three answered, and `pool import` went through.

**Cause.** The note was read only before a draft, and an open move needs none. And it named only the first members.

**Fix.** The note is read again before an import is dealt. Each later list of members of an imported key is noted too, and each list must answer.

**Cost.** An import that took `--risk-slashing` for its draft takes it again for its dealing. A batch that gives imported keys other members writes the notes whole.
If it cannot, the move goes on with no note, since a rescue must not wait for one. A move by another folder is noted only there, and beside the guardian's keys that it had.

**Tests.** `TestANoteKeepsOutAnImportThatIsOrderedAlready` and `TestANoteKeepsASecondCommitteeOutAfterTheKeyHasMoved`. Both failed first. They run no chain.

**Attacked**, by reading only. It only refuses more, and `--risk-slashing` still ends a refusal. A note that cannot be written holds up no resharing, and that list is then not noted.
A second reader found nothing in the notes, but an import that is logged already asks none of them ([S100](S100.md)). That was run.
