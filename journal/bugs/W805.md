# W805: a leaver that kept its leanXMSS part counted as erased

**Status.** Fixed. Found by an outside tester. Case: status-says-erased-while-leaver-holds-its-part.

**How it showed.** The status said that all old shares were erased, while the leaver rightly kept its part for a newcomer with no table.

**Cause.** An erasure covered only BLS shares.

**Fix.** A leaver confirms an erasure only once it shows no leanXMSS key either.

**Cost.** One more question to each leaver of such a key.

**Test.** `TestALeaverThatKeepsItsIzarKeyIsNotCalledErased`.
