# `pool delegate --least-size` reads octal and hexadecimal

**Harm.** Small. The guardian signs another limit than the manual says: `010` becomes 8, and `0x7` is taken. With sizes of 4, 7, 10 and 13, neither `010` nor `013` admits a smaller committee.

**Promise.** P174: a number is decimal, so `010` is ten, and `0x` is refused.

**Cause.** It is the only flag of type `uint8`, which `largestOfType` in `cmd/internal/cli/flags.go` lacks. So pflag parses it, with base 0.

**Runs.** 2 of 2 at aa96a0e9. The control passes.
