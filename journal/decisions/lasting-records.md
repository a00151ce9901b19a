# Signed records that outlive their version

**2027-01-05 · commit 62ce9c3 · holds**

**Result:** A signed record keeps its own version inside any other, and a build that reads it in an earlier version keeps its bytes. A certificate that was signed at `cfc4093` verifies in a build that writes version 2 of the sharing and of the handover. No stored byte changed.

[docs/formats.md](../../docs/formats.md#lasting-records) has the rules. [formats](formats.md) tells how the codec came about.

## The problem

A signature was checked by encoding the Go struct again, under the version that this build writes. A struct inside another had no header, so nothing said which version had been signed.
We raised `sharing` to version 2 and changed nothing else. The stored certificate, pending reshare and cluster file all failed with `operator 2 did not sign this sharing`.
Nobody can sign a certificate again without a resharing, and a log whose entries hold each other's hashes can never be converted at all.

## The options

Only the choice was built. The others were set aside by argument.

| Option | Verdict |
|---|---|
| Keep the bytes of every record, and verify over those | Every certificate is in memory twice. Worse, code that changes a field would still verify the old bytes, and then act on the new field |
| Keep only the version, and tag each field with the versions that have it | No second copy. But removed fields stay in the struct for ever, and `Network` lies in two kinds, whose versions differ |
| Give every nested record a header | The plainest rule. But it changes each format that holds one, so it would have begun by breaking all stored certificates |
| **Chosen:** keep the bytes when the version is not this build's, and write a nested header from version 2 | See below |

**In this build's version, the fields are the bytes.** Each read already proves that the fields encode to the input again. So only a record of an earlier version carries a copy, in `Original`.

**The copy cannot disagree with the fields.** Before the codec writes or hashes the copy, it converts the copy again and compares. If a field has changed, the record is a new statement in the new version, and no old signature covers it.
That also holds for a field that the old version lacks, so a forger cannot add one under the old signatures.

**Signatures are zeroed by a tag.** `c.Signature = Signature{}` before hashing would count as such a change. So the tag `unsigned` marks those fields, and the codec zeroes them in the version that was signed.

## The test

A test with two made-up types would show only that the codec works. `TestCertificatesOfThisBuildVerifyInTheNextBuild` compiles a real next build: it lays edits over `certificate.go` that add a required field to the sharing and to the handover.
That build verifies every stored sample, passes each on in CBOR and as text with the same bytes, and puts an old and a new certificate in one cluster file. Five forgeries of the old certificate fail in it. The test takes about a second.

## What it costs

- The codec grew by one file of 150 lines, and by the nested header in its readers and writers. With [the bound on memory](dense-input.md), it went from 890 lines to 1,240.
- A reader of the text form must look ahead for a nested header, since the order of keys is free. A cluster file of 20,000 certificates (71 MiB) took 1.6 to 2.0 s of CPU to read at `cfc4093`, and 2.4 to 2.5 s at `9c92ac1`: three runs each, on a busy machine.
- A record of an earlier version is parsed again whenever it is hashed or saved. We have not measured that, since no real format has a second version yet.

## A wrong guess

We first listed only the kinds that had a format. A handover had none of its own: it was hashed inside a statement that is built afresh each time. Raising that statement would have broken every reshared certificate.
The handover is now a lasting record, `handover promise`, and the two statements that are built afresh can never rise.

## Numbers and fields that changed in silence

Duty kinds were `iota` numbers, which frames and signed names hold. Each now has its number written out, and a test holds every number from 0 to 255 to its name.
A second test refuses `iota` for any type that a record or a frame holds. It also found QBFT's message types, and the states of the doppelganger check in the vault.

The vault copied the fields of `sharedb.Contents` one by one, so a new field was never stored, and no test failed. The decoder now builds the struct with no field names, so a new field stops the build.
A test then insists that the sample sets the field, and that it comes back.
