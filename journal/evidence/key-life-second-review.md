# The fixes that came of the attacks, attacked in turn

**2027-01-05 · one reader who had written none of the code · half an hour**

**Result:** Four ways round the takeover's gate, each to two certified committees, and one way to overrule an imported history. Four of the five are fixed, by refusing more. One known gap across the upgrade now has a test. No way to lose a key was found.
Each test failed first. All but the last use the real key managers and log keepers, in virtual time. No real process was run.

| Finding | Where it lay | Status |
|---|---|---|
| [S23](../bugs/S23.md): a change of guardian released a key whose move was dropped | `isDisowned` was written as if former members never forget. Whole operators were slashed so, in one run that is not kept as a test | Fixed |
| [S23](../bugs/S23.md): a generation that had come back passed the fourth rule | The log dates it by its return, and its members by its dealing | Fixed |
| [S24](../bugs/S24.md): witnesses whose admission was dropped counted as retired | The third rule | Fixed |
| [S24](../bugs/S24.md): witnesses that a replaced guardian had named are not waited for | The third rule, and `isDisowned` | Open |
| [S3](../bugs/S3.md): a failed import with no history overruled a fuller one | `logImportsAgain` took silent members for signing ones. It would have slashed only once those came back from backups | Fixed |
| [S25](../bugs/S25.md): a plan that v0.1.0 has written counts as a clearing | Another reader had seen it. It is now shown on a store of that release. Those members signed before the upgrade too | Open |

Four of them lie in two rules that no model has, and that have now needed fix after fix. The commands guess from outside what a member may have forgotten. The lead in [S18](../bugs/S18.md) would let the member refuse by itself.

## Read, with nothing found

- **Stops** ([L16](../bugs/L16.md)). A proof for a dropped takeover fits no chain. A witness that cannot read its dropped entries refuses a proof for an earlier chain. `pool stop` refuses while over f members wait.
- **The guardian's word** ([S19](../bugs/S19.md)). `pool sign` shows it in other words than its order's, but a mandate has one order, so nothing hides behind that. A new start forgets it.
- **Starts of a witness** ([S20](../bugs/S20.md)), and the wait for a slow clock ([S7](../bugs/S7.md)).
- **Policies and erasures** ([C9](../bugs/C9.md), [C10](../bugs/C10.md)), and the backups that are kept ([L1](../bugs/L1.md)).

## Seen, and left

- A replaced guardian's dropped retirements, bars and labels do not come back if the new witnesses lack them.
- `pool apply` of a signed file does not pass the gate again. It was passed when the file was drafted.

**Not read:** the fixes of C11, C12, W10 and T2 but for their tests, and the models. The reader's check of changed tests is [here](changed-tests.md#the-attackers-own-changes).
