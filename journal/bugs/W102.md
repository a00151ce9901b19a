# W102: `verify` passed a deposit that named another chain

**Status.** Fixed. **Found by** a tester of the promises, with real processes.

**How it showed.** A test chain's deposit with the `network_name` `mainnet` was called valid. A person who goes by that name could send real money to a deposit whose signature does not hold there. Breaks P53.

**Cause.** Nobody signs the name, and nothing read it.

**Fix.** The name must be that of the deposit's fork version. A chain that we do not know may have any name but those that we know.

**Cost.** None: each file that we have written passes.

**Tests.** `TestAnEntryNamesNoOtherChainThanItsOwn` (`internal/eth/deposit`).

**Attacked** at `222388e6`, with the real command. `mainnet`, `hoodi` and a second name in one entry were refused. **`Mainnet`, `MAINNET` and `mainnet` with a space after it passed** on a test chain's deposit.
Case and spaces around the name no longer count, and the test has that row.
