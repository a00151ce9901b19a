# Two members on v0.3.0 overrule upgraded members that have seen an imported key's old client

**Harm:** slashing. Found by an outside tester, at 56a7a0c8.

Alice and Bob run this release, and Carol and Dave v0.3.0. A key is imported while its old client still runs. Just after the switch's block, the chain loses finality for six epochs. It recovers, and includes two of that client's votes. The client is then away for about four epochs.

Alice and Bob log "DOPPELGANGER DETECTED: an imported key is signing elsewhere, so we will not sign with it". The pool still votes four epochs after the client's last vote, which takes a share of theirs. The client returns, and the chain records a double vote. No member restarts, lies or is restored, and there is no second import.

With `--control` all four run this release. All refuse the key, and the pool signs nothing.

**Promises:** that log line, and docs/pool.md: the operators run a check so that a key which is live elsewhere does not sign. The known S961 says "Each member that saw it in between is restored to before that, or runs v0.3.0". Here two members saw it, run this release, and keep their disks.

**Cause (read):** v0.3.0 forgives the votes, and passes the key after two quiet epochs. The stall has put the sighting at or after `OwnFrom`, so `DoppelgangerCheck.SawAnother` is false. `Verdicts.Save` then lets any f + 1 verdicts replace the refusal, also those of a release that lacks the check's newer rules. One member on v0.3.0 and one liar should do the same; that was not run.

**Repeats:** 2 of 2 runs, one of them as `stalled-import-drive.py --mixed`. The control ran once, and passed.

**v0.3.0:** it has the slashing too. With all four on v0.3.0, nobody refused the key, and it was slashed, in one run.

**A fix to try:** against a sighting of our own, count only the verdicts of peers on this release. Otherwise widen S961, and have `pool import` warn of a committee with more than f members on v0.3.0.
