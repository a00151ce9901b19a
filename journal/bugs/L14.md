# L14: the same `pool top-up` writes a second file for the same deposits

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** One validator began to exit between two runs of `pool top-up --all`. The others' deposits were then in two files, with no warning, and the guide's example sent every file.

**Cause.** A file is named after its whole list, with the credentials that the chain shows at the time.

**Fix.** Before anything is ordered, the command reads the other files in `top-ups/`, and refuses if one has the same amount for one of the validators. The guide sends only the file that the command names.

**Cost.** To stake the same amount again with another list, the earlier file must be moved away. A folder does not know another folder's files, but [the log warns of them](W81.md).

**Tests.** `TestTheSameTopUpCommandWritesNoSecondDeposit`.

**Attacked.** By reading only. The check comes before any order, and a damaged file fails it. Nothing was found beyond the stated cost.
