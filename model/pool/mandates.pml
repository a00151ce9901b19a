/*
 * The chain of mandates, for one key: internal/keys/poolstate.
 *
 * The finalised chain gives one log, so a record is one step here. The guardian is honest, but works from any copy of
 * the pool's folder, however stale. A thief has the hot key. It appends whatever the fold accepts, and replays every
 * mandate that was ever signed.
 */
#include "common.h"

#ifndef MANDATES
#define MANDATES 3
#endif

/* The guardian orders the key to go to list 1 or list 2. The thief's own operators are list 3. */
#define THIEVES 3

typedef Mandate {
	byte previous; /* the mandate that it names, or 0 for the pool's id */
	byte seen;     /* the set of mandates that the guardian knew to come before it */
	byte list;
	bool stale;    /* a record that is no mandate has been appended since it was signed */
	byte switches  /* how many switches have carried it out */
}

Mandate mandates[MANDATES + 1];
byte signedMandates;

/* The log's state. */
byte lastMandate;
byte logged;      /* the set of mandates in the log */
byte open;        /* the mandate whose move is open, or 0 */
byte loggedLists; /* the set of lists in all mandates that the log has had */

bool carried_out_once = true;      /* A mandate is logged once, and gives one switch. */
bool guardian_saw_the_past = true; /* A mandate follows exactly the mandates that the guardian knew of. */
bool mandate_stays_good = true;    /* The hot key alone cannot make a signed mandate stale. */
bool only_mandated_members = true; /* No share is dealt to a list that no logged mandate names. */

/* Scratch values, which are 0 between steps. */
byte m, list, i;

/* The copy's log may end at any earlier mandate, and a chain of drafts names mandates that are not logged yet. */
inline sign() {
	signedMandates < MANDATES ->
	select (m : 0 .. signedMandates);
	select (list : 1 .. 2);
	signedMandates++;
	mandates[signedMandates].previous = m;
	mandates[signedMandates].seen = (m == 0 -> 0 : mandates[m].seen | only(m));
	mandates[signedMandates].list = list
}

#if defined(UNCHAINED)
#define follows(m) true
#elif defined(ONLY_REPLAYS_REFUSED)
#define follows(m) (!has(logged, m))
#elif defined(NAMES_THE_HEAD)
#define follows(m) (mandates[m].previous == lastMandate && !mandates[m].stale)
#else
#define follows(m) (mandates[m].previous == lastMandate)
#endif

inline appendMandate() {
	signedMandates > 0 ->
	select (m : 1 .. signedMandates);
	check(mandate_stays_good, follows(m) || mandates[m].seen != logged);
	require(follows(m));
	check(carried_out_once, !has(logged, m));
#ifndef UNCHAINED
	check(guardian_saw_the_past, mandates[m].seen == logged);
#endif
#ifdef GOAL_RIVAL_MANDATES
	for (i : 1 .. signedMandates) { goal(i != m && mandates[i].previous == lastMandate) }
#endif
	add(logged, m);
	add(loggedLists, mandates[m].list);
	lastMandate = m;
	open = m
}

inline deal() {
	select (list : 1 .. THIEVES);
#ifndef DEAL_UNMANDATED
	require(open != 0 && list == mandates[open].list);
#endif
	check(only_mandated_members, has(loggedLists, list))
}

inline appendSwitch() {
	open != 0 ->
	mandates[open].switches++;
	check(carried_out_once, mandates[open].switches == 1);
#ifdef GOAL_SECOND_SWITCH
	for (i : 1 .. signedMandates) { goal(i != open && mandates[i].switches > 0) }
#endif
#ifndef MOVE_STAYS_OPEN
	open = 0;
#endif
	noteOtherRecord()
}

inline noteOtherRecord() {
	for (i : 1 .. signedMandates) { mandates[i].stale = !has(logged, i) }
	skip
}

active proctype steps() {
	do
	:: atomic {
		if
		:: sign()
		:: appendMandate()
		:: deal()
		:: appendSwitch()
		:: noteOtherRecord()
		fi;
done:		m = 0; list = 0; i = 0
	}
	od
}
