# S3106: our own arithmetic checked pools' logs, against SECURITY.md

**Status.** Fixed.

**Found by** a reading of the code (by a model).

**How it showed.** It never did. An error in the lanes would have given readers with and without AVX-512 IFMA different logs.

**Cause.** A speed-up of a newcomer's start moved the keys, the hashes and the Miller loops of `VerifyAggregate` into the lanes.

**Fix.** That code is gone: 271d28d6 has it, in `tbls/bulk.go` and four files of `ifma`. To check only a refusal again with blst was no option, since a wrong yes splits the readers too.

**Cost.** `BenchmarkVerifyAggregate`, ten records of 256 keys with their set-up, took 0.67, 0.66 and 0.61 s of CPU, and now takes 1.53, 1.69 and 1.78. Those ran in turns, on a busy machine with IFMA. Proofs were about half of a first reading, so that takes about twice the CPU. It was not timed whole. Without IFMA nothing changes.

**Test.** `TestNoCheckOfALogOrACertificateReachesTheLanes`.
