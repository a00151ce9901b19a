/*
 * Retired operators and their seats: State.Serving and moves.go in internal/keys/poolstate.
 *
 * A thief has the hot key and the guardian's quorum, so the log takes every order that its rules allow. The model
 * watches three operators, which are a threshold of any list. Admitted operators fill the other places of each list.
 * An admission stands for one that has waited for the whole delay. No other step waits.
 */
#include "common.h"

#define WATCHED 3

typedef Operator {
	bool listed; /* by the newest generation */
	bool named;  /* by the open move */
	bool retired;
	bool gone    /* it has been retired with no seat, and has not been admitted since */
}

Operator operators[WATCHED];
bool open, reshared, givenUp;

bool no_way_back = true; /* Only an admission gives an operator that is gone a seat, or has it dealt a share. */

/* Scratch values, which are 0 between steps. */
byte o, chosen;
#define me operators[o]

#define serving (!me.retired || !givenUp && me.listed)

inline openMove() {
	for (o : 0 .. WATCHED - 1) {
#ifndef GIVEN_UP_KEY_RETURNS
		require(!givenUp || !me.listed || !me.retired);
#endif
#ifndef RETIRED_NEWCOMERS
		require(!has(chosen, o) || !me.retired || me.listed);
#endif
		skip
	}
	for (o : 0 .. WATCHED - 1) { me.named = has(chosen, o) }
	open = true;
	givenUp = false
}

inline closeMove() {
	for (o : 0 .. WATCHED - 1) { me.named = false }
	open = false
}

inline retire() {
	select (chosen : 0 .. WATCHED - 1);
	operators[chosen].retired = true;
#ifndef MOVE_OUTLASTS_RETIREMENT
	require(operators[chosen].named && !operators[chosen].listed);
	closeMove();
#endif
	skip
}

/* The hot key is enough for this. */
inline appendSwitch() {
	require(open);
	for (o : 0 .. WATCHED - 1) {
#ifdef GOAL_RETIRED_KEEPS_A_SEAT
		goal(me.named && me.retired);
#endif
		me.listed = me.named
	}
	reshared = true;
	closeMove()
}

active proctype steps() {
	atomic {
		select (chosen : 0 .. only(WATCHED) - 1);
		for (o : 0 .. WATCHED - 1) { me.listed = has(chosen, o) }
		o = 0; chosen = 0
	}
	do
	:: atomic {
		if
		:: retire()
		:: select (o : 0 .. WATCHED - 1); me.retired = false; me.gone = false
		:: select (chosen : 0 .. only(WATCHED) - 1); openMove()
		:: closeMove()
		:: appendSwitch()
		:: !reshared && !open -> givenUp = true
		fi;
done:		skip;
		d_step {
			for (o : 0 .. WATCHED - 1) {
				me.gone = me.gone || !serving;
				check(no_way_back, !me.gone || !serving && !me.named)
			}
			sort(operators);
			o = 0; chosen = 0
		}
	}
	od
}
