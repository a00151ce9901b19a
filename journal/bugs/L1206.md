# L1206: a folder without the certificates fed a spent key

**Status.** Fixed. Found by a tester. Case: folder-without-certificate-feeds-a-spent-key.

**How it showed.** Under Izar, a copy of the folder from before the ceremonies said that a spent key could sign, and wrote a consolidation into it.

**Cause.** What a command knew of a leanXMSS key came only from the folder's certificate. With none, nothing spoke against the key.

**Fix.** The certificate that two members show counts too. Under Izar, a target with no certificate anywhere is refused.

**Cost.** Under Izar, the status asks the members about every validator's key.

**Test.** `TestAFolderWithNoCertificateKnowsWhenAnIzarKeyEnds`.
