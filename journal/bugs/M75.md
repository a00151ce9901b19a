# M75: witnesses that cannot help each other call each other ten times a second, without end

**Status.** Fixed. It came with the witnesses' catching up, and no release had it.

**How it showed.** In [the drawn histories](J3.md), two witnesses had lost their files, and waited for `pool gone`. Five of 100 histories ran out of time. Four such witnesses made 7,200 calls a minute.

**Cause.** A challenge from a witness whose answer we lack made us ask at once, since that witness seemed to be back. Our question did the same to it.

**Fix.** Only a challenge that differs from that witness's last does so. The pause between other rounds doubles, up to a minute.

**Cost.** None that was seen. A witness that has started has a new challenge.

**Tests.** `TestWitnessesThatCannotHelpEachOtherCallAboutOnceAMinute`.

**Attacked.** Its test fails with the fix taken out. By reading, a witness that comes back from a partition without a start has no new challenge, so it may be asked up to a minute later. A command brings its answer sooner. A liar can still cause ten rounds a second, with new challenges.
