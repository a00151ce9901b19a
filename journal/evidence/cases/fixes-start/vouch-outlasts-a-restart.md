# A vouch, even with `--despite-switch`, now outlasts a restart

**Promise.** P13. `splitkey vouch --help`: "Your word holds until the next start, pause or jump of the clock." docs/troubleshooting.md#confirm-the-disk: "The confirmation holds until the next start."

**How it shows.** Three members reboot with no execution node, and a person vouches at each. After `splitkey restart` at all three, all 6 keys go on attesting, with no view and no new vouch. So a person who regrets a vouch cannot end it by that command.

**Cause.** `Guard.keepsPass` passes any generation that has its own plan after the keeper's epoch, whatever passed it first. Only a view that shows the switch ends that, and these members have no view.

**A fix to try.** Say in the help and the manual that the word lasts over starts that the keeper proves, and that stopping the service ends it. Or keep no pass that rests on a vouch.

**Runs.** 2 of 2. In the control the service is stopped and started, and no key attests.
