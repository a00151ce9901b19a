# A TPM that fails under a running operator stops its blocks and adopted plans too, and the misses are blamed on the disk
Kind: missed duties, and a wrong answer
Takes: one ordinary fault: the TPM stops answering. To lose duties, one more member is down
Breaks: Q2, and the status's own words: "it writes no plan, and attests only under plans that 2f+1 others confirm" (`tpm_unreachable`, docs/reference/concerns.md). One row of docs/troubleshooting.md admits the stop, and the lists of known bugs do not have it
Seen: 2 of 2 runs; control 0 of 2. A hung TPM gave the same concerns (1 of 1)

From the next epoch on she signs nothing, until the TPM answers or a person restarts her. Beside a dead member 0 of 12 blocks land. With the same dead TPM and a restart, 12 of 12 do.
Her status adds `store_failing`, and each miss says `disk_failed`: "Free space or repair the disk. Signing resumes by itself." The disk is healthy.

Cause (read): the TPM is first asked after the epoch's plans are staged, so `MayPlan` never gets its turn. The staged plans keep `stamping.digest` apart from `stamped`, so every later `Commit` fails in `stampAndWrite` (slashing/stamp.go), whatever it would write.

Fix to try: after a failed `Stamp`, take back the plans that were never stamped, none of which has left, and give the keeper the old digest again. Or restart the worker, as for `Overtaken`.

The TPM is swtpm. The product refuses a virtual machine, so the script gives the operator a mock of a real one, in a mount namespace of its own.
