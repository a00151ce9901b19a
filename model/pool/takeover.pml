/*
 * Following a takeover: "Notices" in internal/keys/poollog/doc.go.
 *
 * There are four witnesses. Three are honest operators, whose logs may have forked. The fourth votes for anything.
 * The guardian signs takeovers 1 and 2. A retired guardian, whose key was stolen, signs takeover 3. That one keeps only
 * the entries from before its retirement. Anyone may deliver any notice or decided takeover, at any time and again.
 * delay.pml has the delay and the cancellation. handover.pml and first_epoch.pml have what dropped entries do to a key.
 */
#include "common.h"

#define HONEST 3
#define ENOUGH 2 /* honest votes that make a quorum */
#define LATEST 2
#define STOLEN 3

typedef Operator {
	bool knowsRetirement; /* its log has the change of guardian */
	byte followed;        /* the number of the last takeover in its log, or 0 */
	byte branch;          /* what its log ends in. Takeover n makes branch n+1, and a fork made branches 0 and 1 */
	byte notice;          /* the number of the takeover that waits, or 0 */
	byte endorsed;        /* a set of takeovers */
	bool offeredLatest;
	bool voted            /* for one more entry of the old log, after the command has gathered the logs */
}

Operator operators[HONEST];
byte signedTakeovers;
bool oldWitnessesLost;
bool announced; /* 2f+1 old witnesses had a notice before they had voted */

bool fork_is_ended = true;         /* Each operator that was offered the latest takeover ends on its branch. */
bool retired_guardian_fails = true; /* No operator that knows of the retirement follows the stolen key. */
bool old_log_stands_still = true;  /* Once the takeover is announced, the old witnesses decide nothing new. */
bool never_stuck = true;           /* The latest takeover can be decided, whatever became of the old witnesses. */

/* Scratch values, which are 0 between steps. */
byte o, number, i, count;
#define me operators[o]

#ifdef GUARDIAN_OF_THE_KEPT_ENTRY
#define guardianSigned true
#else
#define guardianSigned (number == STOLEN -> !me.knowsRetirement : me.knowsRetirement)
#endif

#ifdef ANY_NUMBER
#define isHigher(than) (number != than)
#else
#define isHigher(than) (number > than)
#endif

#ifdef OLD_WITNESSES_ENDORSE
#define mayEndorse (me.notice == number && !oldWitnessesLost)
#else
#define mayEndorse (me.notice == number)
#endif

/* A notice that the retired guardian signed counts no more. */
inline learnRetirement() {
	me.followed == 0 ->
	me.knowsRetirement = true;
	me.notice = (me.notice == STOLEN -> 0 : me.notice)
}

inline hearNotice() {
	require(guardianSigned && isHigher(me.followed) && isHigher(me.notice));
	me.notice = number;
	for (i : 0 .. HONEST - 1) {
		count = count + (operators[i].notice != 0 && operators[i].notice != STOLEN && !operators[i].voted)
	}
	announced = announced || count >= ENOUGH;
	check(never_stuck, number != LATEST || mayEndorse)
}

inline follow() {
	for (i : 0 .. HONEST - 1) { count = count + has(operators[i].endorsed, number) }
	require(count >= ENOUGH && guardianSigned);
	me.offeredLatest = me.offeredLatest || number == LATEST;
	require(isHigher(me.followed));
	check(retired_guardian_fails, number != STOLEN || !me.knowsRetirement);
#ifdef GOAL_FORK_ENDED
	goal(number == LATEST && me.branch == 1 && me.notice == 0);
#endif
#ifdef GOAL_STRAGGLER_MISLED
	goal(number == STOLEN);
#endif
	me.followed = number;
	me.branch = number + 1;
	me.notice = (me.notice > number -> me.notice : 0)
}

inline voteInOldLog() {
	require(me.followed == 0);
#ifndef VOTE_WHILE_WAITING
	require(me.notice == 0);
#endif
	me.voted = true;
	for (i : 0 .. HONEST - 1) { count = count + operators[i].voted }
	check(old_log_stands_still, !announced || count < ENOUGH)
}

active proctype steps() {
	do
	:: atomic {
		select (o : 0 .. HONEST - 1);
		select (number : 1 .. STOLEN);
		require(number <= signedTakeovers || number == STOLEN);
		if
		:: signedTakeovers < LATEST -> signedTakeovers++
		:: oldWitnessesLost = true
		:: me.followed == 0 -> me.branch = 1
		:: learnRetirement()
		:: hearNotice()
		:: mayEndorse -> add(me.endorsed, number)
		:: follow()
		:: voteInOldLog()
		fi;
		check(fork_is_ended, !me.offeredLatest || me.branch == LATEST + 1);
		sort(operators);
done:		o = 0; number = 0; i = 0; count = 0
	}
	od
}
