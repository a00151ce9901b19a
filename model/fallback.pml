/*
 * The fallback of an epoch's first slot: internal/core/qbft/fallback.go, and Behind in internal/core/agreement/headvote.go.
 * README.md has the properties, the abstractions and the switches.
 */
#include "common.h"

#ifndef F
#define F 1
#endif
#define HONEST (2 * F + 1)

/* A vote is twice its block, and one more if it says that the payload is present. Block 3 is the slot's own. */
#define NEWEST 6
#define block(vote) ((vote) / 2)

byte own[HONEST]; /* the honest first votes, in rising order. A node has the payloads of the blocks before its head */
byte proposal;
bool voted[HONEST];
byte votes;
byte m, k, advised, behind, same, varied;

bool not_older = true, median_lands = true, median_advised = true, named = true;

#define parent(member) (own[member] == NEWEST -> 2 : block(own[member]))
#define lately_had(member, vote) (block(vote) <= parent(member) && block(vote) + 1 >= parent(member))
#define valid(member, vote) (own[member] != NEWEST || (vote) == NEWEST || lately_had(member, vote))
#define fallback(member, vote) (lately_had(member, vote) && (vote) < own[member])

#ifdef F_BEHIND
#define ENOUGH F
#else
#define ENOUGH (F + 1)
#endif

/* Counts the honest first votes that show member m a node that is no further than the proposal. */
inline count() {
	behind = 0; same = 0; varied = 0;
	for (k : 0 .. HONEST - 1) {
#if defined(UNKNOWN_IS_BEHIND)
		behind = behind + (own[k] <= proposal || block(own[k]) > block(own[m]));
#elif defined(ANY_PAYLOAD)
		behind = behind + (block(own[k]) <= block(proposal));
#elif defined(ONLY_ITS_VOTERS)
		behind = behind + (own[k] == proposal);
#else
		behind = behind + (own[k] <= proposal);
#endif
		same = same + (own[k] == proposal);
		varied = varied + (k < F || own[k] != own[k - F]) /* so many have no f+1 votes for one value among them */
	}
}

/* Whether member m may vote, if so many Byzantine members tell it whatever suits. */
#ifdef GIVE_UP_ON_LATE
#define shown(liars) (varied + (liars) >= HONEST)
#else
#define shown(liars) (behind + (liars) >= ENOUGH)
#endif
#define may_vote(liars) (!voted[m] && valid(m, proposal) && (own[m] == proposal || \
	fallback(m, proposal) && shown(liars) || same + (liars) > F || votes + (liars) > F))

inline try_to_vote(liars) {
	count();
	if
	:: may_vote(liars) -> voted[m] = true; votes++
	:: else
	fi;
	behind = 0; same = 0; varied = 0; k = 0
}

init {
	for (m : 0 .. HONEST - 1) {
		k = (m == 0 -> 0 : own[m - 1]);
		do
		:: k < NEWEST -> k++
		:: break
		od;
		own[m] = k
	}
	k = 0;
#ifdef CHOICE
	/*
	 * Any rule at all. Three members have voted for the blocks 1, 2 and 3, and the fourth is silent.
	 * It may be dead, so the rule must choose. Here it is only late, and one of the three has lied.
	 */
	proposal = CHOICE;
	for (m : 0 .. HONEST - 1) {
		same = same + (block(own[m]) == proposal);
		varied = varied | (1 << block(own[m]))
	}
	check(named, same > 0 || (varied | (1 << proposal)) != 14)
#else
	if
	:: /* Any leader proposes anything, and the members vote in any order. */
		select (proposal : 0 .. NEWEST);
		do
		:: select (m : 0 .. HONEST - 1);
			atomic { try_to_vote(F); m = 0 };
			check(not_older, votes == 0 || proposal >= own[0] && proposal <= own[HONEST - 1]);
#ifdef GOAL
			goal(votes == HONEST && proposal != own[0] && proposal != own[1] && proposal != own[2])
#endif
		od
	:: /* An honest leader proposes the middle one of the honest votes, and no liar helps. */
		block(own[HONEST - 1]) <= block(own[F]) + 1 ->
		proposal = own[F];
		atomic {
			for (m : 0 .. HONEST - 1) { try_to_vote(0) };
			for (m : 0 .. HONEST - 1) { try_to_vote(0) }
		};
		check(median_lands, votes == HONEST)
	:: /* Each member advises the oldest honest vote that it would vote for. The leader's own node does not matter. */
		block(own[HONEST - 1]) <= block(own[F]) + 1 ->
		atomic {
			for (m : 0 .. HONEST - 1) {
				for (advised : 0 .. HONEST - 1) {
					proposal = own[advised];
					count();
					if
					:: (own[m] == proposal || fallback(m, proposal)) && behind >= ENOUGH -> break
					:: else
					fi
				};
				votes = votes + (advised < HONEST && proposal == own[F])
			}
		};
		check(median_advised, votes > F)
	fi
#endif
}
