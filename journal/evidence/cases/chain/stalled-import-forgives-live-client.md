# After lost finality, all members see an imported key's old client vote, and still pass the key

**Harm:** slashing. Found by an outside tester, at c2a88c39.

A key is imported for the first time, while its old client still runs. Just after the switch's block, the chain loses finality for six epochs. The client votes in each, but is among those whose votes no block includes. The chain recovers, and includes its votes of two epochs in a row. The client is then away for three or four epochs.

No member refuses the key. The pool signs, the client returns, and the chain records a double vote. No member restarts, lies or is restored.

With `--old-source` the client never returns. The members' nodes name a source one epoch under that of its last vote, as after a reorg of the justified checkpoint. The pool's first vote surrounds that last one.

With `--control` the chain keeps finalising, and the client runs and pauses as before. All four members refuse the key.

**Promises:** docs/safety.md: "Any later epoch that it missed must be quiet too, unless every other member says that it has seen no vote." Each member's node reports the key as live in the first epoch that the member watches, and each still says that it has seen none. Also "Safety needs only a beacon node's clock". The owner has made the mistake that the check exists for. The known S961 needs every witness to be restored, or to run v0.3.0.

**Cause (read):** the check begins only once the switch is final, but `sharedb.checkOf` fixes its opening and `OwnFrom` by the switch's block. After the stall, both lie in the past.

- The opening is read from the rewards, which show no vote that was not included.
- The first included vote only sets `votedLater`.
- The second is in the first watched epoch, so `observation.mayBeOurOwn` takes it for the committee's own. Yet the switch has only just become final, and no member can have signed.
- Neither becomes a sighting. So every member denies one, and `checkLater` passes on those denials.
- `LeastSource` goes by `OwnFrom`, and so lies under the forgiven votes.

`late-second-import-forgives-a-vote` has the same root.

**Repeats:** the double vote in 2 of 2 runs, and the surround vote in 2 of 2. Each control ran once, and passed.

**A fix to try:** a vote can be the committee's own only if some member has passed the check, or has lost that pass. So forgive none in a process that has run since it stored its share. Raise `LeastSource` over every vote that is forgiven.
