# W623: with an unread log, a folder denied that it had its new hot key

**Status.** Fixed.

Case: new-hot-key-is-called-missing

**Found by.** An outside tester.

**How it showed.** The node failed before the new key was final. `pool exit` then refused, and advised overwriting the only copy of that key.

**Cause.** The folder follows the head, and the store has only final records. The two were compared. A stuck node even made the folder go back to the old key.

**Fix.** While the log is behind, the folder keeps its key, calls the members with it, and names it in an exit's mandate. The members judge by their own logs.

**Cost.** None.

**Test.** `TestANewHotKeySignsExitsThoughTheLogIsUnread`, in `poolcli`.
