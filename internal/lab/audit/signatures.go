package audit

import (
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// theChain stands for an operator's id where the signature is a whole one, which the chain received.
const theChain = 0

// batchSize is large enough that the pairing hardly counts, and small enough to keep all cores busy.
const batchSize = 256

// claim is a signature as the record has it. Most lines repeat one that another line made.
type claim struct {
	from      uint32
	message   duty.Message // nil if the receiver never learnt it
	signature string
}

// sighting is one arrival of a signature.
type sighting struct {
	atMS    int64
	by      uint32 // the receiver; of a whole signature, the operator whose node it reached, if the record says
	sentMS  int64  // when it left, or reached that node; 0 if the record does not say
	stoodMS int64  // how long the receiver had just stood still
}

// signed is a signature, or a partial one, on a known message.
type signed struct {
	claim
	key        tbls.PublicKey
	generation *generation // of a partial
	receipts   []sighting  // the earliest first
	valid      bool
}

func (s *signed) firstMS() int64 { return s.receipts[0].atMS }

// loadSignatures passes over the partials of Byzantine members. They may be garbage, and no
// rule needs them: such a member is taken to have signed whatever would do harm.
func (r *run) loadSignatures(dir string) error {
	files, err := record.PartialsFiles(dir)
	if err != nil {
		return err
	}
	errs := make([]error, 1+len(files))
	fanout.Cores(len(errs), func(i int) {
		if i == 0 {
			errs[i] = record.Submissions.Each(dir, func(s record.Submission) {
				if v := r.byIndex[s.Validator]; v != nil && s.Message != nil {
					v.add(claim{theChain, s.Message, string(s.Signature)}, sighting{atMS: s.AtMS, by: s.By, sentMS: s.ReachedMS})
				}
			})
			return
		}
		file := files[i-1]
		errs[i] = file.Each(func(p record.Partial) {
			if v := r.byIndex[p.Validator]; v != nil && !r.byzantine[p.From] && v.hasMember(p.From) {
				v.add(claim{p.From, p.Message, string(p.Signature)}, sighting{p.AtMS, file.Receiver, p.SentMS, p.StoodMS})
			}
		})
	})
	return errors.Join(errs...)
}

func (v *validator) add(c claim, r sighting) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.claims == nil {
		v.claims = map[claim][]sighting{}
	}
	v.claims[c] = append(v.claims[c], r)
}

// verifySignatures turns each validator's claims into its valid submissions and partials.
func (r *run) verifySignatures() {
	candidates := make([][]*signed, len(r.validators))
	fanout.Cores(len(candidates), func(i int) {
		r.verifyUnderIzar(r.validators[i])
		candidates[i] = r.validators[i].candidates()
	})
	byMessage := map[duty.Message][]*signed{}
	for _, s := range slices.Concat(candidates...) {
		byMessage[s.message] = append(byMessage[s.message], s)
	}
	var batches [][]*signed
	for _, same := range byMessage {
		batches = slices.AppendSeq(batches, slices.Chunk(same, batchSize))
	}
	fanout.Cores(len(batches), func(i int) { r.verify(batches[i]) })
	for i, v := range r.validators {
		for _, s := range candidates[i] {
			switch {
			case s.valid && s.from == theChain:
				v.submissions = append(v.submissions, s)
			case s.valid:
				v.partials = append(v.partials, s)
			case s.from == theChain:
				v.forgeries = append(v.forgeries, s)
			}
		}
		slices.SortStableFunc(v.submissions, byArrival)
		slices.SortStableFunc(v.partials, byArrival)
		slices.SortStableFunc(v.forgeries, byArrival)
	}
}

// verifyUnderIzar takes a validator's leanXMSS claims out of the rest. A partial cannot be verified alone, so an honest
// member's counts as valid.
func (r *run) verifyUnderIzar(v *validator) {
	for c, receipts := range v.claims {
		slot := ethspec.SlotOf(c.message)
		if c.message == nil || !r.network.UnderIzar(slot) {
			continue
		}
		delete(v.claims, c)
		slices.SortFunc(receipts, byTime)
		s := &signed{claim: c, receipts: receipts, generation: r.generationIn(v, slot), valid: true}
		if c.from == theChain {
			if r.network.ClaimIn(slot, v.keys(), r.network.Slashable(c.message), []byte(c.signature)).True() {
				v.submissions = append(v.submissions, s)
			} else {
				v.forgeries = append(v.forgeries, s)
			}
			continue
		}
		if seats := func(t *generation) bool { return slices.Contains(t.Operators, c.from) }; !seats(s.generation) {
			s.generation = v.generations[slices.IndexFunc(v.generations, seats)]
		}
		v.partials = append(v.partials, s)
	}
}

func byTime(a, b sighting) int { return cmp.Or(cmp.Compare(a.atMS, b.atMS), cmp.Compare(a.by, b.by)) }

func byArrival(a, b *signed) int {
	return cmp.Or(cmp.Compare(a.firstMS(), b.firstMS()), cmp.Compare(a.from, b.from), cmp.Compare(a.signature, b.signature))
}

// candidates returns the claims worth checking, once each, with compressed signatures, in order of first arrival.
func (v *validator) candidates() []*signed {
	merged := map[claim][]sighting{}
	for c, receipts := range v.claims {
		if len(c.signature) != len(tbls.Signature{}) {
			compressed, err := tbls.ParseSignature([]byte(c.signature))
			if err != nil {
				if c.from == theChain {
					v.forgeries = append(v.forgeries, &signed{claim: c, receipts: receipts})
				}
				continue
			}
			c.signature = string(compressed[:])
		}
		for _, c.message = range v.guesses(c.message) {
			merged[c] = append(merged[c], receipts...)
		}
	}
	v.claims = nil
	var all []*signed
	for c, receipts := range merged {
		slices.SortFunc(receipts, byTime)
		if c.from == theChain {
			all = append(all, &signed{claim: c, key: v.PublicKey, receipts: receipts})
		}
		for _, t := range v.generations {
			if k := slices.Index(t.Operators, c.from); k >= 0 {
				all = append(all, &signed{claim: c, key: t.Shares[k], generation: t, receipts: receipts})
			}
		}
	}
	slices.SortFunc(all, byArrival)
	return all
}

// guesses returns the messages that a signature may be on: the one that the receiver noted, or else all that anyone saw for this validator.
func (v *validator) guesses(m duty.Message) (messages []duty.Message) {
	if m != nil {
		return []duty.Message{m}
	}
	for c := range v.claims {
		if c.message != nil && !slices.Contains(messages, c.message) {
			messages = append(messages, c.message)
		}
	}
	return messages
}

// verify checks signatures that are all on one message.
func (r *run) verify(batch []*signed) {
	claims := make([]tbls.Claim, len(batch))
	for i, s := range batch {
		claims[i] = tbls.Claim{Key: s.key, Signature: tbls.Signature([]byte(s.signature))}
	}
	root := r.network.Slashable(batch[0].message)
	for i, valid := range tbls.VerifyBatch(tbls.Hash(root[:]), claims) {
		batch[i].valid = valid
	}
}
