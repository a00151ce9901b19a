# `status --can-stop` says yes although a restored member has no share of some validators, which then stop
Kind: wrong answer
Takes: one member restored from a backup that lacks some shares, and that does not know it: the backup is older than a second pool, or its execution node is not up yet
Breaks: P140
Seen: 3 of 3 runs with two pools, and 1 of 1 with `--one-pool`; control 0 of 1

Bob is told "Yes: the operator can be away", and his status has no `brink`. He stops, and 0 of 8 attestations of the later validators land. All three other members got that answer, again and again for eleven epochs.

Cause: validators with the same members share an instance, and Alice votes in it for her older validators. `tracker.entry.conduct` calls a member `Present` once it is heard, unless we were collecting partials. So `sight` notes her as present for a validator of which she has no share, whenever one of hers attests in the same slot. The only other guard is her own word, `Fitness.Sound`, which is true while she has not read the log. Read.

Fix to try: count a member for a validator only after seeing its partial, or a vote that names that validator. Do not let a member call itself sound while a pool's log is unread.
