/*
 * The delay and the cancellation: "The delay" and "Notices" in internal/keys/poollog/doc.go.
 *
 * A thief has the hot key, the guardian's quorum, and THIEVES admitted operators. It wants one mandate to take effect.
 * That mandate is an admission, a new guardian or a shorter delay, which the witnesses must prepare a second entry for.
 * With TAKEOVER it is a takeover, which its own witnesses must endorse. The thief picks the witnesses.
 * With RIVAL it waits only on a branch that the pool's copy lacks. The pool's branch may have retired any operator.
 *
 * The mandate counts as in effect at the first quorum, since rule 6 of the vote lets nobody stop it after that.
 * Votes of different rounds add up here, which only helps the thief. Nothing rests on agreement, so forks are covered.
 */
#include "common.h"

#ifndef F
#define F 1
#endif

#ifndef THIEVES
#define THIEVES 2
#endif

#define SEATS (3 * F + 1)
#define QUORUM (2 * F + 1)
#define HONEST SEATS /* honest admitted operators */
#define DELAY 2      /* in ticks */

#ifdef STRANGERS_AS_WITNESSES
#define MOST_LIARS SEATS
#else
#define MOST_LIARS THIEVES
#endif

/* The command says "cancelled for good" if no more witnesses than this fail to show the cancellation and no vote. */
#ifdef QUORUM_CANCELS
#define MAY_LACK F
#else
#define MAY_LACK (QUORUM - 3)
#endif

typedef Operator {
	bool witness;
	bool retired;   /* on the pool's branch */
	bool holds;     /* it has the first entry, or the notice of the takeover */
	byte age;       /* for how many ticks it has had that */
	bool cancelled;
	bool voted
}

Operator operators[HONEST];
byte liars;           /* how many witnesses are the thief's */
bool ordered;         /* the mandate exists, so the thief's witnesses have voted for it */
bool dropped;         /* the log no longer has it waiting. To order it again is another run of this model */
byte delay = DELAY;
bool guardianChanged;
bool jammed;
byte shownFor;        /* for how many ticks some honest operator has shown it to the pool's status */
bool saidCancelled;
bool cancelledInTime; /* the cancellation reached every honest operator before the delay had passed */

bool delay_is_served = true;    /* Nothing takes effect until status has shown it for the whole delay. */
bool cancellation_holds = true; /* Nothing takes effect that the command has called cancelled for good. */
bool pool_can_cancel = true;    /* Nothing takes effect that the pool has cancelled everywhere within the delay. */

/* Scratch values, which are 0 between steps. */
byte o, i, count, seated;
#define me operators[o]

/* The pool asks every operator, and fetches a mandate that its own copy does not have. */
#if defined(STATUS_OF_OWN_BRANCH)
#define isAsked(it) false
#elif defined(RETIRED_UNASKED)
#define isAsked(it) (!it.retired)
#else
#define isAsked(it) true
#endif

#ifdef RETIRED_UNTOLD
#define isTold(it) (!it.retired)
#else
#define isTold(it) true
#endif

#ifdef RIVAL
#define shows(it) (isAsked(it) && it.holds && (!it.cancelled || it.voted))
#else
#define shows(it) (isAsked(it) && it.holds)
#endif

/* Any admitted operators may become the witnesses, with no delay. A takeover names its witnesses once and for all. */
inline changeWitnesses() {
#ifdef TAKEOVER
	require(!ordered);
#endif
	select (seated : 0 .. only(HONEST) - 1);
	for (i : 0 .. HONEST - 1) { count = count + has(seated, i) }
	require(SEATS - count <= MOST_LIARS);
	liars = SEATS - count;
	for (i : 0 .. HONEST - 1) { operators[i].witness = has(seated, i) }
#ifndef WAITS_OUTLAST_WITNESSES
	dropped = ordered
#endif
}

inline tick() {
	count = 0;
	for (i : 0 .. HONEST - 1) {
		operators[i].age = min(operators[i].age + operators[i].holds, DELAY);
		count = count + shows(operators[i])
	}
	shownFor = min(shownFor + (count > 0), DELAY)
}

inline hearMandate() {
	ordered && !me.holds ->
#ifdef AGE_FROM_THE_MANDATE
	me.age = DELAY; /* the thief has dated it back */
#endif
	me.holds = true
}

inline voteForIt() {
	require(me.witness && me.holds && !dropped);
#ifndef NO_WAIT
	require(me.age >= delay);
#endif
#ifndef VOTE_THOUGH_CANCELLED
	require(!me.cancelled || guardianChanged);
#endif
	me.voted = true
}

#if defined(CANCELLATION_NEEDS_ENTRY)
#define cancellationCounts (!jammed)
#elif defined(CANCELS_ON_OWN_BRANCH)
#define cancellationCounts false
#else
#define cancellationCounts true
#endif

/* The command reaches one operator, or a peer passes the cancellation on. */
inline hearCancellation() {
	ordered ->
	me.cancelled = me.cancelled || cancellationCounts
}

inline cancelEverywhere() {
	ordered && shownFor < DELAY ->
	for (i : 0 .. HONEST - 1) {
		operators[i].cancelled = operators[i].cancelled || cancellationCounts && isTold(operators[i])
	}
	cancelledInTime = true
}

/* The thief's witnesses claim to hold the cancellation. */
inline reportCancelled() {
	for (i : 0 .. HONEST - 1) {
#ifdef VOTERS_COUNT_AS_CANCELLED
		count = count + (operators[i].witness && !operators[i].cancelled)
#else
		count = count + (operators[i].witness && (!operators[i].cancelled || operators[i].voted))
#endif
	}
	require(ordered && count <= MAY_LACK);
#ifdef GOAL_CANCELLED
	goal(shownFor == DELAY && liars == THIEVES);
#endif
	saidCancelled = true
}

/*
 * The pool does not know a rival branch's witnesses, so it goes by the operators that have shown the mandate.
 * Operator o may fall silent once it has been asked. The thief can then show it the mandate, and the delay begins anew.
 */
inline reportCancelledElsewhere() {
	for (i : 0 .. HONEST - 1) {
		require(i == o || operators[i].cancelled && !operators[i].voted)
	}
#ifndef SILENCE_CANCELS
	require(!shows(me));
#endif
	require(ordered);
#ifdef GOAL_CANCELLED
	goal(shownFor == DELAY && me.witness && me.retired && me.holds);
#endif
	saidCancelled = saidCancelled || me.cancelled && !me.voted;
	shownFor = 0
}

/* The thief keeps the last vote to itself for as long as it likes. */
inline takeEffect() {
	count = liars;
	for (i : 0 .. HONEST - 1) { count = count + (operators[i].witness && operators[i].voted) }
	require(ordered && !dropped && count >= QUORUM);
	check(cancellation_holds, !saidCancelled);
	check(delay_is_served, shownFor == DELAY);
	check(pool_can_cancel, !cancelledInTime);
#ifdef GOAL_EFFECT
	goal(liars == 0);
#endif
}

active proctype steps() {
	atomic {
		for (i : 0 .. HONEST - 1) { operators[i].witness = true }
		i = 0
	}
	do
	:: atomic {
		select (o : 0 .. HONEST - 1);
		if
		:: o == 0 -> changeWitnesses()
		:: ordered = true
		:: tick()
		:: hearMandate()
		:: voteForIt()
		:: hearCancellation()
		:: cancelEverywhere()
#ifdef RIVAL
		:: reportCancelledElsewhere()
#else
		:: reportCancelled()
#endif
		:: takeEffect()
#if defined(RIVAL) || defined(TAKEOVER)
		:: !ordered -> me.retired = true
#endif
#ifdef CANCELLATION_NEEDS_ENTRY
		:: jammed = true
#endif
#ifdef SHORTER_DELAY_AT_ONCE
		:: delay = 0
#endif
#ifdef NEW_GUARDIAN_AT_ONCE
		:: guardianChanged = true
#endif
#ifdef UNSYNCED_CANCELLATION
		:: me.cancelled = false
#endif
		fi;
		sort(operators);
done:		o = 0; i = 0; count = 0; seated = 0
	}
	od
}
