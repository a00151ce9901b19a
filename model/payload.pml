/*
 * The two statements of a payload attestation: internal/core/agreement/payloadvote.go.
 * README.md has the properties, the abstractions and the switches.
 */
#include "common.h"

#ifndef F
#define F 1
#endif
#define HONEST (2 * F + 1)

/* The bits of a vote. */
#define BLOBS 1
#define PAYLOAD 2

byte old;         /* the first so many honest members run an earlier release */
byte own[HONEST]; /* each node's last word */
bool voted[HONEST];
byte proposal, votes, m, k, on_payload, on_blobs;

bool no_false_vote = true, majority_lands = true;

#define agrees(vote, statement) (((vote) & statement) == (proposal & statement))

/* An earlier release's vote for the proposal may be of a time when its node had less. It is final only if it is full. */
#ifdef COUNT_EARLY_VOTES
#define final(vote) true
#else
#define final(vote) (k >= old || (vote) == (PAYLOAD | BLOBS))
#endif
#define backs(statement) (agrees(own[k], statement) && final(own[k]) || voted[k] && final(proposal))
#define backed(statement, backers, liars) (agrees(own[m], statement) || backers + (liars) > F)

#ifdef EMPTY_VOTE
#define falls_back (proposal == 0 && own[m] != (PAYLOAD | BLOBS))
#else
#define falls_back false
#endif

inline try_to_vote(liars) {
	for (k : 0 .. HONEST - 1) {
		on_payload = on_payload + backs(PAYLOAD);
		on_blobs = on_blobs + backs(BLOBS)
	};
	if
	:: m < old && (proposal & own[m]) == proposal -> voted[m] = true
	:: m >= old && !voted[m] && (backed(PAYLOAD, on_payload, liars) && backed(BLOBS, on_blobs, liars) || falls_back) ->
		voted[m] = true; votes++
	:: else
	fi;
	on_payload = 0; on_blobs = 0; k = 0
}

/* Counts the honest nodes that agree with each statement of the proposal. */
inline count_nodes() {
	for (k : 0 .. HONEST - 1) {
		on_payload = on_payload + agrees(own[k], PAYLOAD);
		on_blobs = on_blobs + agrees(own[k], BLOBS)
	}
}

init {
	for (m : 0 .. HONEST - 1) { select (k : 0 .. 3); own[m] = k };
	if
	:: /* Any leader proposes anything, the liars back it, and the members vote in any order. */
		select (old : 0 .. HONEST - 1);
		select (proposal : 0 .. 3);
		do
		:: atomic {
			select (m : 0 .. HONEST - 1);
			try_to_vote(F);
			count_nodes();
			check(no_false_vote, votes == 0 || on_payload > 0 && on_blobs > 0);
#ifdef GOAL
			goal(votes == HONEST && proposal != own[0] && proposal != own[1] && proposal != own[2]);
#endif
			on_payload = 0; on_blobs = 0; m = 0
		}
		od
	:: /* All are upgraded, an honest leader proposes what most of them say, and no liar helps. */
		atomic {
			proposal = PAYLOAD | BLOBS;
			count_nodes();
			proposal = (on_payload > F -> PAYLOAD : 0) | (on_blobs > F -> BLOBS : 0);
			on_payload = 0; on_blobs = 0;
			for (m : 0 .. HONEST - 1) { try_to_vote(0) }
		};
		check(majority_lands, votes == HONEST)
	fi
}
