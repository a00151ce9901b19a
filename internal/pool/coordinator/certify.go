package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// outcomeOf says what an entry is to name of a job, given the log's latest word on its validator, or returns false.
// It is called again after a rival's entry.
type outcomeOf func(*job, *validator) (poollog.Outcome, bool)

// logOutcomes appends the outcomes of some jobs, in as many entries as they need.
func (a *attempt) logOutcomes(jobs []*job, outcome outcomeOf, change func([]poollog.Outcome) *poollog.Change) {
	most := poollog.MaxItems
	if slices.ContainsFunc(jobs, func(j *job) bool { return j.secret != nil }) {
		most = poollog.MaxProved
	}
	for first := 0; first < len(jobs); first += most {
		chunk := jobs[first:min(first+most, len(jobs))]
		err := a.writer.Append(a.ctx, func(state *poollog.State) (*poollog.Change, error) {
			var outcomes []poollog.Outcome
			// What follows the first proof without one passes for a thief's, also within an entry.
			provesAll := slices.ContainsFunc(chunk, func(j *job) bool { return a.provesAtOnce(state, j) }) ||
				a.onlyProves
			for _, j := range chunk {
				v := state.Validators[j.ticket]
				if v == nil {
					continue
				}
				one, wanted := outcome(j, v)
				if !wanted {
					continue
				}
				one, err := a.proveImport(state, j, one, provesAll)
				if err != nil {
					return nil, err
				}
				outcomes = append(outcomes, one)
			}
			if len(outcomes) == 0 {
				return nil, nil
			}
			return change(outcomes), nil
		})
		if err != nil {
			for _, j := range jobs[first:] {
				j.err = fmt.Errorf("the pool's log: %w", err)
			}
			return
		}
	}
}

// logSharings appends the sharings that some jobs have dealt. It leaves out each whose move is no longer open: the job
// then goes on with the rival's sharing that has closed the move.
func (a *attempt) logSharings(jobs []*job) {
	if len(jobs) == 0 {
		return
	}
	var next duty.Watermark
	resharings := filter(jobs, func(j *job) bool { return j.generation > 0 })
	if len(resharings) > 0 {
		var err error
		next, err = a.chooseWatermark(resharings)
		if err != nil {
			failAll(jobs, err)
			return
		}
		a.rehearseStops(resharings, next)
		jobs = filter(jobs, func(j *job) bool { return j.err == nil })
	}
	a.step("appending the sharings")
	a.logOutcomes(jobs, func(j *job, v *validator) (poollog.Outcome, bool) {
		stillOpen := v.Open != nil && v.Open.Mandate == j.mandate
		if j.generation == 0 {
			return poollog.OutcomeOf(&j.dealt.Sharing, j.watermark), stillOpen
		}
		return poollog.OutcomeOf(&j.dealt.Sharing, next), stillOpen && next.Target > v.LastEpoch()
	}, func(outcomes []poollog.Outcome) *poollog.Change { return &poollog.Change{Sharings: outcomes} })

	for _, j := range jobs {
		if j.err == nil && a.hasMove(j) {
			j.err = a.whyNotLogged(j, next)
		}
	}
}

// whyNotLogged explains a move that is still open. A stop has no session that would have found it to be too soon.
func (a *attempt) whyNotLogged(j *job, next duty.Watermark) error {
	v := a.validatorOf(j)
	if v.Stopping() && next.Target <= v.LastEpoch() {
		return errTooSoon(v.LastEpoch())
	}
	return errWithdrawn
}

func (a *attempt) appendWatermarks(jobs []*job, outcome outcomeOf) {
	a.logOutcomes(jobs, outcome, func(outcomes []poollog.Outcome) *poollog.Change {
		return &poollog.Change{Watermarks: outcomes}
	})
}

// findSharings gives each job the certificate of its generation's last sharing, or else that sharing with its
// receipts.
// It asks the members for whatever another command has dealt.
func (a *attempt) findSharings(jobs []*job) {
	var unknown []*job
	for _, j := range jobs {
		v := a.validatorOf(j)
		if v == nil || int(j.generation) >= len(v.Generations) {
			j.fail(errWithdrawn)
			continue
		}
		isStop := len(v.Generations[j.generation].Members) == 0
		if isStop != j.stops {
			j.fail(errWithdrawn)
			continue
		}
		if isStop {
			a.findStop(j, v)
			continue
		}
		last := lastSharing(v, j.generation)
		j.certificate = a.certificateOf(last)
		isOurs := j.dealt != nil && j.dealt.Digest() == last.Digest
		switch {
		case j.renews:
			j.dealt = a.current(v)
			j.certificate = nil
		case j.certificate == nil && !j.deals && a.heldCertificate(v, j.generation) != nil:
			j.certificate = a.heldCertificate(v, j.generation)
		case j.certificate == nil && !isOurs:
			unknown = append(unknown, j)
		case isOurs && j.generation == 0 && j.mandate != manifest.Digest{}:
			j.madeNow = true
		}
	}
	a.spreadTo(unknown)
	askAll(a.conns, keyapi.Show, unknown, a.askForSharing)
	fanout.Cores(len(unknown), func(i int) {
		j := unknown[i]
		if j.certificate == nil && (j.dealt == nil || j.dealt.CheckReceipts(j.dealt.Receipts) != nil ||
			a.validatorOf(j).CheckFirstReceipts(j.dealt) != nil) {
			j.dealt = nil
			j.err = errSharesLost
		}
	})
	for _, j := range jobs {
		// Another copy may have imported the key meanwhile, with less of its history.
		c := j.certificate
		if c != nil && c.Generation == 0 && !c.LowWatermark.Covers(j.atLeast) {
			j.dealt = c
			j.certificate = nil
			j.watermark = j.watermark.Max(c.LowWatermark)
		}
	}
}

var errSharesLost = errors.New("too few of its members show a share of the sharing that the log names")

func (a *attempt) askForSharing(j *job, ask asker[keyapi.SharingName, keyapi.Shown]) {
	state := a.State()
	v := state.Validators[j.ticket]
	name := keyapi.SharingName{PublicKey: v.PublicKey, Digest: lastSharing(v, j.generation).Digest}
	j.dealt = nil
	j.mandate = manifest.Digest{}
	receipts := make([]manifest.Signature, len(v.Generations[j.generation].Members))
	for place, id := range v.Generations[j.generation].Members {
		ask(id, name, func(shown keyapi.Shown, err error) {
			c := shown.Certificate
			switch {
			case err != nil:
				j.blame(id, err)
			case c != nil && j.isFor(&c.Sharing) && isCertificateOf(state, name.Digest, c):
				j.certificate = c
			case shown.Receipt != nil && j.isFor(&shown.Receipt.Sharing) &&
				isReceiptOf(state, name.Digest, place, shown.Receipt):
				if j.dealt == nil {
					j.dealt = &manifest.Certificate{Sharing: shown.Receipt.Sharing, Receipts: receipts}
				}
				receipts[place] = shown.Receipt.Signature
			case shown.Receipt != nil && j.generation == 0 && len(v.Generations) > 1 &&
				state.Operators[id].Identity.Signed(name.Digest, shown.Receipt.Signature):
				receipts[place] = shown.Receipt.Signature // of a member that has erased its share, and the sharing too
			default:
				j.blame(id, errors.New("it holds no share"))
			}
		})
	}
}

func (j *job) isFor(s *manifest.Sharing) bool {
	return s.Ticket == j.ticket && s.Generation == j.generation
}

// isReceiptOf checks a receipt that the member at a place has shown.
func isReceiptOf(state *poollog.State, sharing manifest.Digest, place int, receipt *keyapi.Receipt) bool {
	if receipt.Sharing.Digest() != sharing {
		return false
	}
	_, _, err := state.Find(&receipt.Sharing)
	return err == nil && place < len(receipt.Sharing.Members) &&
		receipt.Sharing.Members[place].Identity.Signed(sharing, receipt.Signature)
}

// certifyFirst issues the certificates of generation 0. A new key needs only its receipts.
// An import gets the watermark that this command has computed, and never one that is known to be a thief's.
func (a *attempt) certifyFirst(jobs []*job) {
	imports := filter(jobs, func(j *job) bool { return j.secret != nil })
	a.appendWatermarks(imports, func(j *job, _ *validator) (poollog.Outcome, bool) {
		_, logged, err := a.State().Find(&j.dealt.Sharing)
		j.keepLoggedHistory(a.State()) // another copy may have imported the key meanwhile
		// Members clear no import that a fuller one follows in the log, so ours may need a name of its own.
		for a.State().HasFullerImport(j.ticket, manifest.ImportName{Sharing: j.dealt.Digest(), LowWatermark: j.watermark}) {
			j.watermark.Slot++
		}
		// It must also follow each lesser one, although a thief may have logged it before those.
		// And a thief's copy would not count as history.
		counts := a.State().OwnersHistory(j.ticket, j.furthest).Covers(j.watermark)
		isNew := err == nil && (logged.Watermarks[len(logged.Watermarks)-1] != j.watermark || !counts)
		return poollog.OutcomeOf(&j.dealt.Sharing, j.watermark), isNew
	})
	state := a.State()
	fanout.Cores(len(jobs), func(i int) {
		j := jobs[i]
		if j.err != nil {
			return
		}
		c := manifest.Certificate{Sharing: j.dealt.Sharing, Receipts: j.dealt.Receipts}
		if j.secret != nil {
			j.err = c.SetLowWatermark(j.watermark, j.secret)
		}
		if j.err == nil {
			j.err = state.Backs(&c)
		}
		if j.err == nil {
			j.certificate = &c
			j.renews, j.certifiedNow = false, true
			j.hasOldShares = j.secret != nil && !j.recertifies && j.wordUnder == 0 &&
				a.predatesTakeover(state.Validators[j.ticket], c.Digest())
		}
	})
}

// keepNewCertificates stores the jobs' certificates before any member gets them.
func (a *attempt) keepNewCertificates(jobs []*job) error {
	var fresh []*manifest.Certificate
	for _, j := range jobs {
		if a.certificates[j.certificate.Digest()] != j.certificate {
			fresh = append(fresh, j.certificate)
		}
	}
	return a.keepCertificates(fresh)
}
