# Formats that cannot change by accident

**2027-01-04 · commit 15f430b · holds, except that signatures did not outlive a version ([lasting-records](lasting-records.md)), and that the move lost the guard against dense input ([dense-input](dense-input.md))**
**Result:** All that was gob or signed JSON is canonical CBOR with numbered fields and a version of its own, and tests caught each of 28 planted changes to a safety field. A vault of 20,000 shares saves in 0.08 s where gob took 0.12 s, and opens in 0.6 s where gob took 0.14 s.

[docs/formats.md](../../docs/formats.md) has the rules and the schema.

## The problem

The vault was gob, so Go's field names were its format, and gob reads a missing field as zero. Zero meant "allowed".
After a trial rename of two fields, an old vault opened with no error. A share that had been handed over had lost its signing limit,
a key that had been seen live elsewhere was cleared to sign, and every test passed.

Signatures covered Go's JSON of Go structs, under one version for all statements. A new field in any struct would have broken its old signatures.

## The options

Only gob and the choice were built and measured. The others were set aside by argument.

| Option | Verdict |
|---|---|
| Keep gob and JSON, and add samples | A sample catches a rename. But a missing field still reads as zero, and an older release drops a field that it does not know |
| `fxamacker/cbor`'s own struct tags | They give numbers and a canonical order. They have no required fields, and drop unknown ones. Each struct would need two methods of its own |
| Keep the signed bytes beside the parsed fields | Signatures survive, but every certificate is in memory twice, and the two copies can disagree. The vault's unsigned structs still lose unknown fields |
| For people's files: JSON that carries the signed bytes | A reader must then check that the readable part says the same, and cannot check a key that it does not know |
| **Chosen:** one walk over tagged structs | The library parses all CBOR. Our code applies the schema, keeps unknown fields, and writes. The files for people are the same record as JSON, with nothing hidden |

The writer is our own, 129 lines. It must merge unknown fields into a map, and it appends to the caller's buffer, which the vault wipes.
Every sample is also encoded by the library alone, and must give the same bytes.

A field's number says whether it is required: under 100 it is. So a reader can tell, for a field that it has never heard of, whether it may go on.
That also covers a safety field that is dropped from the Go source: the vault then does not open.

## The numbers

`go test ./internal/ledger -run '^$' -bench LargeVault -benchmem -cpu 1 -count 3`: 20,000 shares in committees of four, with a light key derivation, on a machine that others were using.

| | gob | CBOR |
|---|---|---|
| file | 23.8 MB | 25.7 MB |
| save | 117 to 122 ms | 74 to 92 ms (135 ms in one earlier run, under a profiler and beside other tests) |
| allocated in a save | 109 MB | 39 MB, most of it the one buffer that is sealed in place |
| open | 132 to 140 ms | 576 to 632 ms |
| allocated in an open | 100 MB | 202 MB |

Opening was over four times slower, once at each start. The library parsed each struct into a map first, and each record is encoded again to prove that it is canonical.
Since `5d0e540` the codec steps through the fields itself, and the vault opens in 0.3 s.

A cluster file of 40,000 validators in committees of four, three times each. The pool's registry takes the same path.

| | signed JSON | text form of the record |
|---|---|---|
| file | 94 MB | 119 MB, since no zero field is left out |
| sign and save | 0.9 to 1.5 s | 1.1 to 1.5 s |
| load, and check the pool's signature | 1.8 to 2.3 s | 2.6 to 3.2 s |

## Changes planted in the Go source

Six fields were each changed in four ways: the vault's doppelganger check, signing limit and pending reshare, a certificate's low watermark, a handover's signing limit, and the registry's `found`.

| Change | What happened |
|---|---|
| another number (6) | a sample test and the document's test failed |
| made optional (6) | the same |
| another name in the tag (6) | the document's test failed, and a sample test where the field is in a text form |
| no tag (6) | the program panicked at its start |
| the doppelganger check or the signing limit no longer stored (2) | the sample tests failed |
| two states of the doppelganger check swapped; source and target swapped (2) | the sample tests failed |
| the Go fields of the doppelganger check and the signing limit renamed (2) | the sample tests and the document's test passed: the stored bytes are the same |

## What failed, and wrong guesses

The first four were found by reading the design again, and each now has a test.

- **Keeping unknown fields is not harmless.** A Byzantine member could pad its handover until the certificate fitted in no request. A struct now keeps 512 bytes of them at most.
- **An older release stores what it cannot check.** At first a malformed optional field was an error. A Byzantine signer could then have planted rubbish under a future number,
  and the vault would not have opened after the upgrade. Such a field now stays unknown.
- **A limit on a list's length belongs on the network only.** The first reader limited every list to 65,536 items. A Byzantine pool can lengthen a validator's list of former members,
  so the vault could have been saved and never opened again.
- **The secrecy test would have gone partly blind.** It searched the traffic for disclosed keys in hex and base64. It now also takes every CBOR string of 32 bytes.
- The text form first went to disk through `MarshalJSON`, which parses and indents it again. That took 2.2 to 2.5 s for the large cluster file.

## Left open

- The value of an unknown field is checked to be well formed, but not to be canonical. A signature covers its exact bytes.
- In the text form an optional field is hex under its number. A field that people must read needs a new version.
