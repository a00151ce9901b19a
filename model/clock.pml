/*
 * Rules 1 and 2 of the Clock in internal/core/recovery/clock.go, for one operator and its beacon nodes.
 * They must give what recovery.pml assumes: no earlier image of the operator has acted after the start slot.
 *
 * Every clock may show another error each time that it is read, and no step of a clock is ever noticed.
 * The one assumption is that some clock is right whenever a start is placed or a slot is taken for begun.
 * README.md has the bounds, the abstractions and the switches.
 */

/* Time is counted in ticks of a quarter second. A slot lasts one second, so that every second is a slot's edge. */
#define LARGEST_SKEW 2
#define SECOND 4
#ifndef SLOT
#define SLOT SECOND
#endif

#ifndef SECONDS
#define SECONDS 3
#endif

#ifndef NODES
#define NODES 1
#endif

/* How many of the nodes speak the `zero` dialect. The others speak `distance`. */
#ifndef ZERO_NODES
#define ZERO_NODES 0
#endif

/* The largest error of any clock, the longest round trip to a node, and the most slots by which a head lags. */
#ifndef FAR
#define FAR 8
#endif
#ifndef ROUND_TRIP
#define ROUND_TRIP 2
#endif
#define HEAD_LAG 2

/* Rule 2's margins, as the code has them. */
#ifdef OWN_SKEW_TWICE
#define EARLIER_SKEW skew
#else
#define EARLIER_SKEW LARGEST_SKEW
#endif
#ifdef SHORT_WALL_MARGIN
#define WALL_MARGIN (skew + EARLIER_SKEW - 1)
#else
#define WALL_MARGIN (skew + EARLIER_SKEW)
#endif
#ifdef SHORT_NODE_MARGIN
#define NODE_MARGIN (skew / 2 + EARLIER_SKEW - 1)
#else
#define NODE_MARGIN (skew / 2 + EARLIER_SKEW)
#endif

/* True time begins late enough that no clock shows less than 0. */
#define DAWN (8 * SECOND)
#define DUSK (DAWN + SECONDS * SECOND)

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define within(error, bound) (-(bound) <= (error) && (error) <= (bound))

/* What the process knows of a node's clock. */
typedef Node {
	byte latestAtStart; /* 0 if the node has not answered since the start */
	bool right          /* unknown to the process: the node's clock was right at every reading since the start */
}

Node nodes[NODES];
byte time = DAWN;
byte skew = LARGEST_SKEW; /* the setting of the present process */
byte startedAt;           /* when the process started, by its monotonic clock; 0 once the start is placed */
byte acted;               /* the latest slot in which any image has acted */

/* The properties. Each has a name so that check.sh can tell which one failed. */
bool start_covers_the_past = true, goal_unreached = true;

#define check(property, condition) property = (condition); assert(property)

/* Scratch values, which are 0 between steps. */
short error;
byte n, took, made, date, slot, latest, byNodes, heard, lagging;
bool someRight, nodeRight;
#define node nodes[n]

/* A step that the rules or the assumption forbid changes nothing. */
#define require(condition) if :: (condition) :: else -> goto done fi

#ifdef NO_RIGHT_CLOCK
#define requireRightClock() require(heard > 0)
#else
#define requireRightClock() require(heard > 0 && someRight)
#endif

inline pickError(bound) {
#ifdef COARSE
	if
	:: error = -FAR
	:: error = -bound
	:: error = bound
	:: error = FAR
	fi
#else
	select (error : -FAR .. FAR)
#endif
}

inline forgetNode() {
	node.latestAtStart = 0;
	node.right = false
}

/* Clock.Restart, or a new process, which may have another setting. */
inline start() {
	startedAt = time;
	if
	:: skew = LARGEST_SKEW
	:: skew = 0
	fi;
#ifndef KEEP_READINGS
	for (n : 0 .. NODES - 1) { forgetNode() }
#endif
	skip
}

/* Node n answers a request that was sent `took` ago. It makes its answer at any moment of the round trip. */
inline answer() {
	select (took : 0 .. ROUND_TRIP);
	select (made : time - took .. time);
	pickError(skew / 2);
	nodeRight = within(error, skew / 2);
	date = (made + error) / SECOND * SECOND;
#ifdef SYNC_DISTANCE
	/* head_slot + sync_distance stands in for the Date header. */
	if
	:: n < ZERO_NODES -> select (date : date / SLOT - HEAD_LAG .. (made + error) / SLOT); date = date * SLOT
	:: else
	fi
#endif
	skip
}

/* nodeClock.note, while the start is not yet placed. */
inline hear() {
	select (n : 0 .. NODES - 1);
	answer();
#ifndef EARLIER_REQUEST
	require(time - took >= startedAt);
#else
	/* The answer was made before the start, and is taken for an answer of now. */
	date = date - took;
	took = 0;
#endif

	/* Ticks are whole, so the last tick of the second stands for its end. */
#if defined(DATE_IS_EXACT)
	latest = date - (time - took - startedAt);
#elif defined(NO_ROUND_TRIP)
	latest = date + SECOND - 1 - (time - startedAt);
#else
	latest = date + SECOND - 1 - (time - took - startedAt);
#endif
	if
	:: node.latestAtStart > 0 ->
		latest = min(latest, node.latestAtStart);
#ifndef RIGHT_ONLY_NOW
		nodeRight = nodeRight && node.right
#endif
	:: else
	fi;
	node.latestAtStart = latest;
	node.right = nodeRight
}

/* Rule 2: Clock.startTime. Nothing has depended on the wall clock at the start, so its error is picked only now. */
inline placeStart() {
	pickError(skew);
	someRight = within(error, skew);
#ifndef START_BY_NODES_ALONE
	latest = startedAt + error + WALL_MARGIN;
#endif
	for (n : 0 .. NODES - 1) {
		if
		:: node.latestAtStart > 0 ->
			heard++;
			someRight = someRight || node.right;
#ifdef START_BY_EARLIEST_NODE
			byNodes = (heard == 1 -> node.latestAtStart : min(byNodes, node.latestAtStart));
#else
			byNodes = max(byNodes, node.latestAtStart);
#endif
#ifndef KEEP_READINGS
			forgetNode()
#endif
		:: else
		fi
	}
	requireRightClock();
#ifndef START_BY_WALL_ALONE
	latest = max(latest, byNodes + NODE_MARGIN);
#endif
	check(start_covers_the_past, latest / SLOT >= acted);
#ifdef GOAL_WRONG_WALL
	/* The wall clock is far behind, and yet the start slot is exactly the slot in which an earlier image acted. */
	check(goal_unreached, !(error == -FAR && latest / SLOT == acted));
#endif
	startedAt = 0
}

/* Rule 1: Clock.confirm. Any of the nodes answer. Each reading is carried on to the present by the monotonic clock. */
inline act() {
	pickError(skew);
	someRight = within(error, skew);
	slot = (time + error) / SLOT;
#ifdef BEGUN_BY_NODES_ALONE
	slot = slot + 1;
#endif
	for (n : 0 .. NODES - 1) {
		if
		:: skip /* the node is silent */
		:: answer();
			heard++;
			someRight = someRight || nodeRight;
#ifdef GOAL_WRONG_NODE
			byNodes = byNodes + nodeRight;
#endif
			/* The answer came at some moment since it was made. */
			select (made : made .. time);
			date = date + (time - made);
#ifdef BEGUN_BY_END_OF_SECOND
			date = date + SECOND - 1;
#endif
			lagging = lagging + (date < slot * SLOT / SECOND * SECOND)
		fi
	}
	requireRightClock();
#if defined(BEGUN_BY_ANY_NODE)
	require(lagging < heard);
#elif !defined(BEGUN_BY_WALL_ALONE)
	require(lagging == 0);
#endif
	acted = max(acted, slot);
#ifdef GOAL_WRONG_NODE
	/* No node is right, and yet the process acts in the true slot. */
	check(goal_unreached, byNodes > 0 || slot != time / SLOT)
#endif
}

active proctype operator() {
	do
	:: atomic {
		if
		:: time < DUSK -> time++
		:: start()
		:: startedAt > 0 -> hear()
		:: select (n : 0 .. NODES - 1); forgetNode()
		:: startedAt > 0 -> placeStart()
		:: startedAt == 0 -> act()
		fi;
done:		error = 0; n = 0; took = 0; made = 0; date = 0; slot = 0; latest = 0; byNodes = 0; heard = 0; lagging = 0;
		someRight = false; nodeRight = false
	}
	od
}
