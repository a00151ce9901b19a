/*
 * The round rules of internal/core/qbft, for three honest members and one Byzantine member.
 *
 * The state is what the honest members have said. A rule may fire whenever the messages that it
 * needs exist, and never has to, which covers any delay, loss, order and crash. The Byzantine member tells each
 * member whatever suits, so it adds one to every count. README.md has the bounds and the switches.
 */

#ifndef ROUNDS
#define ROUNDS 3
#endif

#ifdef SMALL_QUORUM
#define QUORUM 2
#else
#define QUORUM 3
#endif

#ifdef F_VOTERS
#define VOTERS 1
#else
#define VOTERS 2
#endif

#ifdef F_CLAIMS
#define CLAIMS 1
#else
#define CLAIMS 2
#endif

#ifdef F_SUPPORTERS
#define SUPPORTERS 1
#else
#define SUPPORTERS 2
#endif

/* With TWO_HEADS, round 1 has no leader, and each honest member's node has one of two heads. */
#if defined(TWO_HEADS) && !defined(LEAVE_WITHOUT_VOTE)
#define mayLeave (log[1].prepare[me] != 0)
#else
#define mayLeave true
#endif

#define HONEST 3
#define INVALID 4 /* a value is a bit: 1 and 2 are valid, and 0 is none */
#define HEARSAY 8 /* valid too, but no honest member has it at first hand */

typedef Round {
	bool reported[HONEST]; /* it entered the round. Its report is its part of the earlier rounds, which no longer changes */
	byte prepare[HONEST];
	byte commit[HONEST]
}

Round log[ROUNDS + 1];
byte round[HONEST] = 1;
byte decision[HONEST];

/* The properties. Each has a name so that check.sh can tell which one failed. */
bool agreement = true, validity = true, first_hand = true, leader_can_propose = true, goal_unreached = true;
bool head_proven = true;

#define me _pid
#define here log[round[me]]
#define votes(cast, v) (1 + ((cast[0] & v) != 0) + ((cast[1] & v) != 0) + ((cast[2] & v) != 0))

#ifdef ANY_VALUE
#define valid(v) true
#else
#define valid(v) (v != INVALID)
#endif

/*
 * A member votes for a value that it lacks at first hand only once f+1 members have, in any round. It may learn that
 * from their Prepares or from their reports. Every honest member has 1 and 2 at first hand here, which lets it do most.
 */
inline support(v) {
	voters = 1;
	for (m : 0 .. HONEST - 1) {
		voted = false;
		for (r : 1 .. ROUNDS) {
			voted = voted || (log[r].prepare[m] & v) != 0
		}
		voters = voters + voted
	}
	justified = justified && (v != HEARSAY || voters >= SUPPORTERS)
}

#if defined(STALE_VOTER)
#define testifies(r, p) true
#elif defined(LAST_VOTE_ONLY)
#define testifies(r, p) (r == round[me] - 1)
#else
#define testifies(r, p) (r >= p)
#endif

/*
 * Committee.Free and Committee.Bound for the value v in our round. More reports never hurt, so this takes all
 * that exist. If the argument `liar` is 1, it also takes the Byzantine member's best claim:
 * that it prepared v in round p, and voted for it ever since.
 */
inline justify(v, liar) {
	justified = round[me] == 1;
	for (p : 0 .. round[me] - 1) {
		claimed = liar; unopposed = liar; voters = liar;
		for (m : 0 .. HONEST - 1) {
			prepared = 0; voted = false;
			for (r : 1 .. round[me] - 1) {
				prepared = (log[r].commit[m] != 0 -> r : prepared);
				voted = voted || testifies(r, p) && (log[r].prepare[m] & v) != 0
			}
			if
			:: here.reported[m] ->
				same = prepared == p && (p == 0 || log[p].commit[m] == v);
				claimed = claimed || same;
				unopposed = unopposed + (prepared < p || same);
				voters = voters + voted
			:: else
			fi
		}
#if defined(UNJUSTIFIED)
		justified = true
#elif defined(NO_UNOPPOSED)
		justified = justified || (p == 0 -> unopposed >= QUORUM : claimed && voters >= VOTERS)
#else
		justified = justified || unopposed >= QUORUM && (p == 0 || claimed && voters >= VOTERS)
#endif
	}
}

/* The last honest report is in: with no help from the Byzantine member, a leader is free or bound to a valid value. */
inline checkLeader() {
	if
	:: here.reported[0] && here.reported[1] && here.reported[2] ->
		justify(1, 0);
		leader_can_propose = justified;
		justify(2, 0);
		leader_can_propose = leader_can_propose || justified;
		assert(leader_can_propose);
#ifdef TWO_HEADS
		/* The honest reports alone show f+1 first votes for one head, which every member then accepts. */
		head_proven = votes(log[1].prepare, 1) - 1 >= SUPPORTERS || votes(log[1].prepare, 2) - 1 >= SUPPORTERS;
		assert(head_proven)
#endif
	:: else
	fi
}

inline decide() {
	decision[me] = value;
	agreement = (decision[0] | decision[1] | decision[2]) == value;
	validity = value != INVALID;
	assert(agreement);
	first_hand = value != HEARSAY;
	assert(validity);
	assert(first_hand);
#ifdef GOAL
	/* The last round decides one value, though we had prepared the other in the first. */
	goal_unreached = !(votes(log[ROUNDS].commit, 2) >= QUORUM && value == 2 && log[1].commit[me] == 1);
	assert(goal_unreached)
#endif
}

/* One rule, for one value. A member that has decided goes on voting. */
inline act() {
	if
	/* Any leader may lie. In round 1 that lets each member vote for any value, just as if there were no leader. */
	:: here.prepare[me] == 0 -> justify(value, 1); support(value); here.prepare[me] = (justified -> value : 0)
#ifdef VOTE_TWICE
	:: round[me] == 1 && votes(here.prepare, value) >= 2 -> here.prepare[me] = here.prepare[me] | value
#endif
	/* A quorum of Prepares is enough, whatever we voted for ourselves. */
	:: here.commit[me] == 0 && votes(here.prepare, value) >= QUORUM -> here.commit[me] = value
	:: decision[me] == 0 ->
		for (r : 1 .. ROUNDS) {
			justified = justified || votes(log[r].commit, value) >= QUORUM
		}
		if
		:: justified || votes(decision, value) >= CLAIMS -> decide()
		:: else
		fi
	:: else
	fi
}

active [HONEST] proctype member() {
	byte value, p, m, r, prepared, unopposed, voters;
	bool justified, claimed, voted, same;

end:	do
	:: atomic {
		if
		/* Any later round at any time, which covers a timeout, a split, passing over a leader and skipping ahead. */
		:: round[me] < ROUNDS && mayLeave ->
			select (r : round[me] + 1 .. ROUNDS);
			round[me] = r;
			here.reported[me] = true;
			checkLeader()
		:: true ->
			if
			:: value = 1
			:: value = 2
			:: value = HEARSAY
			:: valid(INVALID) -> value = INVALID
			fi;
			act()
		fi;
		value = 0; p = 0; m = 0; r = 0; prepared = 0; unopposed = 0; voters = 0;
		justified = false; claimed = false; voted = false; same = false
	}
	od
}
