/*
 * Mandates and the hot key, for one generation of one key: "Who signs" in internal/keys/poollog/doc.go.
 *
 * vote.pml shows that there is one log, so an entry is one step here. The guardian is honest, but works from any copy
 * of the pool's folder, however stale. A thief has the hot key. It appends whatever the witnesses accept, and replays
 * every mandate and notice that was ever signed.
 */
#include "common.h"

#ifndef MANDATES
#define MANDATES 3
#endif

/* The guardian orders the generation to go to list 1 or list 2. The thief's own operators are list 3. */
#define NO_LIST 0
#define THIEVES 3

/* Hot keys are numbered by their notices. The thief has key 0 and key 1, and the pool has key 2. */
#define SAFE_KEY 2

typedef Mandate {
	byte previous; /* the mandate that it names, or 0 for the pool's id */
	byte seen;     /* the set of mandates that the guardian knew to come before it */
	byte list;
	bool stale;    /* an entry that is no mandate has been appended since it was signed */
	byte sharings  /* how many sharings have carried it out */
}

Mandate mandates[MANDATES + 1];
byte signedMandates;
byte newestKey;

/* The log's state. */
byte lastMandate;
byte logged;     /* the set of mandates in the log */
byte open;       /* the mandate whose move is open, or 0 */
byte fixedList;
byte loggedLists; /* the set of lists in all mandates that the log has had */
byte sharedLists; /* the set of lists that have a sharing in the log */
bool jammed;     /* the thief outbids every round */

/* What one operator makes of the notices. Every operator does the same by itself. */
byte hotKey;
bool heardSafeKey;

bool carried_out_once = true;     /* A mandate is logged once, and gives one sharing. */
bool guardian_saw_the_past = true; /* A mandate follows exactly the mandates that the guardian knew of. */
bool mandate_stays_good = true;   /* The hot key alone cannot make a signed mandate stale. */
bool only_mandated_members = true; /* No share is dealt to a list that no logged mandate names. */
bool one_list = true;             /* The generation has one list of members. This covers creation and import. */
bool thief_is_shut_out = true;    /* Once an operator has heard of the safe hot key, no stolen one works there. */

/* Scratch values, which are 0 between steps. */
byte m, list, key, i;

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
#ifndef SECOND_LIST
	require(fixedList == NO_LIST || fixedList == mandates[m].list);
#endif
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

/* The log holds only a digest, so the thief needs no deal for this. */
inline appendSharing() {
	open != 0 ->
	fixedList = mandates[open].list;
	add(sharedLists, fixedList);
	mandates[open].sharings++;
	check(carried_out_once, mandates[open].sharings == 1);
	check(one_list, sharedLists == only(fixedList));
#ifdef GOAL_SECOND_SHARING
	for (i : 1 .. signedMandates) { goal(i != open && mandates[i].sharings > 0) }
#endif
#ifndef MOVE_STAYS_OPEN
	open = 0;
#endif
	noteOtherEntry()
}

inline noteOtherEntry() {
	for (i : 1 .. signedMandates) { mandates[i].stale = !has(logged, i) }
	skip
}

inline hearHotKey() {
	select (key : 0 .. newestKey);
	heardSafeKey = heardSafeKey || key == SAFE_KEY;
#if defined(HOT_KEY_NEEDS_ENTRY)
	hotKey = (jammed -> hotKey : max(hotKey, key));
#elif defined(LAST_HEARD_HOT_KEY)
	hotKey = key;
#else
	hotKey = max(hotKey, key);
#endif
	jammed = jammed && hotKey != SAFE_KEY;
	check(thief_is_shut_out, !heardSafeKey || hotKey == SAFE_KEY)
}

active proctype steps() {
	do
	:: atomic {
		if
		:: sign()
		:: appendMandate()
		:: deal()
		:: appendSharing()
		:: fixedList != NO_LIST -> noteOtherEntry() /* a later watermark */
		:: newestKey < SAFE_KEY -> newestKey++
		:: hearHotKey()
#ifdef TAKEOVER_DROPS_THE_LIST
		:: fixedList = NO_LIST
#endif
		:: hotKey != SAFE_KEY -> jammed = true
		fi;
done:		m = 0; list = 0; key = 0; i = 0
	}
	od
}
