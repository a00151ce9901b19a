# S19: the guardian's word that a witness is gone was good for ever

**Status.** Fixed. It came with the fix of [S7](S7.md), and was in no release.

**How it showed.** The guardian once called witness 1 gone, and it came back. An hour later it decided an entry with witnesses 2 and 3, which then lost their disks.
Shown the old word, they decided another entry in that place. One lost disk and a liar would do, and every witness that waits gets to see the word.

**Cause.** The word counted until the log's next mandate, and a witness judged that by its own log. That is the very log that may be old.

**Fix.** The word names the moment of its draft, and counts for no start after that (`poollog/gone.go`). It can no longer pass for a retirement, nor a retirement for it. `pool sign` says what it is, and shows the moment.

**Cost.** A witness that restarts between an offline draft and its `pool apply` needs a new word. So does one whose clock is over a second ahead, if the word follows its start at once.
A draft with a moment in the future lasts until then, and only the guardian's eye checks that.

**Tests.** `TestTheGuardiansWordCountsForNoLaterStart`, and mutant `witness-takes-an-old-word`.

**Attacked.** [A second reader](../evidence/key-life-second-review.md) tried, on paper, to pass the word off as another mandate and another as the word, and to keep it over a start. Nothing was found.
