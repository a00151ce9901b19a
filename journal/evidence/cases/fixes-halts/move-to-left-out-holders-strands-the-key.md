# Repeating a move that the migration left out strands the key

**Kind:** a move that no command finishes or undoes. The validators stop at the next reboot of two members, and can still exit.

**Promise:** B15, P27. C541 and M185 have this effect only for dead newcomers: here all eight operators are healthy.

**Trigger:** Restored witnesses migrate without a move of v0.2.0. The pool admits its holders and repeats the move. The switch becomes final, and the handover never comes: "only 0 of its 4 new members have proved their shares". Repeats, vouches, `pool discard` and a move back do not help. `pool status` exits 0 with "All is well" and a note. After two former members stop and start, no vote follows in 6 epochs.

**Cause (read only):** internal/node/handover/answer.go:25 answers with a certificate, and no proof, once `held.Newest().Generation >= q.Generation`. That holds for the ended share of the left-out move, which has the same number. `Contents.CheckFits` has let the deal through.

**A fix to try:** count only a generation that the log has, or refuse the deal before the switch.
