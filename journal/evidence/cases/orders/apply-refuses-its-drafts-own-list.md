# `pool apply --save` refuses the very list that its draft was made to extend
Kind: broken promise; minor, since it works with no flag
Takes: `pool exit --all --save FILE --draft`, where FILE has some of the exits; then `pool apply --save FILE`
Breaks: P65 (a repeat signs only the exits that are not saved)
Seen: 2 of 2 runs; control 0 of 1

The command fails with `conflict`: the file "exists already". An earlier tester had seen this once, with no script.

Cause, by reading: `takeFromDraft` (cmd/internal/poolcli/exitdraft.go) takes `Extends` only if no flag is given. The draft names only the missing keys, so `hasOnlyExitsOf` takes the saved ones for a stranger's.

Fix to try: keep `Extends` if the flag names the draft's own file.
