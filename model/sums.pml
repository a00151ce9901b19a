/*
 * A false sum: Checking in internal/core/qbft/judge.go, and internal/core/agreement/sum.go.
 * README.md has the properties, the abstractions and the switches.
 */
#include "common.h"

#ifndef F
#define F 1
#endif
#define HONEST (2 * F + 1)

/* The first so many honest members have nodes that cannot check. */
#ifndef BLIND
#define BLIND F
#endif

mtype = { checking, passed, refuted };
mtype verdict[HONEST];
bool voted[HONEST];
bool is_true; /* the proposed sum. No honest member had it in the first round, unless it is true */
byte first_votes, votes, ended, m;

bool no_false_sum = true, true_sum_lands = true;

/* The f liars have voted for the sum in every round. */
#ifdef FOLLOW_ANY_VOTES
#define shown (first_votes + F > F || votes + F > F)
#else
#define shown (first_votes + F > F)
#endif
#define may_vote(member) (!voted[member] && (verdict[member] == passed || verdict[member] == checking && shown))

inline try_to_vote() {
	if
	:: may_vote(m) -> voted[m] = true; votes++
	:: else
	fi
}

init {
	for (m : 0 .. HONEST - 1) { verdict[m] = checking };
	if
	:: is_true = true; select (first_votes : 0 .. 1)
	:: skip
	fi;
	do
	:: ended < HONEST ->
		select (m : 0 .. HONEST - 1);
		if
		:: verdict[m] == checking -> verdict[m] = (is_true || m < BLIND -> passed : refuted); ended++
		:: skip
		fi;
		try_to_vote();
		check(no_false_sum, is_true || votes + F < 2 * F + 1);
#ifdef GOAL
		goal(!is_true && votes > 0);
#endif
	:: else -> break
	od;
	check(true_sum_lands, !is_true || votes == HONEST)
}
