package watch

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Cause names a kind of finding, in the API, the metrics and docs/reference/findings.md.
type Cause string

// effect is what a cause means for the member that has it.
type effect int

const (
	harmless effect = iota // the member is still counted on
	doubtful               // the member may or may not sign
	blocking               // the member does not sign
)

// kind is all that is said of a cause. No word of it comes from an operator.
type kind struct {
	cause     Cause
	severity  Severity // a finding is critical as well if its cause helps to stop a validator
	effect    effect
	blameless bool // it follows from what the pool has asked for, so it counts against no operator
	title     string
	text      string // of a case; it follows the operator's name, if the case has an operator
	fix       string
}

// catalogue has every kind, in the order in which findings of one weight are shown.
var catalogue []*kind

func define(k kind) *kind {
	catalogue = append(catalogue, &k)
	return &k
}

// Causes returns the name of every finding that there can be.
func Causes() (causes []Cause) {
	for _, k := range catalogue {
		causes = append(causes, k.cause)
	}
	return causes
}

const (
	askOwner   = "Ask each owner to run `splitkey status`, which says what to fix."
	replaceFix = "If it lasts, run `splitkey pool replace NAME`."
	resumeFix  = "Run `splitkey pool resume`."
)

// AboutBlockedChecks says what to do about members that cannot run the doppelganger check.
const AboutBlockedChecks = "The check needs liveness requests, which their beacon nodes refuse. " +
	"An imported key signs only once f+1 of its members have run the check. " +
	"Ask those operators to " + beacon.LivenessAdvice + ". No new import is needed. " +
	"But members that have missed epochs of the check need a node that still has those epochs' rewards: " +
	"without one, or if a key has voted in them, import the keys again."

// What the chain says.
var (
	slashed = define(kind{
		cause: "slashed", severity: Critical, title: "Validators are slashed",
		fix: "Find the second signer before you change anything: look for a copy of the key, and for old shares.",
	})
	noChain = define(kind{
		cause: "no_chain", severity: Warning, title: "The chain cannot be read, so earnings and statuses are unknown",
		fix: "Fix the pool's own beacon node, or name one with --beacon.",
	})
	noRewards = define(kind{
		cause: "no_rewards", severity: Warning, title: "The latest votes cannot be read",
		fix: "Name a beacon node that serves /eth/v1/beacon/rewards/attestations for the epoch before the last.",
	})
)

// What keeps a member from signing.
var (
	lying = define(kind{
		cause: "lying", severity: Critical, effect: blocking, title: "Operators were caught lying",
		text: "was caught lying, say more than f peers",
		fix:  "Run `splitkey pool replace NAME` for each.",
	})
	down = define(kind{
		cause: "down", severity: Warning, effect: blocking, title: "Operators are down",
		text: "answers neither us nor its peers",
		fix:  "Call each owner. " + replaceFix,
	})
	noBeaconNode = define(kind{
		cause: "no_beacon_node", severity: Warning, effect: blocking, title: "Operators have no beacon node",
		text: "has no beacon node that is up and in sync",
		fix: "Ask each owner to fix the node, or to add a fallback. " +
			"If many fail at once, look for a client or provider that they share.",
	})
	noDuties = define(kind{
		cause: "no_duties", severity: Warning, effect: blocking, title: "Operators do not know their duties",
		text: "gets no attesters, or no source for their votes, from its beacon node", fix: askOwner,
	})
	clockWrong = define(kind{
		cause: "clock_wrong", severity: Warning, effect: blocking, title: "Operators have a wrong clock",
		text: "has a clock that disagrees with its beacon node's", fix: askOwner,
	})
	diskFails = define(kind{
		cause: "disk", severity: Warning, effect: blocking, title: "Operators have a failing disk",
		text: "cannot write its slashing store in time", fix: askOwner,
	})
	atUnknownFork = define(kind{
		cause: "unknown_fork", severity: Warning, effect: blocking, title: "Operators have stopped at a fork",
		text: "runs a release that does not sign for this fork", fix: "Ask each owner to upgrade now.",
	})
	starting = define(kind{
		cause: "starting", severity: Note, effect: blocking, title: "Operators are starting",
		text: "has just started", fix: "Wait two slots. If it lasts, ask the owner to run `splitkey status`.",
	})
	halted = define(kind{
		cause: "halted", severity: Warning, effect: blocking, title: "Operators say that they cannot sign",
		text: "says that it cannot sign", fix: askOwner,
	})
	cutOff = define(kind{
		cause: "cut_off", severity: Warning, effect: blocking, title: "Operators are cut off",
		text: "answers us, but more than f peers have no link to it",
		fix:  "Ask each owner to run `splitkey doctor`, which checks the firewall and the address.",
	})
	shareless = define(kind{
		cause: "no_share", severity: Warning, effect: blocking, title: "Members lack shares",
		text: "has no share, which a refresh would give it",
		fix:  "Have the owner restore a later backup, or run `splitkey pool refresh`.",
	})
	uncertified = define(kind{
		cause: "no_certificate", severity: Warning, effect: blocking, title: "Members lack certificates",
		text: "holds a share, but not its certificate", fix: resumeFix,
	})
	handedOver = define(kind{
		cause: "handed_over", severity: Warning, effect: blocking, title: "Members have stopped for a resharing",
		text: "has handed it over, and STOPS SIGNING until the resharing is finished", fix: resumeFix,
	})
	doppelganger = define(kind{
		cause: "doppelganger", severity: Warning, effect: blocking, title: "Keys are live elsewhere",
		text: "FOUND A DOPPELGANGER: THE KEY IS LIVE ELSEWHERE, so it refuses to sign",
		fix: "Stop the other client, and then import the keys again, with its history. " +
			"To keep that client, take the keys back with `splitkey pool stop`, since they may yet sign here. " +
			"If no other client runs and the keys sign all the same, these members are wrong: replace them.",
	})
	checkBlocked = define(kind{
		cause: "doppelganger_check_blocked", severity: Warning, effect: blocking,
		title: "Imported keys cannot be checked", text: "cannot run the doppelganger check", fix: AboutBlockedChecks,
	})
	checking = define(kind{
		cause: "doppelganger_check", severity: Note, effect: blocking, blameless: true,
		title: "Imported keys are being checked",
		text:  "is still running the doppelganger check", fix: "Wait: the check takes a few epochs, once the validator is active.",
	})
	checkHeld = define(kind{
		cause: "doppelganger_check_held", severity: Warning, effect: blocking, blameless: true,
		title: "Imported keys need another import",
		text:  "is in a doppelganger check that waits for another import",
		fix:   "Run `splitkey pool import` again, with the keystore and its fullest history. Waiting does not help.",
	})
	heldByHistory = define(kind{
		cause: "held_by_history", severity: Warning, effect: blocking, blameless: true,
		title: "Imported keys wait for a later import's history",
		text:  "signs nothing under the history of a later import, which has no certificate",
		fix:   "Wait for the epoch from which the status says that the key signs. No member is at fault.",
	})
	keyHalted = define(kind{
		cause: "key_halted", severity: Critical, effect: blocking, title: "The migration has halted keys",
		fix: "Other members may hold them than the log names, so each member stops for good once it has read the halt. " +
			"One on v0.2.0 never reads it, so never run these keys elsewhere. Run `splitkey pool exit` for each, " +
			"but for one that the pool had stopped: that is its owner's.",
	})
	lockedOut = define(kind{
		cause: "locked_out", severity: Critical, effect: blocking, title: "Validators are locked out while the chain does not finalise",
		text: "cannot show that its disk has every plan, and does not attest",
		fix: "Run `splitkey pool vouch`, once every operator has said that it restored no backup or snapshot " +
			"since the chain last finalised.",
	})
	fenced = define(kind{
		cause: "fenced", severity: Warning, effect: blocking, title: "Members wait for an epoch plan",
		text: "waits for an epoch plan, and does not attest",
		fix:  "The wait ends when the chain finalises. If it does not, see `splitkey pool vouch --help`.",
	})
	uncleared = define(kind{
		cause: "uncleared", severity: Warning, effect: blocking, title: "Members await the start check",
		text: "has not ruled out that its disk is from before a resharing or a stop, and does not attest",
		fix: "It needs its own execution node, and the same view of the log from 2f other members. So bring back members " +
			"that are down, and have each run `splitkey doctor`. No vouch clears a member.",
	})
	uncarried = define(kind{
		cause: "awaits_migration", severity: Warning, effect: blocking, title: "Members await the pool's migration",
		text: "has read no final migration of the pool, and signs no duty",
		fix:  "Run `splitkey pool migrate`. If that is final, have each run `splitkey doctor`, which checks its execution node.",
	})
	unindexed = define(kind{
		cause: "no_index", severity: Warning, effect: blocking, title: "Members do not know that validators are active",
		text: "has not learnt the validator's index from its beacon node", fix: askOwner,
	})
	brokenLink = define(kind{
		cause: "broken_link", severity: Warning, effect: blocking, title: "Members cannot link",
		fix: "Ask both ends to run `splitkey doctor`, which checks the firewall and the address.",
	})
	oneForwarder = define(kind{
		cause: "one_relay", severity: Warning, title: "Members are linked through a single forwarder",
		text: "says that it has only one forwarder, and needs it for a peer",
		fix:  "Bring back an operator that can be called, or have an owner forward its port.",
	})
	silent = define(kind{
		cause: "silent", severity: Warning, effect: doubtful, title: "Operators do not answer us",
		text: "does not answer",
		fix:  "Check this machine's network, and then call the owners. If all have moved, give one present record to `splitkey pool add`.",
	})
	absent = define(kind{
		cause: "absent", severity: Warning, effect: doubtful,
		title: "Operators say that they are ready, and miss duties",
		text:  "was absent or late in its last attestation, say more than f peers",
		fix:   "After a restart this ends with the next attestation. Otherwise see `splitkey pool scorecard`. " + replaceFix,
	})
	noAgreement = define(kind{
		cause: "no_agreement", severity: Warning, effect: doubtful, title: "Members do not agree on their votes",
		text: "has got no attestation through with its peers for a whole epoch",
		fix: "Their beacon nodes may follow different branches, or their links be too slow. " +
			"Ask the owners to compare their heads, targets and sources with your node's.",
	})
	tooOld = define(kind{
		cause: "too_old", severity: Warning, effect: doubtful, title: "Operators cannot say whether they are ready",
		text: "runs a release that does not tell, and too few peers have seen it attest",
		fix:  "Ask each owner to upgrade.",
	})
)

// What will cost something later, or has done so.
var (
	willStop = define(kind{
		cause: "will_stop", severity: Warning, title: "Members will stop for a resharing",
		fix: "If no command is at work, run `splitkey pool resume`.",
	})
	newcomerFails = define(kind{
		cause: "newcomer_fails", severity: Warning, title: "New members of a resharing cannot take over",
		fix: "Call each owner. Nothing undoes the switch, and it needs a threshold of the new members. Keep the present ones running.",
	})
	forkAhead = define(kind{
		cause: "fork_ahead", severity: Warning, title: "Operators will stop at a coming fork",
		text: "runs a release that does not sign for the next epoch's fork", fix: "Ask each owner to upgrade before then.",
	})
	oldHead = define(kind{
		cause: "old_head", severity: Warning, title: "Operators sign on an old head",
		text: "still signs, but its beacon node has had no block for over an epoch", fix: askOwner,
	})
	listMissing = define(kind{
		cause: "list_missing", severity: Warning, title: "Operators lack a list of duties",
		text: "attests, but its beacon node does not name the proposers, the sync committee or the payload committees",
		fix:  askOwner,
	})
	runsTwice = define(kind{
		cause: "runs_twice", severity: Warning, title: "Operators run twice",
		text: "says that two processes hold its identity", fix: "Have the owner stop one of the two at once.",
	})
	votesMissed = define(kind{
		cause: "votes_missed", severity: Warning, title: "Votes were missed",
		fix: "See what the history says of that epoch, and which operators those validators share.",
	})
	blocksMissed = define(kind{
		cause: "blocks_missed", severity: Warning, title: "Blocks were missed",
		fix: "Ask a member for `splitkey status`, whose latest misses say why.",
	})
	noFinality = define(kind{
		cause: "no_finality", severity: Warning, title: "The chain does not finalise",
		fix: "Put off restores, moves and long stops: see docs/troubleshooting.md on finality.",
	})
	notDeposited = define(kind{
		cause: "not_deposited", severity: Note, title: "Validators are not on the chain",
		text: "not deposited: the chain has no account for it, and no deposit in its queue",
		fix: "Send each deposit in the pool's deposits/ once. One that you have sent shows here within two epochs " +
			"of its transaction: look at that transaction before you send it again.",
	})
	importNotOnChain = define(kind{
		cause: "import_not_on_chain", severity: Warning, title: "Imported keys are not on the chain",
		fix: "No member is at fault. The keystore may be for another network, or hold only a share, as those of other " +
			"distributed validators do: then take it back with `splitkey pool stop`. If its deposit is on its way, wait.",
	})
	depositsUnread = define(kind{
		cause: "deposits_unread", severity: Note, title: "The chain's queue of deposits could not be read",
		fix: "These validators have no account yet, but their deposits may wait in that queue. DO NOT SEND ONE AGAIN " +
			"until another beacon node, or your own transactions, show that it is missing.",
	})
	retired = define(kind{
		cause: "retired", severity: Warning, title: "Retired operators still have seats",
		text: "is retired, but still has a seat", fix: "Run `splitkey pool replace` again.",
	})
	unfinished = define(kind{
		cause: "unfinished", severity: Note, title: "Work on keys is unfinished",
		fix: "Do what each line says, unless a command is at work.",
	})
	unerased = define(kind{
		cause: "unerased", severity: Note, title: "Old shares may still exist",
		text: "has not confirmed that its old share is erased",
		fix: "Wait a few epochs. A threshold of old shares is still the key, " +
			"so exit the validator if too many survive.",
	})
	unusedShares = define(kind{
		cause: "unused_shares", severity: Note, title: "Shares of a change that has not taken effect still exist",
		text: "holds shares that no switch has put in force",
		fix: "Unless a command is dealing now, they are left from one that failed, and are dropped within 20 epochs. " +
			"A threshold of them is the key, so ask those operators to destroy the backups that they have made meanwhile.",
	})
	switching = define(kind{
		cause: "switching", severity: Note, title: "Validators are about to get new shares",
		fix: "Nothing. Keep their present members running until then.",
	})
	sharedCause = define(kind{
		cause: "shared_cause", severity: Note, title: "More than f members of a committee could fail together",
		fix: "Ask some of those members to change, or see `splitkey pool rebalance --help`.",
	})
	otherRelease = define(kind{
		cause: "other_release", severity: Note, title: "Operators run another release than this one",
		fix: "Upgrade whichever is behind. Only releases that follow one another are sure to work together.",
	})
	upgradeDue = define(kind{
		cause: "upgrade_due", severity: Note, title: "Every operator runs this release, and the log still admits v0.3.1",
		fix: "Run `splitkey pool upgrade`, and again after the delay. Until then, restarts without finality can stop validators.",
	})
)

// What the log says.
var (
	mandateWaits = define(kind{
		cause: "mandate_waits", severity: Warning, title: "A mandate waits for the delay",
		fix: "If your guardian did not sign it, run `splitkey pool cancel` at once.",
	})
	logDiffers = define(kind{
		cause: "log_differs", severity: Warning, title: "Operators claim another log",
		text: "says that it has other final records than ours",
		fix:  "It is lying, or an execution node is: its own, or ours. Run `splitkey pool status` with another --execution.",
	})
	logUnreadable = define(kind{
		cause: "log_unreadable", severity: Warning, title: "Operators hold up the migration",
		text: "runs an earlier release, so this one cannot migrate the pool",
		fix:  "Migrate the pool with v0.3.1, or have every operator upgrade first.",
	})
	tpmUnreachable = define(kind{
		cause: "tpm_unreachable", severity: Warning, title: "Operators cannot reach their TPMs",
		text: "writes no plan, so it attests only while 2f+1 other members do",
		fix:  "Ask it to run `splitkey doctor`. " + replaceFix,
	})
	noExecutionNode = define(kind{
		cause: "no_execution_node", severity: Warning, title: "Operators have no working execution node",
		text: "cannot follow the pool's log, so it counts as faulty in a resharing and after a restart",
		fix:  "Ask it to run `splitkey doctor`.",
	})
	policyLacking = define(kind{
		cause: "policy_lacking", severity: Warning, title: "Operators lack the latest changes",
		text: "has not read records that are final, such as a change of policy",
		fix:  "Its execution node is down or behind: ask it to run `splitkey doctor`.",
	})
	departure = define(kind{
		cause: "departure", severity: Warning, title: "Validators have left the pool, but not cleanly",
		fix: "Run `splitkey pool status`, which says what is left to do.",
	})
	claimHeld = define(kind{
		cause: "claim_held", severity: Note, title: "The pool holds the claims of keys that it does not sign for",
		fix: "No other pool can import them. Unless a command is at work on them, finish the import with `splitkey pool import`, " +
			"or release the claim with `splitkey pool stop`.",
	})
	logBehind = define(kind{
		cause: "log_behind", severity: Warning, title: "The pool's log may be behind",
		fix: "Fix our execution node, or name another with --execution. Until then changes wait, and this report may lack validators.",
	})
	storeUnread = define(kind{
		cause: "store_unread", severity: Warning, title: "The pool's store cannot be read",
		fix: "Fix the store, or name it with --store. Until then this report may lack the plan, and which deposits are written.",
	})
)

// Repeats reports whether a finding only says again what the report's Log or Departed does.
func (f Finding) Repeats() bool {
	return slices.Contains([]Cause{mandateWaits.cause, logDiffers.cause, logBehind.cause, departure.cause}, f.Cause)
}

// haltKinds reads the names of an operator's halts. Any other name means halted.
// The two that are nil follow from the links and the other members, which we judge ourselves.
var haltKinds = map[string]*kind{
	"no_chain": noBeaconNode, "no_beacon_node": noBeaconNode, "duties_unknown": noDuties,
	"clock_wrong": clockWrong, "store_failing": diskFails, "store_slow": diskFails,
	"unknown_fork": atUnknownFork, "starting": starting,
	"no_links": nil, "alone": nil,
}

// problemKinds reads the names of an operator's other problems. We see the rest in its seats.
var problemKinds = map[string]*kind{"unknown_fork": forkAhead, "old_head": oldHead, "runs_twice": runsTwice, "tpm_unreachable": tpmUnreachable, "list_missing": listMissing, "pool_log_unread": noExecutionNode, "execution_behind": noExecutionNode}

var seatKinds = map[report.SeatState]*kind{
	report.SeatSilent:               silent,
	report.SeatShareless:            shareless,
	report.SeatUncertified:          uncertified,
	report.SeatStopping:             handedOver,
	report.SeatDoppelgangerDetected: doppelganger,
	report.SeatDoppelgangerBlocked:  checkBlocked,
	report.SeatDoppelgangerChecking: checking,
	report.SeatFenced:               fenced,
}

// seatKind returns what keeps a member from using its share.
func (p *place) seatKind() *kind {
	switch {
	case p.seat.Uncarried:
		return uncarried
	case p.seat.Uncleared:
		return uncleared
	case p.needsImport && p.seat.State == report.SeatDoppelgangerChecking:
		return checkHeld
	}
	return seatKinds[p.seat.State]
}

// needTexts says what to do about each need of a validator.
var needTexts = map[string]string{
	report.NeedsDealing: "a mandate for it is open: run `splitkey pool resume`, or `splitkey pool discard`",
	report.NeedsCertificate: "its handover is overdue. Its former members try again in each epoch: see that they and the " +
		"new members run, with their execution nodes, and that the chain finalises",
	report.NeedsHandover: "its next shares are in the log, and take over by themselves",
	report.NeedsNewShares: "its newest shares are lost: run `splitkey pool resume` with the guardian. Have ALL members keep " +
		"their older backups, since a threshold of older shares brings the key back",
	report.NeedsCommit: "a member lacks its certificate: run `splitkey pool resume`",
	report.NeedsDeposit: "this folder has written no deposit for it; if it needs one, " +
		"run `splitkey pool create`",
	report.NeedsStop: "its STOP is open, and it cannot be reshared meanwhile: finish that with `splitkey pool stop`, " +
		"or withdraw it with `splitkey pool discard`",
	report.NeedsImport: "its import is unfinished: run `splitkey pool import` again",
	report.NeedsTakingBack: "the log has GIVEN IT UP, though it may be funded: `splitkey pool refresh` takes it " +
		"back; if nobody of yours gave it up, the guardian is stolen, so exit it",
	report.NeedsDiscard: "its first shares are lost, so it must get no deposit: run `splitkey pool discard`",
}
