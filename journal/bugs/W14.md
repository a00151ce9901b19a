# W14: the pool's page could not list the validators of half of all real operators

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The filter by operator refused an id of 2^31 or more. The lab's ids are small, and real ones are drawn from the identity key.

**Cause.** `matcher` stopped at 2^31 - 1, and an id has 32 bits.

**Fix.** It takes every id. No other code that reads an id has that limit.

**Cost.** None.

**Tests.** `TestTheValidatorsOfAnyOperatorCanBeListed`.

**Attacked.** By reading, and nothing was found. The bound is that of the id itself.
