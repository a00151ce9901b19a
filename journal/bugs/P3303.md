# P3303: a list lost validators in silence, or named others

**Status.** Fixed.

**Found by.** An outside tester (a model). Cases: outside-list-drops-keys-above-a-header, spreadsheet-error-drops-a-validator, json-list-names-other-validators.

**How it showed.** `--outside` dropped the keys above a header, a row that began with `#N/A`, and a first line with a label. `pool izar check` then passed while the fork exited them. A JSON list's counter was taken for the validator's index. `pool settings apply` dropped rows in the same ways.

**Cause.** Whatever was no row counted as a title or a comment, and an entry with no known field for its key fell back on `index`.

**Fix.** A title or a comment that holds a key, an index or a spreadsheet's error has the file refused, with its line. So has a cell whose quotes swallow a row, and a column that is there twice. A counter names no validator if its row has a key that we cannot read, or other rows have keys. JSON's `key`, `public_key` and `validator_index` are read, and each list of an object.

**Cost.** A key that is commented out, and a title with a number that is no date, are now refused. A list of keys alone may still have a year in its title.

**Test.** `TestADrawnListWithAMishapIsReadWholeOrRefused`, `TestNoLineOfAListIsDroppedOrMisreadInSilence` and `TestNoRowOfAFileIsPassedOverInSilence`.
