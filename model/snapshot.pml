/*
 * Rule 3 of the Clock in internal/core/recovery/clock.go: what counts as a start, and what must not.
 *
 * One operator has a healthy wall clock, which steps at will, and one beacon node with a true clock.
 * Between two slots, or two requests of a slot, a snapshot may be resumed with its monotonic clock standing still.
 * The wall clock then catches up by any steps, or not at all. README.md has the bounds and the switches.
 */

/* Time is counted in tenths of a second. Each offset says how far a clock is ahead of our wall clock. */
#define SECOND 10
#define SKEW 5
#define HEALTHY_GAP 7   /* 750 ms, rounded down since it is compared with "over" */
#define LEAST_JUMP 2    /* 250 ms, likewise */

/* The longest time for which the node keeps a Date header. */
#ifndef DATE_AGE
#define DATE_AGE 0
#endif

#ifndef ROUND_TRIP
#define ROUND_TRIP 1
#endif

/* The ages of the snapshots. */
#ifndef YOUNGEST
#define YOUNGEST (SECOND + ROUND_TRIP + 1)
#endif
#define OLDEST (4 * SECOND)

#ifndef STEP_LIMIT
#define STEP_LIMIT (2 * SKEW)
#endif

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

/* The whole second that holds a moment, which may be negative. */
#define secondOf(moment) (((moment) + 10 * SECOND) / SECOND * SECOND - 10 * SECOND)

short offset;   /* unknown to the process: the node's true offset */
bool resumed;   /* unknown to the process: it is a resumed snapshot */
bool measured;  /* a slot has been confirmed, so `expected` is set */
short expected; /* nodeClock.expectedOrigin, as an offset */
short gained;   /* by the wall clock, since Clock.confirmedOrigin */

/* The properties. Each has a name so that check.sh can tell which one failed. */
bool snapshot_noticed = true, no_needless_start = true, delay_is_bounded = true, goal_unreached = true;

#define check(property, condition) property = (condition); assert(property)

/* Scratch values, which are 0 between steps. Moments count from the slot's start, by the wall clock. */
short size, asked, answered, made, date, checkAt, dueAt, shown;
bool checked, reached, lagged;

/* A start ends the run: clock.pml takes over from there. */
inline start() {
#ifndef MAY_START_NEEDLESSLY
	check(no_needless_start, resumed);
#endif
#ifdef GOAL
	check(goal_unreached, !resumed);
#endif
	goto end
}

/* Clock.Look. A healthy clock stays within a skew of true time. A snapshot's clock moves towards that. */
inline step() {
	if
	:: resumed -> select (size : 0 .. offset + SKEW)
	:: else -> select (size : offset - SKEW .. offset + SKEW)
	fi;
	offset = offset - size;
	expected = (measured -> expected - size : 0);
	gained = gained + size;
	if
	:: size > STEP_LIMIT || -size > STEP_LIMIT -> start()
#ifndef STEPS_DO_NOT_ADD_UP
	:: gained > STEP_LIMIT -> start()
#endif
	:: else
	fi
}

/* A snapshot is resumed with every clock of ours standing where it stood. */
inline resume() {
	atomic {
		measured && !resumed ->
		select (size : YOUNGEST .. OLDEST);
		offset = offset + size;
		resumed = true;
		size = 0
	}
}

/* The node answers the request that was sent at `asked`, with a header that it made at any moment it may have. */
inline read() {
	atomic {
		select (answered : asked .. asked + ROUND_TRIP);
		select (made : asked - DATE_AGE .. answered);
		date = secondOf(made + offset);
		made = 0
	}
}

/* One slot's requests, until Clock.confirm holds. */
inline slot() {
	shown = -10 * SECOND;
	if
	:: measured -> /* a request just before the slot, for rule 5 */
		select (asked : -SKEW .. -1);
		read();
		shown = date - answered;
		answered = 0; date = 0
	:: skip
	fi;

#ifdef CHECK_AT_ONCE
	checkAt = 0;
#else
	checkAt = max(0, -expected);
#endif
	check(delay_is_bounded, checkAt <= 3 * SKEW);
	dueAt = checkAt;
	asked = 0;
	do
	:: read();
		/* nodeClock.hasJumped, without the test against the last reading, which only adds starts after a snapshot. */
		if
		:: measured && date - answered - expected > LEAST_JUMP ->
			if
			:: !checked && asked >= checkAt && asked <= dueAt + LEAST_JUMP -> start()
			:: !checked && asked >= checkAt && date - answered - min(expected, 0) > HEALTHY_GAP -> start()
			:: (checked || asked < checkAt) && date - answered > HEALTHY_GAP -> start()
			:: else
			fi
		:: else
		fi;

		/* nodeClock.noteInSlot. */
		if
		:: !reached ->
			reached = date >= 0;
			lagged = lagged || !reached;
			dueAt = (reached -> checkAt : max(checkAt, answered));
			shown = max(shown, (lagged -> date - asked : date - answered))
		:: else
		fi;
#ifdef CHECK_ONE_ANSWER
		checked = checked || asked >= checkAt;
#else
		checked = checked || asked >= checkAt && reached;
#endif
		if
		:: reached && checked -> break
		:: else ->
			if
			:: resume()
			:: skip
			fi;
			/* The next request goes after a pause. One goes at checkAt, or as soon after as it can. */
			select (size : 1 .. 2);
			asked = (asked >= checkAt -> answered + size : max(answered, min(answered + size, checkAt)));
			size = 0; answered = 0; date = 0
		fi
	od;
	check(snapshot_noticed, !resumed);

	/* nodeClock.settle. The first request was sent as the slot began. */
	expected = (lagged -> max(shown, -SKEW) : max(shown, 0));
	measured = true;
	gained = 0
}

#ifdef LENDS
#include "lending.pml"
#endif

active proctype operator() {
	select (offset : -SKEW .. SKEW);
	do
	:: atomic { step(); size = 0 }
	:: slot();
		atomic {
			asked = 0; answered = 0; date = 0; checkAt = 0; dueAt = 0; shown = 0;
			checked = false; reached = false; lagged = false
		}
	:: resume()
#ifdef LENDS
	:: measured -> lend()
#endif
	od;
end:	skip
}
