package chain

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

var errFinished = errors.New("the run is over")

// submission is a signed message as it arrived.
type submission struct {
	claim
	duty duty.Duty // the one that it would fulfil
	at   time.Time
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
	queue    []submission
	finished bool

	mu          sync.Mutex
	judge       Judge
	rosters     map[duty.Slot]map[duty.Duty]time.Time // what is owed, and when it first arrived in time
	closed      []SlotStats
	scores      []Score // by validator
	slots       *record.Appender[record.Slot]
	duties      *record.Appender[record.Duty]
	submissions *record.Appender[record.Submission]
	failure     error // the first failed write

	finish func() error // judges what is left and completes the files, once
}

// openLedger starts the chain's files of the record, all but cluster.json.
func (s *server) openLedger(chain *duty.Chain) (*ledger, error) {
	l := &ledger{world: s.world, registry: s.registry, network: s.network, onSlot: s.OnSlot, chain: chain, rosters: map[duty.Slot]map[duty.Duty]time.Time{}}
	l.finish = sync.OnceValue(l.complete)
	var err error
	l.slots, err = record.Slots.CreateUnbuffered(s.Dir)
	if err == nil {
		l.duties, err = record.Duties.CreateUnbuffered(s.Dir)
	}
	if err == nil {
		l.submissions, err = record.Submissions.CreateUnbuffered(s.Dir)
	}
	return l, err
}

// describe returns all of cluster.json but the genesis.
func (s *server) describe() record.Cluster {
	cfg := s.Config
	c := record.Cluster{
		FirstSlot:             s.world.first,
		Slots:                 cfg.Plan.Slots,
		SlotMS:                cfg.Plan.SlotMS,
		SlotsPerEpoch:         cfg.Plan.SlotsPerEpoch,
		DeadlineMS:            cfg.Plan.DeadlineMS,
		MaxRTTMS:              cfg.Plan.Network.MaxRTTMS(),
		ForkVersion:           ethspec.FuluVersion,
		GenesisValidatorsRoot: cfg.Cluster.Network.GenesisValidatorsRoot,
	}
	for _, v := range cfg.Cluster.Validators() {
		operators := make([]uint32, len(v.Operators))
		for k, id := range v.Operators {
			operators[k] = uint32(id)
		}
		c.Validators = append(c.Validators, record.Validator{Index: v.Index, PublicKey: v.PublicKey, Operators: operators, Shares: v.Shares})
	}
	return c
}

func (l *ledger) receive(submissions ...submission) error {
	l.queueMu.Lock()
	defer l.queueMu.Unlock()
	if l.finished {
		return errFinished
	}
	l.queue = append(l.queue, submissions...)
	return nil
}

// settle judges all that has arrived, and closes the slots up to and including last.
func (l *ledger) settle(last duty.Slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queueMu.Lock()
	queue, finished := l.queue, l.finished
	l.queue = nil
	l.queueMu.Unlock()
	if !finished {
		l.enter(queue, last)
	}
}

func (l *ledger) complete() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queueMu.Lock()
	l.finished = true
	l.queueMu.Unlock()
	current, _ := l.chain.SlotAt(time.Now())
	l.enter(l.queue, current)
	return errors.Join(l.failure, l.slots.Close(), l.duties.Close(), l.submissions.Close())
}

func (l *ledger) enter(queue []submission, last duty.Slot) {
	slices.SortStableFunc(queue, func(a, b submission) int { return a.at.Compare(b.at) })
	valid := l.verify(queue)
	verdicts := map[claim]Offence{}
	lines := make([]record.Submission, len(queue))
	for i, s := range queue {
		verdict := "refused: the signature is not that validator's"
		if valid[s.claim] {
			offence, heard := verdicts[s.claim]
			if !heard {
				offence = l.judge.Hear(s.validator, s.message)
				verdicts[s.claim] = offence
			}
			if verdict = l.land(s); offence != "" {
				verdict = "slashed: " + string(offence)
			}
		}
		kind, _ := record.KindOf(s.duty.Kind)
		lines[i] = record.Submission{
			AtMS: s.at.UnixMilli(), Kind: kind, Validator: s.validator, Message: s.message, Signature: s.signature[:], Verdict: verdict,
		}
	}
	l.failure = cmp.Or(l.failure, l.submissions.Append(lines...))
	for s := l.nextToClose(); s <= last && l.world.measured(s); s++ {
		l.close(s)
	}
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
	case !landed.IsZero():
		return "repeat"
	}
	roster[s.duty] = s.at
	return "accepted"
}

func (l *ledger) wellFormed(m duty.Message) bool {
	vote, isVote := m.(duty.Attestation)
	return !isVote || vote.Index == 0 && vote.Target.Epoch == l.world.epochOf(vote.Slot) && vote.Source.Epoch < vote.Target.Epoch
}

func (l *ledger) roster(s duty.Slot) map[duty.Duty]time.Time {
	if l.rosters[s] == nil && l.world.measured(s) {
		l.rosters[s] = map[duty.Duty]time.Time{}
		for _, d := range l.world.Owed(s) {
			l.rosters[s][d] = time.Time{}
		}
	}
	return l.rosters[s]
}

func (l *ledger) close(s duty.Slot) {
	blockAt := l.chain.Start(l.world.first).Add(l.world.BlockAt(s))
	stats := SlotStats{Number: len(l.closed)}
	var lines []record.Duty
	var waits []time.Duration
	for _, d := range l.world.Owed(s) {
		kind, _ := record.KindOf(d.Kind)
		lines = append(lines, record.Duty{Kind: kind, Validator: d.Validator, Slot: s})
		score := l.scoreOf(d.Validator)
		tally, own, opens := &stats.Attestations, &score.Attestations, blockAt
		if d.Kind == duty.KindProposal {
			tally, own, opens = &stats.Proposals, &score.Proposals, l.chain.Start(s)
		}
		tally.Owed++
		own.Owed++
		if landed := l.rosters[s][d]; !landed.IsZero() {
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
	delete(l.rosters, s)
	l.closed = append(l.closed, stats)
	if l.onSlot != nil {
		l.onSlot(stats, len(l.judge.slashed))
	}
	l.failure = cmp.Or(l.failure, l.duties.Append(lines...), l.slots.Append(record.Slot{
		Slot: s, BlockAtMS: blockAt.UnixMilli(), Head: l.world.Head(s), SourceEpoch: l.world.Source(l.chain.EpochOf(s)),
	}))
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
	return slices.ContainsFunc(l.judge.pasts[v], func(d deed) bool { return !d.proposal && d.target == e })
}
