# A batch that exchanges a dead member denies the deposit that it has just written

By an outside tester, at 5e18a23a.

**Trigger.** A delegated key orders a named batch, and a member dies before the dealing. The repeat of `pool create --batch` orders the next try, makes the key, and writes its deposit.

**What happens.** That run exits 1 with code `failed`, `"deposits": []` and `"validators": []`: "this folder has no deposit for 1 of the batch's 1 validators, and may write none: look in the folder that ordered them". Its text on standard error names the file all the same. The next repeat lists the file with `"new": false`, "which may have been sent already". So no JSON answer calls it new: a script never sends it, or orders the batch again under another name.

**Promise.** CHANGELOG.md: "A delegated `pool create` exchanges a member that has died before the dealing". docs/automation.md, "Repeat a command": scripts use `--batch`, and `"new": false` marks a repeat.

**Cause (read).** `CreateBatch` in internal/pool/coordinator/batch.go lists the batch before `carryOut`, and then calls `madeOf(batch)`. That looks up `State().Validator(one.ID)`, the outranked try, which has no key. It should use `c.leading(one.ID)`.

**Repeats.** 2 of 2. With no `--batch` the exchange answers rightly. **Control:** the member comes back before the repeat, and the file is new. **v0.3.0** exchanges no member, so this came with 37c0e052.
