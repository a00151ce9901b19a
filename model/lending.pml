/*
 * The rules of internal/core/lending, as one more way for snapshot.pml's operator to begin a slot. That includes
 * this file under LENDS.
 *
 * Its node is silent, so it asks the other members. f of them lie, and say yes to anything. An honest guarantor has a wall clock
 * and a node, each with any error, and one of them is right. README.md has the bounds and the switches.
 */

/* A quarter second and three quarters, rounded down. A right node's error is rounded down with them. */
#ifndef NODES_SAY
#define NODES_SAY 2
#endif
#ifndef LAST_QUESTION
#define LAST_QUESTION 7
#endif
#define NODE_SKEW 2

/* Scratch values. `came` is the true time at which the guarantor hears the question, and `read_at` when its node answers. */
short came, read_at, error;
bool confirmed, fresh;

/* What clock.pml needs of every act. */
bool not_before_the_slot = true;

/* Only the guarantor's right clock is tested. A wrong one shows whatever passes. */
inline guarantor() {
	if
	:: select (error : -SKEW .. SKEW);
		confirmed = read_at + error >= 0;
#ifdef ANY_WALL_TIME
		fresh = true
#else
		fresh = came + error < LAST_QUESTION
#endif
	:: select (error : -NODE_SKEW .. NODE_SKEW);
		confirmed = read_at + error >= 0;
#ifdef EARLIER_READING
		select (read_at : min(came, 0) .. read_at);
#endif
#ifdef ANY_NODE_TIME
		fresh = true
#else
		fresh = read_at + error < SECOND
#endif
#if defined(NO_RIGHT_CLOCK) || defined(F_GUARANTORS)
	:: confirmed = true; fresh = true
#endif
	fi;
#ifdef UNCONFIRMED_GUARANTOR
	confirmed = true;
#endif
	skip
}

inline lend() {
	atomic {
#ifdef ASK_BY_WALL_ALONE
		asked = NODES_SAY;
#else
		asked = max(0, -expected) + NODES_SAY;
#endif
		select (came : 0 .. SKEW);
		if
		:: came = came + asked + offset
		:: !resumed -> select (came : -2 * SECOND .. 0) /* every clock of the lender is far ahead */
#ifdef NO_TOKEN
		:: came = NODES_SAY /* the answer to an earlier image's question */
#endif
		fi;
		select (read_at : came .. came + SKEW);
		guarantor();
		if
		:: confirmed && fresh ->
			check(snapshot_noticed, !resumed);
			check(not_before_the_slot, read_at >= -SKEW);
#ifdef GOAL_LENDS
			check(goal_unreached, came < SKEW)
#endif
		:: else /* it lends nothing */
		fi;
		asked = 0; came = 0; read_at = 0; error = 0; confirmed = false; fresh = false
	}
}
