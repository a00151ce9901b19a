/*
 * When a go-ahead counts before the last call: internal/core/proposal/shortfall.go.
 *
 * Member m leads round m+1. One honest member's view is searched, since liars can tell each member something else.
 * README.md has the properties, the abstractions and the switches.
 */

#ifndef F
#define F 2
#endif
#define N (3 * F + 1)

/* A wide member's copies are whole by the last call, and a thin one's are not. An old one is thin, and declares nothing. */
mtype = { wide, thin, old, liar, dead };
mtype kind[N];

#ifdef ONE_LEADER_FEWER
#define LEADERS F
#else
#define LEADERS (F + 1)
#endif
#ifdef NO_QUORUM
#define DECLARED (F + 1)
#else
#define DECLARED (2 * F + 1)
#endif
#ifdef FIRST_LEADER_IS_TRUSTED
#define TRUSTED 0
#else
#define TRUSTED F
#endif

bool trust_is_needed = true, others_follow = true, outlasts_first_liars = true, goal_unreached = true;

init {
	byte m, faulty, declared, thinOnes, firstFaulty;
	bool hopeful, wideLeader, says;

	for (m : 0 .. N - 1) {
		if
		:: kind[m] = wide; says = false
		:: kind[m] = thin; says = true; thinOnes++
		:: kind[m] = old; says = false
		:: faulty < F -> kind[m] = liar; faulty++; if :: says = true :: says = false fi
		:: faulty < F -> kind[m] = dead; faulty++; says = false
		fi;
		declared = declared + says;
		hopeful = hopeful || m < LEADERS && !says && kind[m] != dead;
		wideLeader = wideLeader || m <= F && kind[m] == wide;
		firstFaulty = (m < F -> faulty : firstFaulty)
	}

	if
	:: !hopeful && declared >= DECLARED && thinOnes > 0 ->
		/* No leader is trusted early while one of the first f+1 could land a block with no trust. */
		trust_is_needed = !wideLeader;
		/* Enough honest members know the rule, for the old ones to follow their votes. */
		others_follow = thinOnes > F;
		/* As at the last call, f faulty leaders in a row from the first are followed by an honest one. */
		outlasts_first_liars = firstFaulty < F || kind[TRUSTED] == thin;
		goal_unreached = kind[TRUSTED] != liar
	:: else
	fi;
#ifdef PROPERTY
	assert(PROPERTY)
#else
	assert(trust_is_needed && others_follow && outlasts_first_liars)
#endif
}
