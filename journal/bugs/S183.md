# S183: a migrated pool imports a key whose import a takeover may have dropped

**Status.** Fixed.

**How it showed.** Over f witnesses from before a takeover were silent, and `pool import` went on. A key that they had dealt has no claim, so only a note in the folder or beside a guardian key, or the doppelganger check, kept it from a second committee.

**Fix.** If the old log has a takeover, each first import asks the operators for the dropped entries. It refuses a key that those have, and any key while over f of a list of former witnesses are unheard. `--risk-slashing` lifts both.

**Limits.** The earlier release remembered a hearing, and this one asks each time. It also left out a witness that could see that it had lost entries, which here counts among the f.

**Tests.** `TestAMigratedPoolImportsNothingWhileATakeoversEntriesMayBeUnseen`, `TestWhenAKeyMayBeImportedAfterATakeover`. Neither goes on to a slashing.
