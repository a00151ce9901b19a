# The upgrade's `splitkey restart` ends a healthy worker for a program that refuses its config.yaml

Kind: missed duties, until a person edits the file
Takes: the steps of docs/operator.md#upgrade, with a `---` in config.yaml. The changelog's first step says to remove that, so the operator has overlooked it
Breaks: P139 and P33: "If config.yaml … is bad, … nothing changes"
Seen: 2 of 2 runs, by an outside tester. Control 0 of 1

The old worker stops, and each new one exits with "line 4 begins a second document". The command says only that no new worker has answered.

Cause (read): only the running worker checks the settings, by v0.3.0's rules. The command is the new program, and knows the new rules, but reads no settings.

Fix to try: have `splitkey restart` parse config.yaml itself before it asks. The manual's steps could also have `splitkey doctor` before the restart.
