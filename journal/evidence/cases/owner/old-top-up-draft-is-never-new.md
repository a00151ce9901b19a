# A top-up that v0.3.0 has drafted is never called new

Kind: wrong answer, on the cautious side
Takes: a draft of `pool top-up` from before the upgrade
Breaks: P68 and P151; in docs/automation.md, `"new": false` marks a repeat
Seen: 2 of 2 runs, by an outside tester. Control 0 of 1

`pool apply` writes no file, and asks for `pool top-up`. That writes the file for the first time, with `"new": false` and a warning that it may have been sent. A script that sends only new files never sends it. This is what the fix of `offline-top-up-is-called-a-repeat` has left. The changelog mentions the second command, and not its answer.

Cause (read): the draft lacks `WholeTopUp`, so `ApplyTopUps` writes nothing, and `WereOrdered` then finds the mandate in the log.

Fix to try: have `pool apply` note in the folder that it has sent the mandate and written no file. Or say in the changelog to draft such top-ups again.
