# L182: the migration passes over a half-decided new key

**Status.** Fixed.

**How it showed.** A witness was locked on a new key's first sharing, and `pool migrate` raised no doubt. By reading, a paused command of the earlier release could then deliver that entry, and get a deposit for a key that the lane lacks.

**Fix.** That is a doubt, which names the key. The guardian accepts it, and sends no deposit for it. Nothing can stop the earlier programs from signing one.

**Test.** `TestALockOnANewKeysFirstSharingRaisesADoubt`. It ends at the doubt.
