package chainlog

// The properties of a migration whose log may lack a stop.
const (
	// stopLasts: the members do not sign for a stopped key, if the guardian remembers the stop.
	stopLasts = "stop_lasts"
	// notBesideLive: nor for one that has voted in each epoch since its stop, even if the guardian has forgotten.
	notBesideLive = "not_beside_live"
	// notAfterAVote: nor for one that a run of the command has seen vote.
	notAfterAVote = "not_after_a_vote"
	// notAfterAnyVote: nor for one that has voted at all since its stop, even while nobody watched.
	notAfterAnyVote = "not_after_any_vote"

	idleKeySigns = "goal: a key that was never stopped signs again"
)

// lostStops is an imported key of an old pool. Its members act as one. They, the witnesses and the pool's folder may be
// restored to before a stop, after which the key runs elsewhere. The zero value of each switch is the rule.
type lostStops struct {
	assumesNoStop  bool // the command does not ask the guardian for the keys that it has stopped
	ignoresVotes   bool // it does not watch the chain
	answersOldPool bool // upgraded members answer the earlier pool program, which has neither rule
	takesOldDraft  bool // the command sends that program's draft
	draftUnwatched bool // it sends its own draft with no second look at the chain
	forgetsVotes   bool // it goes only by the votes of its own watch
	readsNoPast    bool // it does not read the epochs since the members' last vote
	passesUnread   bool // it takes epochs that no node has for quiet ones
}

const lastStopEpoch = 6

type stopDraft uint8

const (
	noDraft stopDraft = iota
	ownDraft
	oldDraft
)

type lostStopState struct {
	now      epoch
	upgraded bool
	// stopped says that the log has lost a stop. The guardian may have forgotten it too.
	stopped, forgotten bool
	hasPaused          bool  // the key has missed an epoch since then
	quiet              uint8 // the last epochs in a row with no vote, up to two
	seenVoting         bool
	hasVoted, isPruned bool // since the stop; the nodes have dropped those epochs
	draft              stopDraft
	signs              bool // the lane is open, and the key is not halted
}

func (lostStops) start() lostStopState { return lostStopState{} }

func (m lostStops) steps(s lostStopState, take func(lostStopState, label)) {
	if s.signs {
		return
	}
	step := stepsFrom(s, take)
	if s.now < lastStopEpoch {
		step(func(s *lostStopState) { s.now, s.quiet, s.hasPaused = s.now+1, min(s.quiet+1, 2), s.stopped }, "an epoch ends with no vote")
		if s.stopped || !s.upgraded {
			step(func(s *lostStopState) { s.now, s.quiet, s.hasVoted = s.now+1, 0, s.stopped }, "an epoch ends with a vote")
		}
	}
	step(func(s *lostStopState) { s.upgraded = true }, "the members upgrade")
	step(func(s *lostStopState) { s.upgraded = false }, "the members go back to an old image")
	if !s.upgraded && !s.stopped {
		// A guardian that remembers the stop destroys a draft of this release from before it, and so has none to send.
		step(func(s *lostStopState) { s.stopped, s.quiet, s.forgotten = true, 0, s.draft == ownDraft }, "the key is stopped, and all are restored")
	}
	step(func(s *lostStopState) { s.isPruned = true }, "the nodes drop old epochs")
	step(func(s *lostStopState) { s.forgotten = s.stopped }, "the guardian forgets")
	if !s.upgraded || m.answersOldPool {
		step(func(s *lostStopState) { s.draft = oldDraft }, "the earlier program drafts an opening")
	}
	if s.upgraded && m.answersOldPool {
		step(func(s *lostStopState) { s.signs = true }, "the earlier program migrates")
	}
	if s.upgraded && s.stopped && s.quiet == 0 {
		step(func(s *lostStopState) { s.seenVoting = true }, "a run sees a vote")
	}
	wasQuiet := !s.isPruned && !s.hasVoted || s.isPruned && m.passesUnread || m.readsNoPast
	isQuiet := s.quiet == 2 && (!s.seenVoting || m.forgetsVotes) && wasQuiet || m.ignoresVotes
	if s.upgraded && isQuiet && (!s.stopped || s.forgotten || m.assumesNoStop) {
		step(func(s *lostStopState) { s.draft = ownDraft }, "the command drafts an opening that does not halt the key")
	}
	if s.upgraded && (isQuiet || m.draftUnwatched) && (s.draft == ownDraft || s.draft == oldDraft && m.takesOldDraft) {
		step(func(s *lostStopState) { s.signs = true }, "the command sends the draft")
	}
}

func (lostStops) broken(s lostStopState) []string {
	return failing(map[string]bool{
		stopLasts:       s.signs && s.stopped && !s.forgotten,
		notBesideLive:   s.signs && s.stopped && !s.hasPaused,
		notAfterAVote:   s.signs && s.seenVoting,
		notAfterAnyVote: s.signs && s.hasVoted,
		idleKeySigns:    s.signs && !s.stopped,
	})
}
