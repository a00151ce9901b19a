# P1165: a lost leanXMSS key made every replacement of a member fail

**Status.** Fixed. Found by an outside tester. Case: lost-key-blocks-every-move.

**How it showed.** A key lost all its tables, and its validator needed only its BLS key. The members never handed it over. With two restored vaults they did, but `pool replace` failed each time.

**Cause.** The members and the command waited for the newcomer to have a part that nobody could send.

**Fix.** A member that lacks the table waits only for the newcomer's secrets. The command waits for no key that is lost: no member and no copy has its table, or two seats have no secrets.
A leaver that does not answer may still have its seat's secrets, so it never counts as one of those.

**Cost.** None.

**Test.** `TestALostIzarKeyHoldsUpNoMove`.
