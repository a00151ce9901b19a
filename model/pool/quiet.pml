/*
 * How recent a member's copy of the log must be when it ends a doppelganger check by itself.
 *
 * The member holds a key's first import. A second, fuller one is decided once three of four witnesses have locked it.
 * Nobody tells the member, and a witness may never answer. Witness 0 lies. Takeovers are in waiting.pml.
 */
#include "common.h"

#define WITNESSES 4
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define decided (count(locked) >= 3)

#ifdef FEW_ANSWERS
#define ENOUGH 2
#else
#define ENOUGH 3
#endif

byte locked;   /* the witnesses that have locked the second import */
byte entered;  /* those that have it in their logs */
byte answered; /* those whose answers count */
bool shown;    /* an answer has shown the second import */
bool quiet;    /* enough quiet epochs have ended */
bool in_time;  /* the second import was decided before the last of them ended */

bool history_kept = true; /* No check ends beside a fuller import that was decided before its last quiet epoch ended. */

byte w; /* 0 between steps */

active proctype steps() {
	do
	:: atomic {
		select (w : 0 .. WITNESSES - 1);
		if
		:: add(locked, w)
		:: require(decided);
			add(entered, w)
		:: add(answered, w);
#ifdef LOCK_IS_IGNORED
			shown = shown || w != 0 && has(entered, w)
#else
			shown = shown || w != 0 && has(locked | entered, w)
#endif
		/* A quiet epoch ends. */
		:: quiet = true;
			in_time = decided;
#ifndef HEARD_ONCE
			answered = 0
#endif
		:: require(quiet && count(answered) >= ENOUGH && !shown);
			check(history_kept, !in_time);
#ifdef GOAL_ENDS
			goal(has(locked, 1));
#endif
		fi;
done:		w = 0
	}
	od
}
