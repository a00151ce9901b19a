#!/bin/sh
# Checks the models with Spin. It fails unless every search of the real rules is complete and finds nothing,
# and every other search breaks just the property named here. README.md explains each search.
#
#   check.sh          the usual searches
#   check.sh --pool   only those of the pool's models
#   check.sh --deep   the searches with wider bounds, in their place
#
# JOBS is how many searches run at once. The default is one for each core, and at most 8 with --deep.
set -eu

# A search of over two seconds belongs in a long list. Those are compiled with optimisation, and the longest begin first.
# The others would be over before an optimising compiler is.
long_searches='
recovery holds                 -DHANDOVER -DLIMIT_ROLLED_BACK -DIN_DOUBT -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DEPOCHS=3 -DSLOTS=1
recovery holds
rounds   holds
recovery holds                 -DEPOCHS=4 -DLAG=0
recovery holds                 -DPOOL_VOUCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DHANDOVER -DEPOCHS=3 -DSLOTS=1 -DLAG=0
snapshot holds                 -DDATE_AGE=9 -DYOUNGEST=31 -DMAY_START_NEEDLESSLY
rounds   holds                 -DTWO_HEADS
recovery no_surround_vote      -DSOURCE_FROM_LAST_EPOCH -DEPOCHS=3 -DSLOTS=1 -DSTARTS=1
recovery no_surround_vote      -DPOOL_VOUCH_AHEAD -DPOOL_VOUCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DKEEP_ADOPTED -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DPOOL_VOUCH_FOR_ITS_OWN_EPOCH -DPOOL_VOUCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DPOOL_VOUCH_FOR_OLD_DISK -DPOOL_VOUCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DEPOCHS=3 -DLAG=0
recovery no_surround_vote      -DLATEST_NOT_START -DEPOCHS=3 -DSLOTS=1 -DSTARTS=1
recovery holds                 -DKEEP_ADOPTED -DHANDOVER -DLIMIT_ROLLED_BACK -DIN_DOUBT -DSLOTS=1 -DLAG=0
rounds   agreement             -DSTALE_VOTER
recovery holds                 -DBINDING -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DADOPT_OLD_EPOCH -DEPOCHS=3 -DSLOTS=1 -DSTARTS=0
recovery holds                 -DKEEP_ADOPTED -DVOUCH -DEPOCHS=1
recovery holds                 -DEPOCHS=1 -DSLOTS=3 -DLAG=2
recovery no_double_vote        -DVOUCH_OWNS_EPOCH -DVOUCH -DEPOCHS=1
recovery holds                 -DEPOCHS=4 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DONE_LOWEST_SOURCE -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DSIGN_OLD_EPOCH -DEPOCHS=3 -DSLOTS=1 -DSTARTS=0
recovery holds                 -DVOUCH -DEPOCHS=1
recovery no_surround_vote      -DCONFIRM_OLD_EPOCH -DEPOCHS=3 -DSLOTS=1 -DSTARTS=0
snapshot holds                 -DLENDS
clock    holds                 -DNODES=2 -DCOARSE -DROUND_TRIP=1
recovery no_surround_vote      -DREPORTS_OF_START_EPOCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_double_vote        -DKEEPS_TOO_SOON -DKEEP_ADOPTED -DEPOCHS=1
turns    never_lost            -DF_VOTES_CUT_THE_WAIT
recovery goal_unreached        -DGOAL_HANDOVER -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_double_vote        -DFEW_CONFIRMATIONS -DEPOCHS=1
recovery holds                 -DOFFICE=3 -DEPOCHS=4 -DSLOTS=1 -DLAG=0
recovery holds                 -DBLOCKS -DHANDOVER
turns    holds                 -DF=4
turns    holds
turns    needs_no_trust        -DTRUSTS_ALTHOUGH_SPREAD
rounds   leader_can_propose    -DVOTE_TWICE
turns    never_lost            -DSLOW_TAKER
fallback holds                 -DF=2
recovery no_surround_vote      -DSOURCE_FROM_ANY_DISK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DBLOCKS -DLAG=3
recovery no_surround_vote      -DKEEPS_AN_EARLIER_EPOCH -DKEEP_ADOPTED -DEPOCHS=3 -DSLOTS=1 -DLAG=0
clock    holds                 -DSYNC_DISTANCE
'

searches='
rounds   goal_unreached        -DGOAL
recovery no_double_vote        -DPLAN_EARLY -DLAG=0
rounds   agreement             -DF_VOTERS
recovery no_surround_vote      -DCONFIRMER_GOES_BACK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DSTART_BELIEVES_UNUSED -DEPOCHS=3 -DSLOTS=1 -DLAG=0
clock    holds
fallback holds
fallback not_older             -DGIVE_UP_ON_LATE
fallback not_older             -DF_BEHIND
fallback not_older             -DUNKNOWN_IS_BEHIND
fallback not_older             -DANY_PAYLOAD
fallback median_lands          -DONLY_ITS_VOTERS
fallback named                 -DCHOICE=1
fallback named                 -DCHOICE=2
fallback named                 -DCHOICE=3
fallback goal_unreached        -DGOAL
payload  holds
payload  no_false_vote         -DCOUNT_EARLY_VOTES
payload  no_false_vote         -DEMPTY_VOTE
payload  goal_unreached        -DGOAL
sums     holds
sums     holds                 -DF=2
sums     no_false_sum          -DFOLLOW_ANY_VOTES
sums     no_false_sum          -DBLIND=2
sums     goal_unreached        -DGOAL
rounds   agreement             -DSMALL_QUORUM
rounds   agreement             -DUNJUSTIFIED
rounds   agreement             -DNO_UNOPPOSED
rounds   agreement             -DF_CLAIMS
rounds   leader_can_propose    -DLAST_VOTE_ONLY
rounds   head_proven           -DTWO_HEADS -DLEAVE_WITHOUT_VOTE
rounds   validity              -DANY_VALUE
rounds   first_hand            -DF_SUPPORTERS
turns    holds                 -DF=1
turns    never_lost            -DEARLY_GO_AHEAD
turns    in_time               -DTIMER_FOR_EACH_STEP -DF=4
turns    in_time               -DEVERY_ROUND_COUNTS
turns    outlasts_mute         -DNO_ROOM_FOR_MUTE_LEADERS
turns    at_once               -DBEGUN_AFRESH -DF=1
turns    goal_unreached
shortfall holds                -DF=1
shortfall holds
shortfall trust_is_needed      -DONE_LEADER_FEWER
shortfall others_follow        -DNO_QUORUM
shortfall outlasts_first_liars -DFIRST_LEADER_IS_TRUSTED
shortfall goal_unreached
recovery no_double_vote        -DLATE_STARTER -DEPOCHS=1 -DSTARTS=1
recovery no_double_vote        -DONE_SKEW -DEPOCHS=1
recovery no_double_proposal    -DONE_SKEW -DBLOCKS
recovery no_double_vote        -DBARE_CLOCK_EPOCH -DEPOCHS=1 -DSTARTS=1
recovery no_double_vote        -DWOKEN_KEEPS_OWNED -DEPOCHS=1 -DSTARTS=1
recovery no_double_vote        -DSIGN_IN_START_SLOT -DEPOCHS=1
recovery no_double_proposal    -DSIGN_IN_START_SLOT -DBLOCKS
recovery no_overlap            -DLIMIT_FROM_STORE -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_double_vote        -DSIGN_LATER -DEPOCHS=1
recovery no_surround_vote      -DSOURCE_TOO_LOW -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DSIGNER_GOES_BACK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DFEW_REPORTS -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DREPORTS_OF_EARLIER_EPOCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DREPORT_LOWEST_WITH_PLAN -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DREPORT_LOWEST_WITHOUT_PLAN -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DUNSYNCED_CONFIRMATION -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0 -DCURRENT_DISKS
recovery no_surround_vote      -DVOUCH_FOR_EMPTY_STORE -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0 -DSTARTS=1
recovery no_surround_vote      -DBELIEVED_OFFICE=3 -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_double_vote        -DPLANS_BY_SHARING -DEPOCHS=1 -DSTARTS=0
recovery no_overlap            -DLIMIT_SKIPS_PLAN -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_overlap            -DLIMIT_IN_THIS_EPOCH -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_overlap            -DPLAN_OVER_LIMIT -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_overlap            -DBLOCK_OVER_LIMIT -DHANDOVER -DBLOCKS
recovery no_overlap            -DLIMIT_ROLLED_BACK -DHANDOVER -DSLOTS=1 -DLAG=0 -DSTARTS=1
recovery no_double_vote        -DUNNOTICED_SNAPSHOT -DEPOCHS=1 -DSTARTS=0
recovery no_needless_binding   -DASKING_IS_ENOUGH -DBINDING -DSLOTS=1 -DLAG=0
recovery no_needless_binding   -DFEW_AGREE -DBINDING -DSLOTS=1 -DLAG=0
recovery goal_unreached        -DGOAL_SIGNATURE -DEPOCHS=1
recovery goal_unreached        -DGOAL_SIGNATURE -DBLOCKS
recovery goal_unreached        -DGOAL_ADOPTION -DEPOCHS=1
recovery goal_unreached        -DGOAL_RESUME -DEPOCHS=1
recovery goal_unreached        -DGOAL_ROLLBACK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery goal_unreached        -DGOAL_WAY_BACK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery goal_unreached        -DGOAL_FALL -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery goal_unreached        -DGOAL_VOUCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0 -DCURRENT_DISKS
recovery goal_unreached        -DGOAL_VOUCH -DPOOL_VOUCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0 -DCURRENT_DISKS
clock    start_covers_the_past -DSYNC_DISTANCE -DZERO_NODES=1
clock    start_covers_the_past -DBEGUN_BY_WALL_ALONE
clock    start_covers_the_past -DBEGUN_BY_NODES_ALONE
clock    start_covers_the_past -DBEGUN_BY_ANY_NODE -DNODES=2 -DCOARSE -DROUND_TRIP=0
clock    start_covers_the_past -DBEGUN_BY_END_OF_SECOND
clock    start_covers_the_past -DSTART_BY_WALL_ALONE
clock    start_covers_the_past -DSTART_BY_NODES_ALONE
clock    start_covers_the_past -DSTART_BY_EARLIEST_NODE -DNODES=2 -DCOARSE -DROUND_TRIP=0
clock    start_covers_the_past -DSHORT_WALL_MARGIN
clock    start_covers_the_past -DSHORT_NODE_MARGIN
clock    start_covers_the_past -DOWN_SKEW_TWICE
clock    start_covers_the_past -DDATE_IS_EXACT
clock    start_covers_the_past -DNO_ROUND_TRIP
clock    start_covers_the_past -DEARLIER_REQUEST
clock    start_covers_the_past -DKEEP_READINGS
clock    start_covers_the_past -DRIGHT_ONLY_NOW
clock    start_covers_the_past -DNO_RIGHT_CLOCK
clock    start_covers_the_past -DSLOT=10 -DSECONDS=6
clock    goal_unreached        -DGOAL_WRONG_WALL
clock    goal_unreached        -DGOAL_WRONG_NODE
snapshot snapshot_noticed      -DCHECK_AT_ONCE
snapshot snapshot_noticed      -DCHECK_ONE_ANSWER
snapshot snapshot_noticed      -DYOUNGEST=9 -DROUND_TRIP=0
snapshot snapshot_noticed      -DDATE_AGE=9 -DYOUNGEST=19 -DMAY_START_NEEDLESSLY
snapshot no_needless_start     -DSTEP_LIMIT=9
snapshot no_needless_start     -DDATE_AGE=9 -DYOUNGEST=31
snapshot delay_is_bounded      -DSTEPS_DO_NOT_ADD_UP
snapshot goal_unreached        -DGOAL
snapshot snapshot_noticed      -DLENDS -DANY_WALL_TIME
snapshot snapshot_noticed      -DLENDS -DANY_NODE_TIME
snapshot snapshot_noticed      -DLENDS -DEARLIER_READING
snapshot snapshot_noticed      -DLENDS -DNO_TOKEN
snapshot snapshot_noticed      -DLENDS -DASK_BY_WALL_ALONE
snapshot snapshot_noticed      -DLENDS -DNODES_SAY=0
snapshot snapshot_noticed      -DLENDS -DLAST_QUESTION=9
snapshot snapshot_noticed      -DLENDS -DNO_RIGHT_CLOCK
snapshot not_before_the_slot   -DLENDS -DUNCONFIRMED_GUARANTOR
snapshot snapshot_noticed      -DLENDS -DF_GUARANTORS
snapshot goal_unreached        -DLENDS -DGOAL_LENDS
'

# pool/README.md explains these.
long_pool_searches='
pool/leaving     holds
pool/handover    holds                  -DLATE_SHARES -DEPOCHS=2
pool/ending      holds
pool/handover    holds
pool/leaving     one_holder             -DSTOP_CLEARS_THE_CHECK
pool/shares      holds                  -DMANY_LOSSES
pool/handover    no_overlap             -DNO_FORMER_CERTIFICATE
pool/handover    goal_unreached         -DGOAL_CERTIFICATE
pool/leaving     goal_unreached         -DGOAL_RESTORED_AFTER_THE_STOP
pool/handover    no_overlap             -DUNDER_FORMER_WATERMARK
pool/handover    holds                  -DCLOSING -DEPOCHS=2
pool/first_epoch nothing_planned_before -DZERO_AFTER_ONE_RESHARING
pool/first_epoch nothing_planned_before -DFORK
pool/first_epoch goal_unreached         -DGOAL_ZERO
pool/shares      holds
pool/first_epoch holds
'

pool_searches='
pool/first       holds
pool/shares      holds                  -DLIAR
pool/mandates    holds                  -DMANDATES=4
pool/seats       holds
pool/mandates    carried_out_once       -DUNCHAINED
pool/mandates    guardian_saw_the_past  -DONLY_REPLAYS_REFUSED
pool/mandates    mandate_stays_good     -DNAMES_THE_HEAD
pool/mandates    carried_out_once       -DMOVE_STAYS_OPEN
pool/mandates    only_mandated_members  -DDEAL_UNMANDATED
pool/mandates    goal_unreached         -DGOAL_RIVAL_MANDATES
pool/mandates    goal_unreached         -DGOAL_SECOND_SWITCH
pool/seats       no_way_back            -DRETIRED_NEWCOMERS
pool/seats       no_way_back            -DGIVEN_UP_KEY_RETURNS
pool/seats       no_way_back            -DMOVE_OUTLASTS_RETIREMENT
pool/seats       goal_unreached         -DGOAL_RETIRED_KEEPS_A_SEAT
pool/handover    no_overlap             -DANY_FIRST_LIMIT
pool/handover    no_overlap             -DUNDER_STORED_LIMIT
pool/handover    no_overlap             -DLIMIT_RISES
pool/handover    no_overlap             -DLIMIT_FORGOTTEN
pool/handover    no_overlap             -DANY_LIMIT_WITHOUT_SHARE
pool/handover    one_successor          -DSECOND_LIST
pool/handover    one_successor          -DLIST_FORGOTTEN
pool/handover    no_overlap             -DFEW_HANDOVERS
pool/handover    no_overlap             -DMIXED_WATERMARKS
pool/handover    no_overlap             -DSUPERSEDED_SIGNS -DLATE_SHARES -DEPOCHS=2
pool/handover    no_overlap             -DSUPERSEDED_BY_A_LIMIT -DLATE_SHARES -DEPOCHS=2
pool/handover    one_successor          -DCLOSED_HANDS_OVER -DCLOSING -DEPOCHS=2
pool/handover    no_overlap             -DCLOSED_SIGNS -DCLOSING -DEPOCHS=2
pool/handover    goal_unreached         -DGOAL_LATER_WATERMARK
pool/ending      no_overlap             -DLATER_WATERMARK_IS_THE_LIMIT
pool/ending      no_overlap             -DANY_WATERMARK_IS_THE_FIRST
pool/ending      no_overlap             -DTRUSTED_WITHOUT_A_LOG
pool/ending      no_overlap             -DTAKEOVER_IGNORED
pool/ending      no_overlap             -DFRESH_SHARE_SIGNS
pool/ending      no_overlap             -DANY_LIMIT_COVERS_A_FRESH_SHARE
pool/ending      no_overlap             -DDOUBT_ENDS_WHEN_TOLD
pool/ending      no_needless_stop       -DALWAYS_AT_ONCE
pool/leaving     no_overlap             -DANY_FIRST_LIMIT
pool/leaving     no_overlap             -DFEW_HANDOVERS
pool/leaving     no_overlap             -DHISTORY_FROM_THE_LOG
pool/leaving     no_overlap             -DTWO_FAULTY
pool/leaving     one_holder             -DNO_MEMBERS_IS_NO_LIST
pool/leaving     key_survives           -DNO_OWNERS_PROOF
pool/leaving     key_survives           -DERASE_ON_THE_HANDOVER
pool/leaving     key_survives           -DERASE_ON_THE_MANDATE
pool/leaving     key_survives           -DERASE_ON_THE_NODE
pool/shares      stops_only_for_holders -DHANDOVER_ON_FEW_PROOFS -DLIAR
pool/shares      stops_only_for_holders -DHANDOVER_ON_OLD_PROOFS
pool/shares      stops_only_for_holders -DNO_RECEIPTS
pool/shares      stops_only_for_holders -DONE_PENDING_SHARE
pool/shares      stops_only_for_holders -DDROP_ANY_PENDING
pool/shares      command_loses_nothing  -DERASE_ON_A_QUORUM
pool/shares      command_loses_nothing  -DERASE_ON_A_QUORUM -DLIAR
pool/shares      command_loses_nothing  -DERASE_ON_OLD_PROOFS
pool/shares      command_loses_nothing  -DERASE_ON_MIXED_PROOFS
pool/shares      command_loses_nothing  -DERASE_UNCERTIFIED
pool/shares      command_loses_nothing  -DLATER_SHARING_REPLACES
pool/shares      command_loses_nothing  -DEITHER_SHARING_REPLACES
pool/shares      command_loses_nothing  -DMANY_LOSSES -DNO_SECOND_ANSWER
pool/first       short_only_if_later    -DSHORT_AT_ONCE
pool/first       certified_has_quorum   -DFEW_RECEIPTS
pool/first       deposit_has_all_holders -DDEPOSIT_BY_ANY
pool/first       goal_unreached         -DGOAL_SHORT
pool/shares      goal_unreached         -DGOAL_ERASURE
pool/first_epoch nothing_planned_before -DCERTIFICATES_OWN_EPOCH
pool/first_epoch nothing_planned_before -DZERO_AFTER_TAKEOVER
pool/first_epoch nothing_planned_before -DZERO_FOR_IMPORTS
'

deep_searches='
recovery holds                 -DEPOCHS=4 -DSLOTS=1
recovery holds                 -DHANDOVER -DEPOCHS=3 -DLAG=0
recovery holds                 -DF=2 -DBLOCKS -DHANDOVER
recovery holds                 -DF=2 -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DF=2 -DEPOCHS=1
clock    holds                 -DNODES=2 -DFAR=5 -DROUND_TRIP=1 -DSECONDS=2
clock    holds                 -DNODES=3 -DCOARSE -DROUND_TRIP=0 -DSECONDS=2
recovery no_surround_vote      -DVOUCH_BEFORE_EPOCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DCURRENT_DISKS
recovery holds                 -DHANDOVER -DSLOTS=1
recovery holds                 -DVOUCH -DSLOTS=1
recovery holds                 -DVOUCH -DHANDOVER -DSLOTS=1 -DLAG=0
recovery holds                 -DPOOL_VOUCH -DVOUCH -DHANDOVER -DSLOTS=1 -DLAG=0
recovery holds                 -DVOUCH -DLAG=0
recovery holds                 -DKEEP_ADOPTED -DHANDOVER -DLIMIT_ROLLED_BACK -DIN_DOUBT -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DKEEP_ADOPTED -DPOOL_VOUCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
pool/handover    holds -DEPOCHS=4
pool/first_epoch holds -DEPOCHS=6
pool/handover    holds -DF=2 -DEPOCHS=2
'

search() {
	optimise=$1 model=$2 expected=$3
	shift 3
	name="$model $*"
	folder=$(mktemp -d "$scratch/XXXXXX")
	cp "$models/$model.pml" "$models/pool/common.h" "$folder"
	[ "$model" != snapshot ] || cp "$models/lending.pml" "$folder"
	cd "$folder"
	[ "$expected" = holds ] || set -- "$@" -DPROPERTY="$expected"
	{
		spin -DSYMMETRY "$@" -a "${model#*/}.pml" &&
			"$CC" "$optimise" -w -DSAFETY -DNOREDUCE -DMEMLIM="$megabytes" -o pan pan.c &&
			./pan -n -w"$hash_bits" -m1000000
	} >log 2>&1 || fail "could not be searched"

	seconds=$(awk '/^pan: elapsed time/ { print $4 }' log)
	states=$(awk '/states, stored/ { print $1 }' log)
	if [ "$expected" = holds ]; then
		grep -q 'errors: 0$' log || fail "has a counterexample"
		! grep -Eq 'not completed|too small|MEMLIM|out of memory' log || fail "was not searched to the end"
		printf 'ok    %-70s holds in all %s states (%s s)\n' "$name" "$states" "$seconds"
	else
		grep -q "assertion violated $expected " log || fail "should have broken $expected"
		printf 'ok    %-70s breaks %s after %s states, as it should (%s s)\n' "$name" "$expected" "$states" "$seconds"
	fi
	rm -rf "$folder"
}

fail() {
	cat log
	echo "FAIL  $name $1"
	exit 1
}

case "${1-}" in
search)
	"$@"
	exit
	;;
--deep) long=$deep_searches short='' megabytes=16384 hash_bits=26 ;;
--pool) long=$long_pool_searches short=$pool_searches megabytes=3072 hash_bits=24 ;;
'') long=$long_searches$long_pool_searches short=$searches$pool_searches megabytes=3072 hash_bits=24 ;;
*)
	echo "Usage: $0 [--pool | --deep]" >&2
	exit 2
	;;
esac

: "${CC:=cc}"
for tool in spin "$CC"; do
	if ! command -v "$tool" >/dev/null; then
		echo "$tool is missing. Install Spin and a C compiler: 'apt-get install spin gcc', or 'brew install spin'." >&2
		exit 2
	fi
done

models=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
trap 'exit 130' INT TERM
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
[ "${1-}" != --deep ] || cores=$((cores < 8 ? cores : 8)) # each of those can take 10 GB
export CC models scratch megabytes hash_bits
{
	echo "$long" | sed -n 's/^./-O2 &/p'
	echo "$short" | sed -n 's/^./-O0 &/p'
} | xargs -L 1 -P "${JOBS:-$cores}" sh "$models/check.sh" search
echo "Every search ended as it should."
