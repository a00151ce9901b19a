/*
 * Which hot key one operator obeys across a change of guardian: Log.HotKey and Log.Authority in internal/keys/poollog.
 *
 * The entries name a hot key that a thief has. The second entry of a new guardian was locked with that key, so it may
 * be decided after the old guardian has named a safe one. It then voids the safe key's notice.
 * The old guardian may also be stolen later, and its thief may reach an operator that lacks the change.
 * The operator may lose its log and notes at any time, and keeps its vault.
 */
#include "common.h"

/* Hot keys, by their numbers. */
#define LOGGED 0
#define SAFE 1   /* the old guardian has named it */
#define FORGED 2 /* a thief of the old guardian has */
#define NEWEST 3 /* the new guardian has */
#define NO_KEY 4

bool waits;   /* its log has the first entry of the new guardian, and not the second */
bool served;  /* it has had that first entry for the whole delay */
bool changed; /* its log has the second entry */
byte notice;  /* the hot key whose notice it holds, or 0 */
byte voided;
byte mark;    /* the latest authority that its vault has noted */

bool warned;      /* it has heard the safe key's notice, and the change has not taken it by surprise since */
bool everServed;
bool heardNewest;

bool thief_is_shut_out = true;    /* An operator that was warned never obeys the logged key again. */
bool straggler_catches_up = true; /* A voided notice leaves no trace at an operator that only fetches the log. */
bool never_stuck = true;          /* The new guardian's key holds as soon as the operator hears of it. */

#define number (notice != 0 -> notice : voided)
#define keyOfTheLog (notice == 0 && voided != 0 -> NO_KEY : notice)

#ifdef HOT_KEY_BEFORE_GUARDIAN
#define authority (number * 2 + changed)
#else
#define authority (changed * NO_KEY + number)
#endif

#ifdef VAULT_NOTES_NOTHING
#define obeyed keyOfTheLog
#else
#define obeyed (authority < mark -> NO_KEY : keyOfTheLog)
#endif

#if defined(VOID_NOTICE_FORGOTTEN)
#define remembersVoidNotice false
#elif defined(STRAGGLER_VOIDS_TOO)
#define remembersVoidNotice true
#else
#define remembersVoidNotice served
#endif

inline hear(key) {
	require(changed == (key == NEWEST) && key > number);
	notice = key;
	warned = warned || key == SAFE;
	heardNewest = heardNewest || key == NEWEST
}

inline followSecondEntry() {
	require(waits);
#ifdef GOAL_NO_HOT_KEY
	goal(notice == SAFE && remembersVoidNotice);
#endif
	voided = (remembersVoidNotice -> max(voided, notice) : voided);
#ifndef WARNED_STRAGGLER
	warned = warned && served && notice != 0;
#endif
	notice = 0;
	waits = false;
	served = false;
	changed = true
}

inline loseLog() {
	waits = false;
	served = false;
	changed = false;
	notice = 0;
	voided = 0
}

active proctype steps() {
	do
	:: atomic {
		if
		:: !changed -> waits = true
		:: waits -> served = true; everServed = true
		:: followSecondEntry()
		:: hear(SAFE)
		:: hear(FORGED)
		:: hear(NEWEST)
		:: loseLog()
		fi;
done:		mark = max(mark, authority);
		check(thief_is_shut_out, !warned || obeyed != LOGGED);
		check(straggler_catches_up, !changed || everServed || heardNewest || obeyed != NO_KEY);
		check(never_stuck, notice != NEWEST || obeyed == NEWEST)
	}
	od
}
