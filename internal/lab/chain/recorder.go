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
	signature []byte
	at        time.Time
	by        uint32    // the operator whose node it reached
	reached   time.Time // and when, before that node's faults
	block     *record.Block
}

// inbox is what has arrived, and is not judged yet.
type inbox struct {
	submissions  []submission
	syncMessages []extra
	extras       []extra           // the other kinds
	envelopes    []record.Envelope // which the nodes have judged
}

// recorder judges and records submissions. Arriving submissions are only queued. The costly checks run after
// the slot's deadline: in large batches, and when the operators no longer need the processor.
type recorder struct {
	world    *World
	registry *registry
	network  ethspec.Network
	onSlot   func(SlotStats, int)
	chain    *duty.Chain
	zero     time.Time // when measured slot 0 begins
	offersOf func(proposal duty.Duty) []record.Offer
	dir      string
	landed   *landings

	queueMu  sync.Mutex
	queue    inbox
	finished bool

	mu          sync.Mutex
	judge       Judge
	votePool    *VotePool
	rosters     map[duty.Slot]map[duty.Duty]time.Time // what is owed, and when it first arrived in time
	closed      []SlotStats
	scores      []Score // by validator
	slots       *record.Appender[record.Slot]
	imports     *record.Appender[record.Import]
	duties      *record.Appender[record.Duty]
	submissions *record.Appender[record.Submission]
	committees  *record.Appender[record.Committee]
	extras      *record.Appender[record.Extra]
	blocks      *record.Appender[record.Block]
	envelopes   *record.Appender[record.Envelope]
	offers      *record.Appender[record.Offer]
	failure     error // the first failed write

	finish func() error // judges what is left and completes the files, once
}

// openRecorder starts the chain's files of the record, all but cluster.json.
func (s *server) openRecorder(chain *duty.Chain) (*recorder, error) {
	rec := &recorder{world: s.world, registry: s.registry, network: s.network, onSlot: s.OnSlot, chain: chain, rosters: map[duty.Slot]map[duty.Duty]time.Time{}}
	rec.finish, rec.votePool = sync.OnceValue(rec.complete), s.world.NewVotePool()
	rec.zero = chain.Start(s.world.first)
	rec.offersOf = s.offersOf
	rec.dir, rec.landed = s.Dir, s.landed
	return rec, errors.Join(
		create(record.Slots, s.Dir, &rec.slots), create(record.Duties, s.Dir, &rec.duties), create(record.Submissions, s.Dir, &rec.submissions),
		create(record.Committees, s.Dir, &rec.committees), create(record.Extras, s.Dir, &rec.extras), create(record.Blocks, s.Dir, &rec.blocks),
		create(record.Imports, s.Dir, &rec.imports),
		create(record.Envelopes, s.Dir, &rec.envelopes),
		create(record.Offers, s.Dir, &rec.offers),
	)
}

func create[T any](file record.Lines[T], dir string, into **record.Appender[T]) (err error) {
	*into, err = file.CreateUnbuffered(dir)
	return err
}

// receive lets add put something into the inbox, unless the run is over.
func (rec *recorder) receive(add func(*inbox)) error {
	rec.queueMu.Lock()
	defer rec.queueMu.Unlock()
	if rec.finished {
		return errFinished
	}
	add(&rec.queue)
	return nil
}

// collect empties the inbox.
func (rec *recorder) collect() (in inbox, open bool) {
	rec.queueMu.Lock()
	defer rec.queueMu.Unlock()
	in, rec.queue = rec.queue, inbox{}
	return in, !rec.finished
}

// settle judges all that has arrived, and closes the slots up to and including last.
func (rec *recorder) settle(last duty.Slot) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	if in, open := rec.collect(); open {
		rec.judgeAndClose(in, last)
	}
}

func (rec *recorder) complete() error {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.queueMu.Lock()
	rec.finished = true
	rec.queueMu.Unlock()
	in, _ := rec.collect()
	current, _ := rec.chain.SlotAt(time.Now())
	rec.judgeAndClose(in, current)
	return errors.Join(
		rec.failure, rec.recordImports(), rec.imports.Close(), rec.slots.Close(), rec.duties.Close(),
		rec.submissions.Close(), rec.committees.Close(), rec.extras.Close(), rec.blocks.Close(),
		rec.envelopes.Close(), rec.offers.Close(),
	)
}

// recordImports writes the imports of the slots that are closed. A chain that belongs to no run has no nodes to list.
func (rec *recorder) recordImports() error {
	if rec.world.active.founders == 0 {
		return nil
	}
	zeroMS := rec.zero.UnixMilli()
	payloads, payloadImports := rec.world.Payloads(rec.nextToClose(), zeroMS)
	return errors.Join(
		rec.imports.Append(rec.world.Imports(rec.nextToClose(), zeroMS)...),
		record.Payloads.Save(rec.dir, payloads),
		record.PayloadImports.Save(rec.dir, payloadImports),
	)
}

func (rec *recorder) judgeAndClose(in inbox, last duty.Slot) {
	rec.judgeSubmissions(in.submissions)
	rec.judgeExtras(append(in.syncMessages, in.extras...))
	rec.failure = cmp.Or(rec.failure, rec.envelopes.Append(in.envelopes...))
	for s := rec.nextToClose(); s <= last && rec.world.measured(s); s++ {
		rec.closeSlot(s)
	}
}

// verifyingCores leaves half of them free for requests.
func verifyingCores() int { return runtime.GOMAXPROCS(0) / 2 }

// judgeSubmissions verifies, judges and records attestations and blocks, in order of arrival.
func (rec *recorder) judgeSubmissions(queue []submission) {
	slices.SortStableFunc(queue, func(a, b submission) int { return a.at.Compare(b.at) })
	claims, roots := make([]ethspec.Claim, len(queue)), map[duty.Message]duty.Root{}
	for i, s := range queue {
		if _, known := roots[s.message]; !known {
			roots[s.message] = rec.network.Slashable(s.message)
		}
		claims[i] = rec.network.ClaimIn(s.duty.Slot, rec.registry.keys(s.duty.Validator), roots[s.message], s.signature)
	}
	valid := ethspec.Verify(claims, verifyingCores())
	verdicts := map[ethspec.Claim]Offence{}
	lines := make([]record.Submission, len(queue))
	for i, s := range queue {
		verdict := "refused: the signature is not that validator's"
		if valid[claims[i]] {
			offence, heard := verdicts[claims[i]]
			if !heard {
				offence = rec.judge.Hear(s.duty.Validator, s.message)
				verdicts[claims[i]] = offence
			}
			if verdict = rec.land(s); offence != "" {
				verdict = "slashed: " + string(offence)
				rec.eject(s.duty.Validator)
			}
		}
		if s.block != nil && rec.world.plan.HasExtras() {
			rec.failure = cmp.Or(rec.failure, rec.blocks.Append(*s.block))
		}
		kind, _ := record.KindOf(s.duty.Kind)
		lines[i] = record.Submission{
			AtMS: s.at.UnixMilli(), Kind: kind, Validator: s.duty.Validator, Message: s.message, Signature: s.signature, Verdict: verdict,
		}
		if s.by != 0 {
			lines[i].By, lines[i].ReachedMS = s.by, s.reached.UnixMilli()
		}
	}
	rec.failure = cmp.Or(rec.failure, rec.submissions.Append(lines...))
}

// eject gives a slashed validator its exit epoch, unless it is one of the scenario's plan.
func (rec *recorder) eject(v duty.ValidatorIndex) {
	if int(v) >= rec.world.active.founders {
		rec.landed.noteSlashing(v, rec.world.epochOf(rec.nextToClose()))
		rec.world.active.leave(v, rec.world.epochOf(rec.nextToClose())+1+Lookahead)
	}
}

func (rec *recorder) nextToClose() duty.Slot { return rec.world.first + duty.Slot(len(rec.closed)) }

// land counts a validly signed submission towards its duty, and returns the verdict. Any head or target root will do.
func (rec *recorder) land(s submission) string {
	times := rec.world.timesOf(s.duty.Slot)
	due := times.deadline
	if s.duty.Kind == duty.KindProposal {
		due = times.proposalDeadline
	}
	if s.at.UnixMilli() > rec.zero.Add(due).UnixMilli() || s.duty.Slot < rec.nextToClose() {
		return "late"
	}
	roster := rec.roster(s.duty.Slot)
	landed, owed := roster[s.duty]
	switch {
	case !owed:
		return "not owed"
	case !rec.wellFormed(s.message):
		return "refused: malformed"
	case s.block != nil && s.block.Flaw != "":
		return "refused: " + s.block.Flaw
	case !landed.IsZero():
		return "repeat"
	}
	roster[s.duty] = s.at
	if vote, isVote := s.message.(duty.Attestation); isVote {
		rec.landed.noteVote(s.duty.Validator, vote)
	} else if s.block != nil && !rec.world.plan.OwnBlocks {
		rec.landed.noteBlock(s)
	}
	if rec.world.plan.Aggregation && s.duty.Kind == duty.KindAttestation && !rec.world.underIzar(s.duty.Slot) {
		rec.votePool.Add(s.duty.Slot, s.duty.Validator, s.message, tbls.Signature(s.signature))
	}
	return "accepted"
}

func (rec *recorder) wellFormed(m duty.Message) bool {
	vote, isVote := m.(duty.Attestation)
	if !isVote {
		return true
	}
	w := rec.world
	// Under Gloas, index 1 says that an older head has its payload.
	mayBeOne := w.underGloas(vote.Slot) && vote.Head != w.blockOf(vote.Slot).root
	validIndex := vote.Index == 0 || vote.Index == 1 && mayBeOne
	return validIndex && vote.Target.Epoch == w.epochOf(vote.Slot) && vote.Source.Epoch < vote.Target.Epoch
}

// roster returns what a slot owes, each with the moment at which it landed, or zero.
func (rec *recorder) roster(s duty.Slot) map[duty.Duty]time.Time {
	if rec.rosters[s] == nil && rec.world.measured(s) {
		rec.rosters[s] = map[duty.Duty]time.Time{}
		for _, d := range rec.world.Owed(s) {
			rec.rosters[s][asSubmitted(d)] = time.Time{}
		}
	}
	return rec.rosters[s]
}

// asSubmitted keeps of a duty what its submission tells.
func asSubmitted(d duty.Duty) duty.Duty {
	return duty.Duty{Kind: d.Kind, Slot: d.Slot, Validator: d.Validator, CommitteeIndex: d.CommitteeIndex}
}

// closeSlot ends the next slot, after which nothing lands in it, and records it with its duties.
func (rec *recorder) closeSlot(s duty.Slot) {
	owed, slot := rec.world.Owed(s), rec.world.Record(s, rec.chain.Start(rec.world.first).UnixMilli())
	stats := rec.tally(s, owed, time.UnixMilli(slot.BlockAtMS))
	delete(rec.rosters, s)
	rec.closeExtras(s, &stats)
	rec.closed = append(rec.closed, stats)
	rec.landed.judged.Store(uint64(s))
	if rec.onSlot != nil {
		rec.onSlot(stats, len(rec.judge.slashed))
	}
	var lines []record.Duty
	for _, d := range owed {
		kind, _ := record.KindOf(d.Kind)
		if d.Kind == duty.KindProposal {
			rec.failure = cmp.Or(rec.failure, rec.offers.Append(rec.offersOf(d)...))
		}
		// A scenario's record has the keys of its own validators only, so it leaves out the duties of any that join.
		if founders := rec.world.active.founders; founders == 0 || int(d.Validator) < founders {
			lines = append(lines, record.Duty{Kind: kind, Validator: d.Validator, Slot: s})
		} else if d.Kind == duty.KindProposal {
			slot.Latecomer = true
		}
	}
	rec.failure = cmp.Or(rec.failure, rec.duties.Append(lines...), rec.slots.Append(slot))
}

// tally counts a slot's duties, for the slot and for each validator.
func (rec *recorder) tally(s duty.Slot, owed []duty.Duty, blockAt time.Time) SlotStats {
	stats := SlotStats{Number: len(rec.closed)}
	var waits []time.Duration
	for _, d := range owed {
		score := rec.scoreOf(d.Validator)
		tally, own, opens := &stats.Attestations, &score.Attestations, blockAt
		if d.Kind == duty.KindProposal {
			tally, own, opens = &stats.Proposals, &score.Proposals, rec.chain.Start(s)
		}
		tally.Owed++
		own.Owed++
		if landed := rec.rosters[s][asSubmitted(d)]; !landed.IsZero() {
			tally.Landed++
			own.Landed++
			if d.Kind == duty.KindAttestation {
				score.LastAttested = rec.world.epochOf(s)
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

func (rec *recorder) stats() Stats {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return Stats{Slots: slices.Clone(rec.closed), Slashed: rec.judge.Slashed()}
}

func (rec *recorder) scoreOf(v duty.ValidatorIndex) *Score {
	for int(v) >= len(rec.scores) {
		rec.scores = append(rec.scores, Score{})
	}
	return &rec.scores[v]
}

func (rec *recorder) score(v duty.ValidatorIndex) Score {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return *rec.scoreOf(v)
}

func (rec *recorder) slashed(v duty.ValidatorIndex) bool {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return slices.Contains(rec.judge.slashed, v)
}

// voted reports whether the chain has heard a validator's vote for an epoch, owed or not.
func (rec *recorder) voted(v duty.ValidatorIndex, e duty.Epoch) bool {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return slices.ContainsFunc(rec.judge.histories[v], func(d signedMessage) bool { return !d.proposal && d.target == e })
}
