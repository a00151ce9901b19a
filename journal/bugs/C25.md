# C25: one lying witness could stop the log, and `pool gone` refused to name it

**Status.** Fixed.

**How it showed.** One witness of four restarted. Another showed the pool a sound standing, gave no vote, and answered the first one's challenge with nothing that counts. No entry could be decided, and `pool gone` said "op4 answers, so it is not gone". Only a takeover was left.

**Cause.** The command went by who answers the pool. And it brought the word only if too few witnesses said that they could vote, where the liar's claim counted.

**Fix.** For a witness that answers, `pool gone` first brings every witness all answers. It takes the name if one of them has still not heard that witness, and then always brings the word. A witness that cannot vote says whom it lacks.

**Cost.** One more exchange with the witnesses. A liar can claim that it has not heard an honest witness, and the guardian can then name that one. The command brings that one's answer with the word, and a witness that has answered is not excused.
`pool status` does not show such a liar: the next change does.

**Tests.** `TestALiarThatAnswersCanBeSaidToBeGone`, and a mutant.

**Attacked.** By running, and nothing was found. The liar also claimed to lack an honest witness, and one that does not exist. `pool gone` with the honest name failed, and let nobody vote. With the liar's name the log went on (`TestALiarThatBlamesAnHonestWitnessIsNotExcusedByIt`).
With the fix taken out, its tests fail.
