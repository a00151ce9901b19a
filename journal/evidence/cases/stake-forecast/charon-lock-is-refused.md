# Regression: --outside refuses Charon's cluster-lock.json

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** A lock with `node_signatures` (Charon's v1.7 and later) gives "it has a public key in a field that we do not know". v0.4.0 reads it, and docs/integrations.md promises that. The test's file is made by the script, in Charon's layout.

**Cause.** `holdsKey` (pool/input/table.go) takes the 130 hex digits of a 65-byte signature for a key; `addDocument` applies it to each unknown top-level field.
