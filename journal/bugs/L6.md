# L6: a second `pool hot-key` deleted the key of the first draft

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The second run failed, and said to go on with the first file. The operators then obeyed a key that existed nowhere.

**Cause.** `ReplaceHotKey` removed `pool.next.vault`, although a draft that names it can be signed at any time. That held for a takeover's draft too.

**Fix.** The key is set aside under a name of its own, and is promoted if the guardian names it. Each run still makes a new key, since a thief of the folder has the earlier ones.
In a folder with no key, `hot-key` and `takeover` now treat the password as a new one: it must be long enough, and is typed twice.

**Cost.** Each unused draft leaves a small file in the folder.

**Tests.** `TestScriptASecondDraftOfAHotKeyKeepsTheFirstKey`, `TestTheHotKeyOfAnEarlierDraftIsNotLost`, `TestAFirstHotKeyInAFolderTakesNoShortPassword`.

**Attacked.** By reading, and nothing was found. Tried: the drafts signed in either order, a takeover that waits beside them, and a planted key file, which fails for lack of the password.
