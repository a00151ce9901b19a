# `pool apply` of a top-up writes deposits for only some of the named validators, and the whole top-up is then refused
Kind: wrong answer
Takes: plain use: an offline guardian, and a top-up by an amount that some of its validators have had before, such as a monthly one in a growing pool
Breaks: P68: a repeat writes or names the same file; P81; CHANGELOG.md: "`pool apply` writes a top-up's deposits itself"
Seen: 3 of 3 runs; control 0 of 1. v0.3.0 does not have it: the fix of W686 brought it

A got 8 ETH, and that file was sent and moved out of `top-ups/`, as the command advises. `pool top-up A B --amount 8 --draft` is signed and applied. `pool apply` exits 0 with a file for B alone, and no word of A. `pool top-up A B --amount 8` then fails, since that file has B. Its advice, to move the sent file away and run it again, would write B's deposit a second time. With the guardian at hand, and on v0.3.0, one file has both.

Cause: the draft has only the top-ups that the log does not allow yet (`lacking`, in `topUp`). `ApplyTopUps` takes the mandate's keys for the command's. Read.

Fix to try: keep the command's keys in the draft, as `ExitUse` keeps an exit's flags. For a draft without them, write nothing and ask for `pool top-up`.
