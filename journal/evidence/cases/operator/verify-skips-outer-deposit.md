# `verify --deposits` passes a file with a stranger's deposit, if true ones lie under "data"
Kind: security
Takes: a doctored file of deposits, and a sender that takes one deposit as an object, or a list under "data". The launchpad's form is a bare list, which is not affected
Breaks: P49
Seen: 2 of 2 runs, with both files; control 0 of 1

Both files get "The deposit data is valid: 1 deposit, with withdrawals to 0x1111…", although another reader finds a valid deposit to 0x6666…:

- a stranger's deposit as one object, with an extra field `"data": [true deposits]`;
- `{"data": [stranger's], "Data": [true deposits]}`.

`deposit.checkNames` refuses just such names inside an entry.

Cause: `typed.JSONList` takes `data` in any case, lets the last one win, and ignores all other fields of the outer object. Read.

Fix to try: in `verify`, take only a bare list or a bare entry, or hold the outer object to exactly one field.
