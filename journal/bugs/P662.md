# P662: one signature by a wrong key spoiled a signed notice

**Status.** Fixed.

Case: wrong-signer-spoils-a-notice

**Found by.** An outside tester.

**How it showed.** A new hot key had its quorum, and one more signature by a key that was not the guardian's. Each `pool apply` paid for a void record.

**Cause.** `pool sign` kept only the last signer's seal, and nothing checked the seal before sending.

**Fix.** The file keeps each signer's seal, and `pool apply` takes the latest by a present guardian key. With none it sends nothing, and says to sign again.

**Cost.** The file grows by one record for each signer. Its format stays.

**Test.** `TestAWrongSignerSpoilsNoNotice`.
