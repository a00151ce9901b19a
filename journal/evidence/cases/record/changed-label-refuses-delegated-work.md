# After an operator changes its provider, API jobs and auto-replace choose committees that the log refuses, again and again
Kind: broken promise
Takes: plain use: an operator that shared a provider leaves it, and the pool takes its new record with `pool add`
Breaks: P86, P111; `pool add --help`: "An admitted operator's later record holds at once, and needs no guardian"
Seen: 2 of 2 runs, and 1 of 1 with `--mend`; control 0 of 1

Erin leaves Dave's provider. `pool labels` now shows six different providers. A job for five validators, well within its delegation, failed 3 of 3 times with `not_delegated`: "with dave, too many members would have the label provider=dave". Dave's label is right, and no command shows the stale one of Erin. Committees that the log would take exist. The message does name `pool labels`, which takes the offline guardian.

With `--mend`, Alice dies, and the spares are Erin and Frank. The auto-replacer chose Erin in every round for 75 s, with `--after 5s`, and the members refused each time. It never tried Frank, who fits. The committee stays one failure from stopping.

Cause: the planner goes by the folder's newest records (`Pool.Candidates`). The log judges a delegated creation and a replacement by the records that it holds (`checkLabelsOf` in internal/keys/poolstate/rule.go), and `pool add` logs no later record. Read.

Fix to try: for delegated and automatic work, plan within both sets of labels.
