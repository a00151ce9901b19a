# C3407: an operator that had left a key's first pool could get no seat by a resharing in the next

**Status.** Fixed. Case: former-member-refuses-a-key-of-its-next-pool.

**Found by** an outside tester (a model).

**How it showed.** `pool replace --with` failed in each try: "we serve this key as another validator".

**Cause.** The leaver no longer served the first pool, and so never heard of the stop. That was forgiven only for a first import, since only that was held against the other pools' logs.

**Fix.** Any dealing of a key that we know from another pool is held against those logs. One who holds no share of it may then take it, as an operator could that never had it.

**Cost.** None.

**Test.** `TestALeaverGetsASeatByAResharingInTheNextPool`.
