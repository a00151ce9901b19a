package chain

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

var errFinished = errors.New("the run is over")

// submission is a signed message as it arrived.
type submission struct {
	duty      duty.Duty // the one that it would fulfil
	message   duty.Message
	signature tbls.Signature
	at        time.Time
	block     *record.Block
}

// inbox is what has arrived, and is not judged yet.
type inbox struct {
	submissions  []submission
	syncMessages []extra
	extras       []extra // the other kinds
}

// ledger judges and records submissions. It only queues them as they arrive, and does the dear work once their
// slot's deadline has passed: in large batches, and when the operators no longer need the processor.
type ledger struct {
	world    *World
	registry *registry
	network  ethspec.Network
	onSlot   func(SlotStats, int)
	chain    *duty.Chain

	queueMu  sync.Mutex
	queue    inbox
	finished bool

	mu          sync.Mutex
	judge       Judge
	pool        *Pool
	rosters     map[duty.Slot]map[duty.Duty]time.Time // what is owed, and when it first arrived in time
	closed      []SlotStats
	scores      []Score // by validator
	slots       *record.Appender[record.Slot]
	duties      *record.Appender[record.Duty]
	submissions *record.Appender[record.Submission]
	committees  *record.Appender[record.Committee]
	extras      *record.Appender[record.Extra]
	blocks      *record.Appender[record.Block]
	failure     error // the first failed write

	finish func() error // judges what is left and completes the files, once
}

// openLedger starts the chain's files of the record, all but cluster.json.
func (s *server) openLedger(chain *duty.Chain) (*ledger, error) {
	l := &ledger{world: s.world, registry: s.registry, network: s.network, onSlot: s.OnSlot, chain: chain, rosters: map[duty.Slot]map[duty.Duty]time.Time{}}
	l.finish, l.pool = sync.OnceValue(l.complete), s.world.NewPool()
	return l, errors.Join(
		create(record.Slots, s.Dir, &l.slots), create(record.Duties, s.Dir, &l.duties), create(record.Submissions, s.Dir, &l.submissions),
		create(record.Committees, s.Dir, &l.committees), create(record.Extras, s.Dir, &l.extras), create(record.Blocks, s.Dir, &l.blocks),
	)
}

func create[T any](file record.Lines[T], dir string, into **record.Appender[T]) (err error) {
	*into, err = file.CreateUnbuffered(dir)
	return err
}

// receive lets add put something into the inbox, unless the run is over.
func (l *ledger) receive(add func(*inbox)) error {
	l.queueMu.Lock()
	defer l.queueMu.Unlock()
	if l.finished {
		return errFinished
	}
	add(&l.queue)
	return nil
}

// collect empties the inbox.
func (l *ledger) collect() (in inbox, open bool) {
	l.queueMu.Lock()
	defer l.queueMu.Unlock()
	in, l.queue = l.queue, inbox{}
	return in, !l.finished
}

// settle judges all that has arrived, and closes the slots up to and including last.
func (l *ledger) settle(last duty.Slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if in, open := l.collect(); open {
		l.judgeAndClose(in, last)
	}
}

func (l *ledger) complete() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queueMu.Lock()
	l.finished = true
	l.queueMu.Unlock()
	in, _ := l.collect()
	current, _ := l.chain.SlotAt(time.Now())
	l.judgeAndClose(in, current)
	return errors.Join(l.failure, l.slots.Close(), l.duties.Close(), l.submissions.Close(), l.committees.Close(), l.extras.Close(), l.blocks.Close())
}

func (l *ledger) judgeAndClose(in inbox, last duty.Slot) {
	l.judgeSubmissions(in.submissions)
	l.judgeExtras(append(in.syncMessages, in.extras...))
	for s := l.nextToClose(); s <= last && l.world.measured(s); s++ {
		l.closeSlot(s)
	}
}

// verifyingCores leaves half of them free for requests.
func verifyingCores() int { return runtime.GOMAXPROCS(0) / 2 }

// judgeSubmissions verifies, judges and records attestations and blocks, in order of arrival.
func (l *ledger) judgeSubmissions(queue []submission) {
	slices.SortStableFunc(queue, func(a, b submission) int { return a.at.Compare(b.at) })
	claims, roots := make([]ethspec.Claim, len(queue)), map[duty.Message]duty.Root{}
	for i, s := range queue {
		if _, known := roots[s.message]; !known {
			roots[s.message] = l.network.Slashable(s.message)
		}
		claims[i] = ethspec.Claim{Key: l.registry.key(s.duty.Validator), Root: roots[s.message], Signature: s.signature}
	}
	valid := ethspec.Verify(claims, verifyingCores())
	verdicts := map[ethspec.Claim]Offence{}
	lines := make([]record.Submission, len(queue))
	for i, s := range queue {
		verdict := "refused: the signature is not that validator's"
		if valid[claims[i]] {
			offence, heard := verdicts[claims[i]]
			if !heard {
				offence = l.judge.Hear(s.duty.Validator, s.message)
				verdicts[claims[i]] = offence
			}
			if verdict = l.land(s); offence != "" {
				verdict = "slashed: " + string(offence)
			}
		}
		if s.block != nil && l.world.plan.HasExtras() {
			l.failure = cmp.Or(l.failure, l.blocks.Append(*s.block))
		}
		kind, _ := record.KindOf(s.duty.Kind)
		lines[i] = record.Submission{
			AtMS: s.at.UnixMilli(), Kind: kind, Validator: s.duty.Validator, Message: s.message, Signature: s.signature[:], Verdict: verdict,
		}
	}
	l.failure = cmp.Or(l.failure, l.submissions.Append(lines...))
}

func (l *ledger) nextToClose() duty.Slot { return l.world.first + duty.Slot(len(l.closed)) }

// land counts a validly signed submission towards its duty, and returns the verdict. Any head or target root will do.
func (l *ledger) land(s submission) string {
	if s.at.UnixMilli() > l.chain.Due(s.duty.Slot).UnixMilli() || s.duty.Slot < l.nextToClose() {
		return "late"
	}
	roster := l.roster(s.duty.Slot)
	landed, owed := roster[s.duty]
	switch {
	case !owed:
		return "not owed"
	case !l.wellFormed(s.message):
		return "refused: malformed"
	case s.block != nil && s.block.Flaw != "":
		return "refused: " + s.block.Flaw
	case !landed.IsZero():
		return "repeat"
	}
	roster[s.duty] = s.at
	if l.world.plan.Aggregation && s.duty.Kind == duty.KindAttestation {
		l.pool.Add(s.duty.Slot, s.duty.Validator, s.message, s.signature)
	}
	return "accepted"
}

func (l *ledger) wellFormed(m duty.Message) bool {
	vote, isVote := m.(duty.Attestation)
	return !isVote || vote.Index == 0 && vote.Target.Epoch == l.world.epochOf(vote.Slot) && vote.Source.Epoch < vote.Target.Epoch
}

// roster returns what a slot owes, each with the moment at which it landed, or zero.
func (l *ledger) roster(s duty.Slot) map[duty.Duty]time.Time {
	if l.rosters[s] == nil && l.world.measured(s) {
		l.rosters[s] = map[duty.Duty]time.Time{}
		for _, d := range l.world.Owed(s) {
			l.rosters[s][asSubmitted(d)] = time.Time{}
		}
	}
	return l.rosters[s]
}

// asSubmitted keeps of a duty what its submission tells.
func asSubmitted(d duty.Duty) duty.Duty {
	return duty.Duty{Kind: d.Kind, Slot: d.Slot, Validator: d.Validator, CommitteeIndex: d.CommitteeIndex}
}

// closeSlot ends the next slot, after which nothing lands in it, and records it with its duties.
func (l *ledger) closeSlot(s duty.Slot) {
	owed, blockAt := l.world.Owed(s), l.chain.Start(l.world.first).Add(l.world.BlockAt(s))
	stats := l.tally(s, owed, blockAt)
	delete(l.rosters, s)
	l.closeExtras(s, &stats)
	l.closed = append(l.closed, stats)
	if l.onSlot != nil {
		l.onSlot(stats, len(l.judge.slashed))
	}
	var lines []record.Duty
	var latecomer bool
	for _, d := range owed {
		kind, _ := record.KindOf(d.Kind)
		// A scenario's record has the keys of its own validators only, so it leaves out the duties of any that join.
		if founders := l.world.active.founders; founders == 0 || int(d.Validator) < founders {
			lines = append(lines, record.Duty{Kind: kind, Validator: d.Validator, Slot: s})
		} else if d.Kind == duty.KindProposal {
			latecomer = true
		}
	}
	l.failure = cmp.Or(l.failure, l.duties.Append(lines...), l.slots.Append(record.Slot{
		Slot: s, BlockAtMS: blockAt.UnixMilli(), Head: l.world.Head(s), SourceEpoch: l.world.Source(l.chain.EpochOf(s)), Latecomer: latecomer,
	}))
}

// tally counts a slot's duties, for the slot and for each validator.
func (l *ledger) tally(s duty.Slot, owed []duty.Duty, blockAt time.Time) SlotStats {
	stats := SlotStats{Number: len(l.closed)}
	var waits []time.Duration
	for _, d := range owed {
		score := l.scoreOf(d.Validator)
		tally, own, opens := &stats.Attestations, &score.Attestations, blockAt
		if d.Kind == duty.KindProposal {
			tally, own, opens = &stats.Proposals, &score.Proposals, l.chain.Start(s)
		}
		tally.Owed++
		own.Owed++
		if landed := l.rosters[s][asSubmitted(d)]; !landed.IsZero() {
			tally.Landed++
			own.Landed++
			if d.Kind == duty.KindAttestation {
				score.LastAttested = l.world.epochOf(s)
			}
			waits = append(waits, landed.Sub(opens))
		}
	}
	if len(waits) > 0 {
		slices.Sort(waits)
		percentile := func(p int) time.Duration { return waits[(len(waits)*p+99)/100-1] }
		stats.P50, stats.P99 = percentile(50), percentile(99)
	}
	return stats
}

func (l *ledger) stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Stats{Slots: slices.Clone(l.closed), Slashed: l.judge.Slashed()}
}

func (l *ledger) scoreOf(v duty.ValidatorIndex) *Score {
	for int(v) >= len(l.scores) {
		l.scores = append(l.scores, Score{})
	}
	return &l.scores[v]
}

func (l *ledger) score(v duty.ValidatorIndex) Score {
	l.mu.Lock()
	defer l.mu.Unlock()
	return *l.scoreOf(v)
}

func (l *ledger) slashed(v duty.ValidatorIndex) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Contains(l.judge.slashed, v)
}

// voted reports whether the chain has heard a validator's vote for an epoch, owed or not.
func (l *ledger) voted(v duty.ValidatorIndex, e duty.Epoch) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.judge.histories[v], func(d signedMessage) bool { return !d.proposal && d.target == e })
}
