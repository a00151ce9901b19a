# history-field-twice: a history with two `data` keys imported only the last

**Status.** Fixed.

**How it showed.** It was read in a review, and then reproduced. Any other field that came twice did the same, such as `signed_blocks`, and so did a name in other capitals.

**Cause.** `encoding/json` keeps the last value of a name, and ignores its case.

**Fix.** A history that has one of its fields twice in one object is refused, by `pool import` and `slashing import` alike.

**Cost.** None.

**Tests.** `TestAHistoryWithAFieldTwiceIsRefused`.
