# P732: the guide to setting up a pool left out `pool deploy`

**Status.** Fixed. Found by an outside tester. Case: guide-omits-deploy.

**How it showed.** On a network without the contracts, its third step failed in another way than the guide said.

**Cause.** The guide was tried only on the devnet, which has the contracts from its start.

**Fix.** The guide has the step.

**Cost.** A network's first pool still funds its account twice.

**Test.** `TestTheGuideNamesTheCommandThatSetupAsksForWithoutTheContracts`.
