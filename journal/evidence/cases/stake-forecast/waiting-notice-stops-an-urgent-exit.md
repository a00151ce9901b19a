# Regression: a waiting notice stops an urgent exit

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** While an interrupted `pool hot-key` gets no block, `pool request exit --regardless` waits 15 epochs and writes nothing. v0.4.0 writes the file at once (and then exits 1, over the transaction that it cannot cancel).

**Cause.** `readStakes` (poolcli/izar.go) calls `ReadLog`, which lands notices first, although the command sends nothing.
