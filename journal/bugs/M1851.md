# M1851: a second `serve --stop` overwrote the definition of an earlier pool of that name

**Status.** Fixed. Found by an outside tester. Case: second-stop-overwrites-a-definition.

**How it showed.** An operator with shares of a stopped pool served another of the same name, and stopped that too. The first pool's definition was gone, so its next start passed no start check.

**Cause.** Both became `NAME.json.stopped`.

**Fix.** The earlier file first moves to `ID.json.stopped`.

**Cost.** None.

**Test.** `TestAStopKeepsTheDefinitionOfAnEarlierPoolOfThatName`.
