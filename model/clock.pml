/*
 * The clock rules of internal/core/recovery/clock.go, for one operator and its beacon nodes.
 * They must give what recovery.pml assumes: no earlier image of the operator has acted after the start slot.
 *
 * Every clock may show another error each time that it is read. The one assumption is that some witness is right
 * whenever a start is placed or a slot is taken for begun. README.md has the bounds, the abstractions and the switches.
 */

/* Time is counted in ticks of a quarter second. A slot lasts one second, so that every second is a slot's edge. */
#define SKEW 2
#define SECOND 4
#define SLOT SECOND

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

/* The three margins, as the code has them. */
#ifndef WALL_MARGIN
#define WALL_MARGIN (2 * SKEW)
#endif
#ifndef NODE_MARGIN
#define NODE_MARGIN (3 * SKEW / 2)
#endif
#ifndef NODE_EARLY
#define NODE_EARLY (SKEW / 2)
#endif

/* True time begins late enough that no clock shows less than 0. */
#define DAWN (8 * SECOND)
#define DUSK (DAWN + SECONDS * SECOND)

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define within(error, bound) (-(bound) <= (error) && (error) <= (bound))

/* What the process knows of a node's clock: it now shows a time from earliest to latest. latest is 0 if the node is unheard. */
typedef Node {
	byte earliest;
	byte latest;
	bool right /* unknown to the process: the node's clock was right at every reading in this interval */
}

Node nodes[NODES];
byte time = DAWN;
byte startedAt; /* when the process started, by its monotonic clock; 0 once the start is placed */
byte acted;     /* the latest slot in which any image has acted */

/* The properties. Each has a name so that check.sh can tell which one failed. */
bool start_covers_the_past = true, goal_unreached = true;

#define check(property, condition) property = (condition); assert(property)

/* Scratch values, which are 0 between steps. */
short error;
byte n, took, made, shown, earliest, latest, heard;
bool witnessed;
#define node nodes[n]

/* A step that the rules or the assumption forbid changes nothing. */
#define require(condition) if :: (condition) :: else -> goto done fi

#ifdef NO_RIGHT_WITNESS
#define requireWitness() require(heard > 0)
#else
#define requireWitness() require(heard > 0 && witnessed)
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
	node.earliest = 0;
	node.latest = 0;
	node.right = false
}

/* Clock.Restart. */
inline start() {
	startedAt = time;
#ifndef KEEP_READINGS
	for (n : 0 .. NODES - 1) { forgetNode() }
#endif
	skip
}

/* The monotonic clock carries each interval along. */
inline tick() {
	time++;
	for (n : 0 .. NODES - 1) {
		node.earliest = node.earliest + (node.latest > 0);
		node.latest = node.latest + (node.latest > 0)
	}
	skip
}

/* A snapshot is resumed, and that is noticed. Its monotonic clock has stood still, so its intervals lag by its age. */
inline resume() {
	select (took : 1 .. time - DAWN);
	for (n : 0 .. NODES - 1) {
		node.earliest = (node.latest > 0 -> node.earliest - took : 0);
		node.latest = (node.latest > 0 -> node.latest - took : 0)
	}
	start()
}

/* Clock.hear. The node makes its answer at any moment of the round trip. */
inline hear() {
	select (n : 0 .. NODES - 1);
	select (took : 0 .. ROUND_TRIP);
	require(time - took >= startedAt);
	select (made : time - took .. time);
	pickError(SKEW / 2);

	/* The answer holds the Date header, and head_slot + sync_distance. */
	earliest = (made + error) / SECOND * SECOND;
	shown = (made + error) / SLOT;
	if
	:: n < ZERO_NODES -> select (shown : shown - HEAD_LAG .. (made + error) / SLOT)
	:: else
	fi;
#ifdef SYNC_DISTANCE
	earliest = shown * SLOT;
#endif

	/* Ticks are whole, so the last tick of the second stands for its end. */
#if defined(DATE_IS_EXACT)
	latest = earliest + took;
#elif defined(NO_ROUND_TRIP)
	latest = earliest + SECOND - 1;
#else
	latest = earliest + SECOND - 1 + took;
#endif
	witnessed = within(error, SKEW / 2);

	if
	:: node.latest > 0 && earliest > node.latest + SKEW -> start()
	:: else ->
		if
		:: node.latest > 0 && earliest <= node.latest && latest >= node.earliest ->
			earliest = max(earliest, node.earliest);
			latest = min(latest, node.latest);
#ifndef RIGHT_ONLY_NOW
			witnessed = witnessed && node.right
#endif
		:: else
		fi;
		node.earliest = earliest;
		node.latest = latest;
		node.right = witnessed
	fi
}

/* Clock.startTime. Nothing has depended on the wall clock's reading at the start, so its error is picked only now. */
inline placeStart() {
	pickError(SKEW);
	witnessed = within(error, SKEW);
	latest = startedAt + error + WALL_MARGIN;
#ifdef START_BY_NODES_ALONE
	latest = 0;
#endif
	for (n : 0 .. NODES - 1) {
		if
		:: node.latest > 0 ->
			heard++;
			witnessed = witnessed || node.right;
#ifdef START_BY_INTERVAL_BEGIN
			shown = node.earliest - (time - startedAt) + NODE_MARGIN;
#else
			shown = node.latest - (time - startedAt) + NODE_MARGIN;
#endif
#ifdef START_BY_EARLIEST_NODE
			made = (heard == 1 -> shown : min(made, shown))
#else
			made = max(made, shown)
#endif
		:: else
		fi
	}
	requireWitness();
#ifndef START_BY_WALL_ALONE
	latest = max(latest, made);
#endif
	check(start_covers_the_past, latest / SLOT >= acted);
#ifdef GOAL_WRONG_WALL
	/* The wall clock is far behind, and yet the start slot is exactly the slot in which an earlier image acted. */
	check(goal_unreached, !(error == -FAR && latest / SLOT == acted));
#endif
	startedAt = 0
}

/* Clock.reached. The process acts in the latest slot that it takes for begun. */
inline act() {
	pickError(SKEW);
	witnessed = within(error, SKEW);
	earliest = time + error;
#ifdef BEGUN_BY_NODES_ALONE
	earliest = 255;
#endif
	for (n : 0 .. NODES - 1) {
		if
		:: node.latest > 0 ->
			heard++;
			witnessed = witnessed || node.right;
#ifdef BEGUN_BY_INTERVAL_END
			shown = node.latest + NODE_EARLY;
#else
			shown = node.earliest + NODE_EARLY;
#endif
#ifdef BEGUN_BY_LATEST_NODE
			made = max(made, shown)
#else
			made = (heard == 1 -> shown : min(made, shown))
#endif
		:: else
		fi
	}
	requireWitness();
#ifndef BEGUN_BY_WALL_ALONE
	earliest = min(earliest, made);
#endif
	acted = max(acted, earliest / SLOT);
#ifdef GOAL_WRONG_NODE
	/* No node is right, and yet the process acts in the true slot. */
	check(goal_unreached, nodes[0].right || nodes[NODES - 1].right || earliest / SLOT != time / SLOT)
#endif
}

active proctype operator() {
	do
	:: atomic {
		if
		:: time < DUSK -> tick()
		:: time > DAWN -> resume()
		:: start()
		:: hear()
		:: select (n : 0 .. NODES - 1); forgetNode()
		:: startedAt > 0 -> placeStart()
		:: startedAt == 0 -> act()
		fi;
done:		error = 0; n = 0; took = 0; made = 0; shown = 0; earliest = 0; latest = 0; heard = 0; witnessed = false
	}
	od
}
