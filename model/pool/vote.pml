/*
 * The witnesses' vote on one entry of the pool's log: the seven rules in internal/keys/poollog/doc.go.
 *
 * The state is that of the 2f+1 honest witnesses. The f liars have voted for everything, so f+1 honest votes make a
 * quorum. Any number of writers ask any witness for anything, and show it any quorum that exists.
 */
#include "common.h"

#ifndef F
#define F 1
#endif

/* The writers' clocks, plus the minute of grace, have reached round ROUNDS. At most 6. */
#ifndef ROUNDS
#define ROUNDS 4
#endif

#define HONEST (2 * F + 1)

/* Two entries compete, numbered 0 and 1. Entry 1 names new witnesses: a newcomer takes the place of witness 0. */
#define NEWCOMER HONEST
#ifdef NEW_WITNESSES_DECIDE
#define OPERATORS (HONEST + 1)
#define votesOn(operator, entry) (entry == 1 -> operator != 0 : operator != NEWCOMER)
#else
#define OPERATORS HONEST
#define votesOn(operator, entry) true
#endif

#ifdef FEW_PREPARES
#define PREPARES F
#else
#define PREPARES (F + 1)
#endif

#ifdef FEW_COMMITS
#define COMMITS F
#else
#define COMMITS (F + 1)
#endif

#ifdef FAR_ROUND
#define LAST_ROUND (ROUNDS + 2)
#else
#define LAST_ROUND ROUNDS
#endif

#define NO_ROUND 0
#define vote(round, entry) (((round) - 1) * 2 + (entry))
#define votesFor(entry) (1365 << (entry)) /* every second bit: the entry's votes in all rounds */

typedef Witness {
	/* The ballot on its disk. */
	byte round;     /* the latest in which it has acted */
	byte prepared;  /* the entry that it has prepared or committed in that round */
	byte lockRound;
	byte locked;

	/* The sets of votes that it has signed. */
	short prepares;
	short commits
}

Witness witnesses[OPERATORS];
short quorums; /* the set of votes that 2f+1 witnesses have prepared */
byte decided;  /* a set of entries */

bool agreement = true;   /* No two entries are decided. */
bool never_stuck = true; /* A single writer that reaches the honest witnesses decides an entry in one round. */

/* Scratch values, which are 0 between steps. */
byte w, round, entry, shown, i, r, count, reportedEntry, reportedRound;
bool approves;
#define me witnesses[w]

#define hasQuorum(ofRound, ofEntry) has(quorums, vote(ofRound, ofEntry))

/* Rule 1. */
#if defined(PREPARE_TWICE)
#define roundIsOpen (round >= me.round)
#elif defined(PREPARE_IN_EARLIER_ROUND)
#define roundIsOpen (round != me.round || entry == me.prepared)
#else
#define roundIsOpen (round > me.round || round == me.round && entry == me.prepared)
#endif

/* Rule 3. The writer shows a quorum of prepares for the entry from round `shown`, or none. */
#if defined(NO_LOCK)
#define lockAllows true
#elif defined(ANY_PREPARES_UNLOCK)
#define lockAllows (me.lockRound == NO_ROUND || entry == me.locked || shown != NO_ROUND)
#elif defined(NEVER_UNLOCK)
#define lockAllows (me.lockRound == NO_ROUND || entry == me.locked)
#else
#define lockAllows (me.lockRound == NO_ROUND || entry == me.locked || shown > me.lockRound)
#endif

/* Rule 6. Whether a witness approves of an entry depends on its clock and its notices, and so may change. */
#ifdef JUDGE_AGAIN
#define contentPasses approves
#else
#define contentPasses (approves || shown != NO_ROUND)
#endif

#define mayPrepare (roundIsOpen && lockAllows && contentPasses)

inline prepare() {
	select (shown : NO_ROUND .. LAST_ROUND);
	require(shown == NO_ROUND || hasQuorum(shown, entry));
	approves = true;
	require(mayPrepare);
#ifdef GOAL_UNLOCK
	goal(me.lockRound != NO_ROUND && entry != me.locked);
#endif
	me.prepared = (round >= me.round -> entry : me.prepared);
	me.round = max(me.round, round);
	add(me.prepares, vote(round, entry))
}

/* Rules 1 and 2. */
inline commit() {
	require(hasQuorum(round, entry));
#ifndef COMMIT_IN_EARLIER_ROUND
	require(round >= me.round);
#endif
	me.prepared = (round >= me.round -> entry : me.prepared);
	me.round = max(me.round, round);
	me.lockRound = round;
	me.locked = entry;
	add(me.commits, vote(round, entry))
}

/* Rule 4. */
#if defined(PREPARES_DECIDE)
#define counts(witness) has(witness.prepares, vote(r, entry))
#elif defined(COMMITS_OF_ANY_ROUND)
#define counts(witness) ((witness.commits & votesFor(entry)) != 0)
#else
#define counts(witness) has(witness.commits, vote(r, entry))
#endif

inline countVotes() {
	for (entry : 0 .. 1) {
		for (r : 1 .. LAST_ROUND) {
			count = 0;
			for (i : 0 .. OPERATORS - 1) { count = count + has(witnesses[i].prepares, vote(r, entry)) }
			quorums = quorums | (count >= PREPARES -> only(vote(r, entry)) : 0);
			count = 0;
			for (i : 0 .. OPERATORS - 1) { count = count + counts(witnesses[i]) }
			decided = decided | (count >= COMMITS -> only(entry) : 0)
		}
	}
	check(agreement, decided != (only(0) | only(1)));
#ifdef GOAL_DECISION
	goal(decided != 0);
#endif
}

/* Rule 5. A witness that has not voted on this entry may lack the one before, until a writer spreads the log. */
#ifdef WRITER_DOES_NOT_SPREAD
#define hasEarlierEntries (me.round != NO_ROUND)
#else
#define hasEarlierEntries true
#endif

/*
 * Rule 5, for a writer to which a liar has reported a lock: `entry`, from round `shown`. That may be no lock.
 * The liars then fall silent, so every honest witness must prepare. After that, none has a reason not to commit.
 */
inline tryWriter() {
	for (w : 0 .. HONEST - 1) {
		if
#if defined(WRITER_IGNORES_LOCKS)
		:: false
#elif defined(WRITER_TAKES_ANY_LOCK)
		:: me.lockRound != NO_ROUND ->
#else
		:: me.lockRound > shown ->
#endif
			shown = me.lockRound;
			entry = me.locked
		:: else
		fi
	}
	/* The witnesses approve of the writer's own entry. At worst, they no longer approve of one that was locked. */
	approves = shown == NO_ROUND;
	round = ROUNDS + 1;
	for (w : 0 .. HONEST - 1) { check(never_stuck, hasEarlierEntries && mayPrepare) }
#ifdef GOAL_RIVAL_LOCKS
	for (w : 0 .. HONEST - 1) { goal(me.lockRound != NO_ROUND && me.locked != entry) }
#endif
}

inline checkWriter() {
	for (reportedEntry : 0 .. 1) {
		for (reportedRound : NO_ROUND .. LAST_ROUND) {
			if
			:: reportedRound == NO_ROUND || hasQuorum(reportedRound, reportedEntry) ->
				entry = reportedEntry;
				shown = reportedRound;
				tryWriter()
			:: else
			fi
		}
	}
	skip
}

/* Forgets the votes that can add to no quorum any more, which merges states that behave alike. */
inline forget() {
#if !defined(PREPARE_IN_EARLIER_ROUND) && !defined(COMMIT_IN_EARLIER_ROUND) && !defined(LOST_VOTE)
	round = LAST_ROUND;
	for (w : 0 .. OPERATORS - 1) { round = min(round, max(me.round, 1)) }
	for (w : 0 .. OPERATORS - 1) {
		me.prepares = me.prepares & ~(only(vote(round, 0)) - 1);
#ifndef COMMITS_OF_ANY_ROUND
		me.commits = me.commits & ~(only(vote(round, 0)) - 1);
#endif
	}
#endif
	for (w : 0 .. OPERATORS - 1) {
#ifndef PREPARES_DECIDE
		me.prepares = me.prepares & ~quorums;
#endif
		for (entry : 0 .. 1) { me.commits = me.commits & ~(has(decided, entry) -> votesFor(entry) : 0) }
	}
	skip
}

active proctype steps() {
	do
	:: atomic {
		select (w : 0 .. OPERATORS - 1);
		select (round : 1 .. LAST_ROUND);
		select (entry : 0 .. 1);
		require(votesOn(w, entry));
		if
		:: prepare()
		:: commit()
#ifdef LOST_VOTE
		/* Beside the f liars, one more witness is restored from a backup, or had not synced its ballot. */
		:: w == 0 -> me.round = NO_ROUND; me.lockRound = NO_ROUND
#endif
		fi;
		skip;
		d_step {
			countVotes();
			checkWriter();
			forget();
#if !defined(NEW_WITNESSES_DECIDE) && !defined(LOST_VOTE)
			sort(witnesses);
#endif
			skip
		}
done:		w = 0; round = 0; entry = 0; shown = 0; i = 0; r = 0; count = 0; approves = false;
		reportedEntry = 0; reportedRound = 0
	}
	od
}
