/*
 * Dropped entries that nobody in reach knows: internal/pool/coordinator/unseen.go.
 *
 * A branch of the log may name second witnesses, and may import a key, make a planned one, or move a third away from its
 * four members. A takeover then drops all of that, from a folder that knows none of it. Each command hears any of the
 * witnesses, and at worst every member. One of each four lies. Any member may go back to an old disk.
 * Any of the first witnesses may lose an import, in a way that they can see.
 * The guardian retires whom it likes, may be replaced, and may admit other operators under the second witnesses' ids.
 * Another folder may bring back a sharing from before the move, or order its move again, which needs no evidence.
 * A thief of the hot key passes no gate, and logs whatever sharing the log takes for that move.
 */
#include "common.h"

#define ALL 15
#define LIAR 0
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define honest(set) ((set) & ~only(LIAR))

/* What a branch can do to a key. */
#define IMPORT 1
#define CREATE 2
#define MOVE 3

/* The dropped branch. */
byte deed;       /* or 0 */
bool named;      /* the second witnesses took office, and have decided the deed */
byte knowNaming; /* the first witnesses that have that entry */
byte lockNaming; /* those that have committed to it */
byte knowDeed;   /* the witnesses that have the deed, or a lock on it */
byte lost;       /* the witnesses of the deed that have lost it, and can see that */
byte handed;     /* the members that have handed over */

/* The members since. */
byte limited;    /* those whose disk has the signing limit */
byte uncleared;
byte noted;      /* those that call their share new: at worst, each that was cleared after the takeover */

bool takenOver, retiredFirst, retiredSecond, newGuardian, idsReused;
bool cameBack;           /* so the log has the members, or their open move, since the takeover */
bool sawNaming, sawDeed; /* the pool's store has them */
bool recorded;           /* the store says that enough witnesses were heard */
bool recordNeedsNaming, recordNeedsDeed;

bool one_committee = true; /* Without the guardian's word, no command repeats the deed for other members. */
bool never_stuck = true;   /* With it, each command goes on, unless it has seen the deed: that comes back instead. */

/* Scratch values, which are 0 between steps. */
byte first, second, order, m;
bool word, unseen, passes, dealtAnew;

#ifdef FEW_WITNESSES
#define ENOUGH 2
#else
#define ENOUGH 3
#endif

#ifdef RETIREMENT_ENDS_IT
#define givenUp(retired) (retired)
#else
#define givenUp(retired) false
#endif

#ifdef NEW_GUARDIAN_ENDS_IT
#define namingCounts (sawNaming && !newGuardian)
#else
#define namingCounts sawNaming
#endif

#ifdef HEARD_BY_ID
#define secondAreHeard (size(second) >= ENOUGH || idsReused)
#else
#define secondAreHeard (size(second) >= ENOUGH)
#endif

#ifdef NAMING_LOCK_NOT_KEPT
#define tellNaming knowNaming
#else
#define tellNaming (knowNaming | lockNaming)
#endif

#ifdef RECORD_NAMES_NO_ENTRY
#define recordHolds recorded
#else
#define recordHolds (recorded && (sawNaming || !recordNeedsNaming) && (sawDeed || !recordNeedsDeed))
#endif

/* The members that say that the key is still theirs. A member that is not cleared may not know that it waits. */
#if defined(SILENCE_IS_CLEARED)
#define sure (~limited)
#elif defined(LIMIT_IS_CLEARED)
#define sure (~uncleared)
#else
#define sure (~uncleared & ~limited)
#endif
#ifdef FEW_MEMBERS
#define membersAreSure (size(sure | only(LIAR)) >= 2)
#else
#define membersAreSure (size(sure | only(LIAR)) >= 3)
#endif

/* The key may have come back by dropped entries that are lost since. The log then has it only from after the takeover. */
#if defined(LOG_DATES_A_GENERATION)
#define membersCallItNew true
#elif defined(NOTE_HIDES_THE_LIMIT)
#define membersCallItNew (size(noted | only(LIAR)) >= 3)
#else
#define membersCallItNew (size(noted & ~limited | only(LIAR)) >= 3)
#endif

#ifdef LOSS_IS_AN_ANSWER
#define mute 0
#else
#define mute lost
#endif

#ifdef OLD_TICKET_SERVES
#define ticketServes true
#else
#define ticketServes false
#endif

#ifdef RETURN_IS_EVIDENCE
#define returnServes cameBack
#else
#define returnServes false
#endif

inline quorum(set) {
	if :: set = 7 :: set = 11 :: set = 13 :: set = 14 :: set = ALL fi
}

/* The liar always answers, and shows nothing. */
inline answer(set) {
	if :: set = 1 :: set = 3 :: set = 5 :: set = 9 :: set = 7 :: set = 11 :: set = 13 :: set = ALL fi
}

inline name() {
	require(!takenOver && !named && deed == 0);
	named = true;
	quorum(lockNaming);
	if :: knowNaming = lockNaming :: skip fi
}

inline act() {
	require(!takenOver && deed == 0);
	deed = order;
	quorum(knowDeed);
	if
	:: deed == MOVE -> quorum(handed); limited = handed
	:: else
	fi
}

/* ../clearing shows that nothing clears a member which has lost the limit of a certified handover. */
inline restart() {
	add(uncleared, m);
	if :: remove(limited, m); remove(noted, m) :: skip fi
}

inline clear() {
	require(!has(handed, m) || has(limited, m));
	remove(uncleared, m);
	if :: deed == MOVE && !named -> add(noted, m) :: else fi /* the other cases are alike, or harmless */
}

inline lose() {
	require(!takenOver && deed == IMPORT && !named); /* the other cases are alike */
	add(lost, m);
	remove(knowDeed, m)
}

inline command() {
	require(takenOver);
	answer(first);
	answer(second);
	first = first & ~mute;
	sawNaming = sawNaming || honest(first & tellNaming) != 0;
	sawDeed = sawDeed || honest((named -> (sawNaming -> second : 0) : first) & knowDeed) != 0;
	unseen = size(first) < ENOUGH && !givenUp(retiredFirst) || namingCounts && !secondAreHeard && !givenUp(retiredSecond);
	first = 0; second = 0;
	if
	:: !unseen -> recorded = true; recordNeedsNaming = sawNaming; recordNeedsDeed = sawDeed
	:: else -> unseen = !recordHolds
	fi;
	require(!sawDeed);

	select (order : IMPORT .. MOVE);
#ifndef NO_WORD
	if :: word = true :: skip fi;
#endif
	passes = !unseen || word || order == MOVE && (membersAreSure || membersCallItNew || returnServes) || order == CREATE && ticketServes;
#ifdef NO_WORD
	check(never_stuck, passes);
#else
	check(never_stuck, passes || !word);
#endif
	require(passes && !word);
#ifdef GOAL_MOVE_WITH_NO_WITNESS
	goal(order == MOVE && unseen);
#endif
#ifdef GOAL_IMPORT_BY_THE_RECORD
	goal(order == IMPORT && retiredFirst && recorded);
#endif
	/* A member that has the limit hands over to nobody else. */
	check(one_committee, order != deed || order == MOVE && size(honest(limited)) > 1)
}

/* Members stay in doubt of a dropped sharing. Of shares that are dealt anew, they do not. */
inline closeAsAThief() {
	require(cameBack);
	if :: dealtAnew = true :: skip fi;
#ifndef ANY_SHARING_CLOSES_IT
	require(!dealtAnew); /* the mandate names the dropped sharing */
#endif
	check(one_committee, !dealtAnew || deed != MOVE || size(honest(limited)) > 1)
}

active proctype steps() {
	do
	:: atomic {
		if
		:: name()
		:: select (order : IMPORT .. MOVE); act()
		:: select (m : 1 .. 3); lose()
		:: takenOver = true
		:: takenOver -> select (m : 1 .. 3); if :: restart() :: clear() fi
		:: takenOver -> retiredFirst = true
		:: takenOver -> retiredSecond = true
		:: takenOver -> newGuardian = true
		:: takenOver -> idsReused = true
		:: takenOver -> cameBack = true
		:: sawNaming = false; sawDeed = false /* others can write to the store */
		:: command()
		:: closeAsAThief()
		fi;
done:		first = 0; second = 0; order = 0; m = 0; word = false; unseen = false; passes = false; dealtAnew = false
	}
	od
}
