/*
 * A logged change beside another branch: internal/pool/coordinator/unfinished.go.
 *
 * A move or a stop is logged, and gets no certificate. A takeover drops it unseen, and is noted. After that takeover the
 * members may hand over to another list. The pool's store goes back to the logged change, and may take over again.
 * Each command hears any of the first takeover's witnesses. One of those lies, and so does one member.
 * Any witness may lose its log, and can see that. Any member may go back to an old disk.
 * A thief has the hot key. The owner of a stopped key may destroy its keystore once the first takeover has dropped the stop.
 */
#include "common.h"

#define ALL 15
#define LIAR 0
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define honest(set) ((set) & ~only(LIAR))

/* The other branch. */
byte know;   /* its witnesses that have its handover */
byte lost;   /* those that have lost their logs */
byte handed; /* the members that have handed over there */

/* The members since. */
byte limited, uncleared;

bool restored, takenOverAgain, sawRival;

bool isStop;
bool ordered;   /* since the second takeover, a mandate has named the change again; for a stop, with a new proof */
bool destroyed; /* the keystore, while no such mandate was in the log */

bool one_committee = true; /* The members do not hand over a second time. */
bool never_stuck = true;   /* With nothing on the other branch, all witnesses or all cleared members are enough. */
bool key_is_kept = true;   /* No stop erases the shares of a key whose owner has gone back on it. */

/* Scratch values, which are 0 between steps. */
byte answering, m;
bool heard, passes;

#ifdef LOSS_IS_AN_ANSWER
#define mute 0
#else
#define mute lost
#endif

#ifdef SILENCE_IS_CLEARED
#define kept (size(~limited | only(LIAR)) >= 3)
#else
#define kept (size(~uncleared & ~limited | only(LIAR)) >= 3)
#endif

#if defined(SECOND_TAKEOVER_ENDS_IT)
#define afterSecond true
#elif defined(SEEN_RIVAL_IS_IGNORED)
#define afterSecond (heard || kept)
#else
#define afterSecond (heard && !sawRival || kept)
#endif

inline quorum(set) {
	if :: set = 7 :: set = 11 :: set = 13 :: set = 14 :: set = ALL fi
}

inline handOver() {
	require(!restored && handed == 0);
	quorum(know);
	quorum(handed);
	limited = handed
}

inline restart() {
	add(uncleared, m);
	if :: remove(limited, m) :: skip fi
}

/* ../clearing shows that nothing clears a member which has lost the limit of a certified handover. */
inline clear() {
	require(!has(handed, m) || has(limited, m));
	remove(uncleared, m)
}

inline command() {
	require(restored);
	select (answering : 0 .. ALL);
	answering = (answering | only(LIAR)) & ~mute;
	heard = size(answering) >= 3;
	sawRival = sawRival || honest(answering & know) != 0;
	require(takenOverAgain || !sawRival); /* otherwise the folder follows the other branch */
	passes = (takenOverAgain -> afterSecond : heard);
	check(never_stuck, passes || handed != 0 || answering != ALL && (!takenOverAgain || uncleared != 0));
	/* A member that has the limit hands over to nobody else. */
	check(one_committee, !passes || handed == 0 || size(honest(limited)) > 1);
#ifdef ORDER_BEFORE_GATE
	passes = true;
#endif
	if
	:: takenOverAgain && passes && !destroyed -> ordered = true
	:: skip
	fi
}

/* Rule 15 of the key manager: what the members do for whoever has the hot key. */
inline finishByHotKey() {
	require(takenOverAgain);
#if defined(THIEF_IS_A_COMMAND)
	passes = size(~limited | only(LIAR)) >= 3 && (ordered || !isStop);
#elif defined(OLD_PROOF_COUNTS)
	passes = (ordered -> size(~limited | only(LIAR)) >= 3 : kept);
#else
	passes = (ordered -> size(~limited | only(LIAR)) >= 3 : !isStop && kept);
#endif
	check(one_committee, !passes || handed == 0);
	check(key_is_kept, !passes || !destroyed);
	check(never_stuck, passes || !ordered)
}

/*
 * Rule 16: these members have heard of no takeover, so the stop's mandate still counts for them. A handover's watermark
 * is for the next epoch, and so its proof is good only as it is made.
 */
inline finishStopUnaware() {
	require(isStop && !takenOverAgain && handed == 0);
#ifdef MANDATE_IS_ENOUGH
	passes = true;
#else
	passes = !destroyed;
#endif
	check(key_is_kept, !passes || !destroyed)
}

/* Rules 10, 11 and 14 of the key manager: the members finish the logged change with no command. */
inline finishAlone() {
	require(takenOverAgain && !isStop);
#ifdef DOUBT_IS_IGNORED
	passes = size(~limited | only(LIAR)) >= 3;
#else
	passes = kept;
#endif
	check(one_committee, !passes || handed == 0)
}

active proctype steps() {
	do
	:: atomic {
		if
		:: handOver()
		:: restored = true
		:: restored -> takenOverAgain = true
		:: restored -> select (m : 1 .. 3); if :: restart() :: clear() :: add(lost, m); remove(know, m) fi
		:: command()
		:: finishAlone()
		:: finishByHotKey()
		:: finishStopUnaware()
		:: !restored -> isStop = true
		:: isStop && !ordered -> destroyed = true
		fi;
done:		answering = 0; m = 0; heard = false; passes = false
	}
	od
}
