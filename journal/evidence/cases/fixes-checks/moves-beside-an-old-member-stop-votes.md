# Beside one healthy member on v0.3.0, a moved operator signs no vote for 90 seconds

**Harm:** missed duties, for at most 90 seconds. Found by an outside tester, at 56a7a0c8.

Dave runs v0.3.0, and the other three this release. Alice stops, renames her folder, and starts. Three epochs later Bob does the same. All four then run, but no validator attests until Alice's 90 seconds are over. Her status has `peers_unheard`, and says "Mend its links to the other members". It counts the validators as "one failure from stopping", although they have stopped.

Bob's `status --can-stop` does say to wait for Alice, and the script ignores that. Only read: a container that is made anew gets another host name, and so counts as moved.

With `--control` Dave is upgraded too, and all keys attest.

**Promises:** docs/safety.md gives this cost only for "a move to another machine or folder, beside a faulty member". No member is faulty here.

**Cause (read):** `Stamps.MayVoteWith` wants the answers of 2f + 1 other members, which in a committee of four is all of them. v0.3.0 drops tokens, and never answers. The wait may be needed for safety, since such a peer remembers no copy.

**Repeats:** in 2 of 2 runs, none of 4 keys attested in five epochs. The control ran once, and passed. v0.3.0 has no such wait.

**A fix to try:** name members on v0.3.0 in that row, in the steps of the upgrade, and in the advice of `peers_unheard`.
