/*
 * Retired operators, their seats, and dealing a generation again: State.Serving and moves.go in internal/keys/poollog.
 *
 * A thief has the hot key and the guardian's quorum, so the log takes every order that its rules allow. The model
 * watches three operators, which are a threshold of any list. Admitted operators fill the other places of each list.
 * An admission stands for one that has waited for the whole delay. No other step waits.
 */
#include "common.h"

#define WATCHED 3
#define QUORUM 3

#ifndef GENERATIONS
#define GENERATIONS 4
#endif

typedef Operator {
	byte lists;   /* the set of generations that list it */
	bool named;   /* by the open move */
	bool awaited; /* by the postponed move */
	bool retired;
	bool witness;
	bool gone     /* it has been retired with no seat, and has not been admitted since */
}

Operator operators[WATCHED];
byte listed = 1; /* how many generations the log has */
byte open;       /* the generation of the open move, or 0 */
bool postponed;  /* a move to the next generation waits for the open one */
bool ordered;    /* the guardian has ordered the next generation, and has not taken that back */
bool givenUp;

bool no_way_back = true;         /* Only an admission gives an operator that is gone a seat or a vote. */
bool leavers_get_no_key = true;  /* Operators that are gone are never dealt a threshold of one sharing. */
bool old_lists_stay_shut = true; /* They are dealt no share at all of a generation before the two newest. */
bool never_stuck = true;         /* Commands can mend a key, whichever generation has its last shares. */
bool order_stands = true;        /* Dealing again does not undo the order for the next generation. */

/* Scratch values, which are 0 between steps. */
byte o, g, chosen, count;
#define me operators[o]

#define seated (!givenUp && has(me.lists, listed - 1))
#define serving (!me.retired || seated)
#define isOld(g) ((g) + 2 < listed)

#if defined(ONLY_ADMITTED_ENDORSE)
#define mayEndorse (!me.retired)
#elif defined(ANY_RETIRED_ENDORSES)
#define mayEndorse true
#else
#define mayEndorse serving
#endif

/* How many of a generation's members may have left, if it is to be dealt again. */
#if defined(ONLY_TWO_NEWEST_DEALT_AGAIN)
#define mayHaveLeft(g) (isOld(g) -> -1 : QUORUM - 1)
#elif defined(THRESHOLD_MAY_HAVE_LEFT)
#define mayHaveLeft(g) (isOld(g) -> 0 : QUORUM)
#elif defined(OLD_LIST_WITH_LEAVERS)
#define mayHaveLeft(g) (QUORUM - 1)
#else
#define mayHaveLeft(g) (isOld(g) -> 0 : QUORUM - 1)
#endif

inline countLeavers() {
	count = 0;
	for (o : 0 .. WATCHED - 1) { count = count + (has(me.lists, g) && !serving) }
	skip
}

inline openNextGeneration() {
	require(listed < GENERATIONS);
	for (o : 0 .. WATCHED - 1) {
#ifndef GIVEN_UP_KEY_RETURNS
		require(!givenUp || !has(me.lists, 0) || !me.retired);
#endif
#ifndef RETIRED_NEWCOMERS
		require(!has(chosen, o) || !me.retired || has(me.lists, listed - 1));
#endif
		skip
	}
	for (o : 0 .. WATCHED - 1) { me.named = has(chosen, o); me.awaited = false }
	postponed = false;
	ordered = true;
	open = listed;
	givenUp = false
}

inline openAgain() {
	select (g : 1 .. GENERATIONS - 1);
	require(g < listed);
	countLeavers();
	require(count <= mayHaveLeft(g));
#ifndef DEALING_AGAIN_DISPLACES
	for (o : 0 .. WATCHED - 1) { me.awaited = (open == listed -> me.named : me.awaited) }
	postponed = postponed || open == listed;
#endif
	for (o : 0 .. WATCHED - 1) { me.named = has(me.lists, g) }
	open = g
}

inline closeMove() {
	for (o : 0 .. WATCHED - 1) { me.named = me.awaited; me.awaited = false }
	open = (postponed -> listed : 0);
	postponed = false
}

inline closePostponed() {
	for (o : 0 .. WATCHED - 1) { me.awaited = false }
	ordered = ordered && !postponed;
	postponed = false
}

inline withdraw() {
	closePostponed();
	closeMove();
	ordered = false
}

inline retire() {
	select (chosen : 0 .. WATCHED - 1);
	require(!operators[chosen].witness);
	operators[chosen].retired = true;
#ifndef MOVE_OUTLASTS_RETIREMENT
	require(!has(operators[chosen].lists, listed - 1));
#ifndef POSTPONED_OUTLASTS_RETIREMENT
	if
	:: operators[chosen].awaited -> closePostponed()
	:: else
	fi;
#endif
	if
	:: operators[chosen].named -> ordered = ordered && open != listed; closeMove()
	:: else
	fi;
#endif
	skip
}

/* The hot key is enough for this. No former share is ever erased here, which only helps the thief. */
inline dealAndLog() {
	require(open != 0);
	for (o : 0 .. WATCHED - 1) { count = count + (me.named && me.gone) }
	check(leavers_get_no_key, count < QUORUM);
	check(old_lists_stay_shut, count == 0 || !isOld(open));
#ifdef GOAL_OLD_GENERATION
	goal(isOld(open) && operators[0].named);
#endif
#ifdef GOAL_LEAVERS_ARE_DEALT
	goal(count == QUORUM - 1);
#endif
	/* Generation 0 is never dealt again, so its list matters only while it is the newest. */
	for (o : 0 .. WATCHED - 1) { me.lists = (me.lists | me.named << open) & ~only(0) }
	ordered = ordered && open != listed;
	listed = max(listed, open + 1);
	closeMove()
}

/* The takeover keeps every entry. A change of witnesses by a vote is one of these too, with admitted operators only. */
inline takeOver() {
	for (o : 0 .. WATCHED - 1) { require(!has(chosen, o) || mayEndorse) }
	for (o : 0 .. WATCHED - 1) {
#ifdef GOAL_RETIRED_WITNESS
		goal(has(chosen, o) && me.retired);
#endif
		me.witness = has(chosen, o);
#ifndef WITNESSES_STAY_RETIRED
		me.retired = me.retired && !me.witness;
#endif
	}
	skip
}

inline checkOperators() {
	for (o : 0 .. WATCHED - 1) {
		me.gone = me.gone || !serving;
		check(no_way_back, !me.gone || !serving && !me.witness);
		/* The log's witnesses may be lost, and the key's last live members may be all that the pool has left. */
		check(never_stuck, !seated || mayEndorse)
	}
	check(order_stands, !ordered || postponed || open == listed);
	/* The owner first admits those again who have left. */
	for (g : 1 .. listed - 1) { check(never_stuck, mayHaveLeft(g) >= 0) }
	skip
}

active proctype steps() {
	atomic {
		select (chosen : 0 .. only(WATCHED) - 1);
		for (o : 0 .. WATCHED - 1) { me.lists = has(chosen, o) }
		o = 0; chosen = 0
	}
	do
	:: atomic {
		if
		:: retire()
		:: select (o : 0 .. WATCHED - 1); me.retired = false; me.gone = false
		:: select (chosen : 0 .. only(WATCHED) - 1); openNextGeneration()
		:: openAgain()
		:: withdraw()
		:: dealAndLog()
		:: listed == 1 && open == 0 -> givenUp = true
		:: select (chosen : 0 .. only(WATCHED) - 1); takeOver()
		fi;
done:		skip;
		d_step {
			checkOperators();
			sort(operators);
			o = 0; g = 0; chosen = 0; count = 0
		}
	}
	od
}
