# `pool exit` of a registered target has the fork exit all its sources, with no warning
Kind: missing guard; the sources' stake is held for 2,048 epochs unless the pool plans again
Takes: plain use: the exit of one validator that happens to be a target
Breaks: no sentence of the guide, but `pool request exit` and `pool stop` both refuse the same validator
Seen: 2 of 2 runs; control 0 of 1

Three validators are registered. `pool exit --yes` of the target prints only "The beacon node took 1 exit". At the fork both sources are exited with their stake. With the default cap, a target has up to 255 sources. A later `check` does fail, but the cure is a new ceremony and rewritten registrations, which a public network refuses in the last 1,000 epochs.

Control: `pool request exit` of the same validator is refused, since a source "would be exited instead".

Cause: `signExits` in internal/pool/coordinator/exits.go never reads the registrations. Only `Chain.Exit` calls `checkNoSources`. An earlier tester listed this as an untried lead.

Fix to try: under Heze, have `pool exit` name the sources that it leaves with no target, and ask first.
