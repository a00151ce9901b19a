/*
 * How the leaders of one proposal share its time: internal/core/proposal/turns.go.
 *
 * Time is counted in hops, and a hop is one message's way to a quorum. The honest members keep the same time.
 * README.md has the properties, the abstractions and the switches.
 */

#ifndef F
#define F 2
#endif
#define DUE 40
/* From a proposal to a quorum's Prepares, if the bulk takes no time: the proposal, the holders' votes, the others' votes. */
#define TO_PREPARE 3
/* The Commits and the partials. */
#define TO_SIGN 2
#define ROUND_CHANGE 1
/* The wait for a leader that proposes nothing. */
#define MUTE 2

#define USUAL_CALL 30
#define ROOM_FOR_MUTE_LEADERS (DUE - F * (MUTE + ROUND_CHANGE) - TO_PREPARE - TO_SIGN - 1)
#if defined(NO_ROOM_FOR_MUTE_LEADERS) || USUAL_CALL < ROOM_FOR_MUTE_LEADERS
#define LAST_CALL USUAL_CALL
#else
#define LAST_CALL ROOM_FOR_MUTE_LEADERS
#endif

#define larger(a, b) ((a) > (b) -> (a) : (b))
#define share(from, leaders) ((LAST_CALL - (from)) / (leaders) - ROUND_CHANGE)

#ifdef EARLY_GO_AHEAD
#define GO_AHEAD_FROM 15
#elif defined(TRUSTS_ALTHOUGH_SPREAD)
#define GO_AHEAD_FROM LAST_CALL
#else
#define GO_AHEAD_FROM (spread -> LAST_ROUND_CHANGE : LAST_CALL)
#endif
#define LAST_ROUND_CHANGE (DUE - ROUND_CHANGE - TO_PREPARE - TO_SIGN - 1)

bool never_lost = true, in_time = true, outlasts_mute = true, at_once = true, needs_no_trust = true, goal_unreached = true;

init {
	short built, copy; /* when the nodes have built their blocks, and how long an honest leader takes for f copies */
	short now, end, ready, turns, faultyLeft = F, faulty = F;
	bool odd, wasOdd, fits, landed, lost, lateLiar, honestFailed, stalled, spread;

	/* An odd block is an honest leader's that the others will not vote for in time: the only large one, or an outbid one. */
	if :: odd = true; wasOdd = true :: skip fi;
	/* Each of the turns has room for the votes. */
	select (built : 0 .. LAST_CALL - (F + odd) * (TO_PREPARE + ROUND_CHANGE));
	select (copy : 0 .. DUE);
	fits = !odd && TO_PREPARE + copy <= share(built, F);
	/* Every member sends its bulk from the build on, if that reaches 2f others in time for another round. */
	if :: built + 2 * copy <= LAST_ROUND_CHANGE -> spread = true :: skip /* the release before does not */ fi;
	now = built;

	do
	:: landed || lost || now >= DUE -> break
	:: else ->
		/* A round that begins well before the last call ends before it, however many leaders there have been. */
		turns = (LAST_CALL - now > TO_PREPARE + ROUND_CHANGE -> larger(faultyLeft, 1) : faultyLeft);
		end = (turns > 0 -> now + larger(share(now, turns), TO_PREPARE) : DUE);
		/* A turn in which the go-ahead begins to count has room for the votes on it. */
		end = (turns > 0 && now < LAST_CALL && end > LAST_CALL -> LAST_CALL + TO_PREPARE : end);
#ifndef TRUSTS_ALTHOUGH_SPREAD
		/* From the last call on, members that need no trust give a leader only the time for the votes. */
		end = (spread && end > LAST_CALL && now + TO_PREPARE <= LAST_ROUND_CHANGE -> larger(LAST_CALL, now + TO_PREPARE) : end);
#endif
#ifdef TIMER_FOR_EACH_STEP
		end = now + TO_PREPARE + (DUE - now) / larger(2, faultyLeft + 1);
#endif
		if
		/* A faulty leader gives the go-ahead if that counts yet, and then dies. Or it uses up any part of its turn. */
		:: faulty > 0 ->
			faulty--;
			lateLiar = lateLiar || faultyLeft <= 0 && honestFailed;
			if
			:: end > GO_AHEAD_FROM -> lost = true; stalled = true
			:: true -> select (now : now .. end); stalled = true
			:: true -> now = now + MUTE
			fi
		:: odd && faultyLeft > 0 && now == built ->
			odd = false;
#ifndef EVERY_ROUND_COUNTS
			faultyLeft++;
#endif
			now = now + larger(share(now, faultyLeft), TO_PREPARE)
		:: true ->
#ifdef BEGUN_AFRESH
			ready = now + copy;
#else
			ready = (spread -> larger(now, built + copy) : now + copy);
#endif
#ifdef SLOW_TAKER
			if :: faulty > 0 -> ready = DUE :: skip fi;
#endif
#ifdef F_VOTES_CUT_THE_WAIT
			if :: faulty > 0 -> end = now + TO_PREPARE :: skip fi;
#endif
			if
			:: ready > larger(now, GO_AHEAD_FROM) -> ready = larger(now, GO_AHEAD_FROM)
			:: else
			fi;
			if
			:: ready + TO_PREPARE <= end -> now = ready + TO_PREPARE + TO_SIGN; landed = now <= DUE
			:: else -> now = end; honestFailed = true
			fi
		fi;
		faultyLeft--;
		turns = 0; ready = 0; end = 0;
		now = now + ROUND_CHANGE
	od;

	/* Where the copies fit in a turn, no faulty leader gets to lead in the last quarter. */
	never_lost = !fits || !lost;
	/* However slow the copies are, the block lands unless they cost an honest leader its turn and a faulty one is last. */
	in_time = landed || lateLiar && !fits;
	/* Faulty leaders that propose nothing cost no block, whenever they come. */
	outlasts_mute = landed || stalled;
	/* With nobody faulty, the copies cost their own time once, and one round at most. */
	at_once = !spread || faulty < F || wasOdd || landed && now <= built + copy + 2 * (TO_PREPARE + ROUND_CHANGE) + TO_SIGN;
	/* Bulks that have spread by the last call land whoever leads then, if f short turns and a round still fit. */
	needs_no_trust = landed || !spread || built + copy > LAST_CALL || LAST_CALL + (F - faulty) * (TO_PREPARE + ROUND_CHANGE) > DUE - TO_PREPARE - TO_SIGN;
	goal_unreached = !lost;
#ifdef PROPERTY
	assert(PROPERTY)
#else
	assert(never_lost && in_time && outlasts_mute && at_once && needs_no_trust)
#endif
}
