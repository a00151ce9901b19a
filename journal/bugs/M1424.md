# M1424: after one reboot beside an overdue switch, no proven start kept its pass

**Status.** Fixed. Found by an outside tester. Case: rebooted-member-keeps-no-pass. No release has it.

**How it showed.** A move was overdue. A member rebooted, passed by its peers' plans, and signed on. After another's death its `splitkey restart` stopped the validators, although the keeper proved that start. By reading, any other key's handover did the same as the reboot.

**Cause.** A kept pass ended at any switch that was due by the keeper's epoch, which each reboot and each handover raises. That is meant to end a pass that a false view has given.

**Fix.** Each plan says how old the view behind its pass is, or that peers' plans have given it. Only a switch that this view should have shown ends the pass, as in a process that had run on. `model/startcheck` has true views, and holds with no such end at all.

**Cost.** The age goes into a byte of the slashing store that every release reads as before. A view that has stood for 253 epochs counts as true.

**Test.** `TestARebootedMemberKeepsThePassOfItsPeersPlans` and `TestAKeptPassEndsOnlyAtASwitchThatItsOwnViewHasMissed`.
