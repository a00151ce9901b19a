package coordinator

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// holdings is what the operators say that they have of one validator. An operator that did not answer is not in it.
// None of it comes with a proof, so it decides only what the pool tries, and what the status says.
type holdings map[cluster.OperatorID]*keyapi.Holding

func holds(h *keyapi.Holding, sharing manifest.Digest) bool {
	return h != nil && (slices.Contains(h.Shares, sharing) || slices.Contains(h.Pending, sharing))
}

// everMembers returns the members of all of a validator's generations.
func everMembers(v *validator) (ids []cluster.OperatorID) {
	for _, generation := range v.Generations {
		ids = cluster.Union(ids, generation.Members)
	}
	return ids
}

// survey asks every member and former member what it holds of these validators. It then fetches the certificates that
// the log names and the store lacks.
func (p *Pool) survey(ctx context.Context, validators []*validator) error {
	validators = p.withGivenUp(validators)
	p.Progress("asking the members", 0, len(validators))
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	askAll(conns, keyapi.Survey, validators, func(v *validator, ask asker[tbls.PublicKey, keyapi.Holding]) {
		said := holdings{}
		p.holdings[v.Ticket] = said
		p.surveyed[v.Ticket] = v
		for _, id := range everMembers(v) {
			ask(id, v.PublicKey, func(h keyapi.Holding, err error) {
				if err == nil {
					said[id] = &h
				}
			})
		}
	})
	// One operator is enough for each certificate, unless that operator lies.
	for _, askEvery := range []bool{false, true} {
		if err := conns.fetchCertificates(validators, askEvery); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// changedSinceSurvey returns the validators that later entries have changed or added.
func (p *Pool) changedSinceSurvey() []*validator {
	return filter(p.validators(), func(v *validator) bool { return p.surveyed[v.Ticket] != v })
}

// wanted is a certificate that we ask for.
type wanted struct {
	name    keyapi.SharingName
	claimed []cluster.OperatorID // the operators that say they have it
	found   *manifest.Certificate
	imports duty.Watermark // covers each import that was shown, and that found did not cover then
}

func (conns *connections) fetchCertificates(validators []*validator, askEvery bool) error {
	var all []*wanted
	for _, v := range validators {
		for generation := conns.firstNeeded(v); generation < len(v.Generations); generation++ {
			for _, s := range sharingsOf(v, uint32(generation)) {
				if w := conns.want(s); w != nil {
					all = append(all, w)
				}
			}
		}
	}
	state := conns.State()
	askAll(conns, keyapi.Show, all, func(w *wanted, ask asker[keyapi.SharingName, keyapi.Shown]) {
		asked := w.claimed
		if !askEvery {
			asked = asked[int(w.name.Digest[0])%len(asked):][:1]
		}
		for _, id := range asked {
			ask(id, w.name, func(shown keyapi.Shown, _ error) {
				c := shown.Certificate
				if c == nil || w.found != nil && w.found.LowWatermark.Covers(c.LowWatermark) ||
					!isCertificateOf(state, w.name.Digest, c) {
					return
				}
				w.imports = w.imports.Max(c.ImportName().LowWatermark)
				if outranks(c, w.found) {
					w.found = c
				}
			})
		}
	})
	var found []*manifest.Certificate
	for _, w := range all {
		if w.imports != (duty.Watermark{}) {
			conns.shownImports[w.name.Digest] = conns.shownImports[w.name.Digest].Max(w.imports)
		}
		if w.found != conns.certificates[w.name.Digest] && w.found != nil {
			found = append(found, w.found)
		}
	}
	return conns.keepCertificates(found)
}

// firstNeeded returns the earliest generation whose certificates a command may need. That is the first which the store
// keeps, unless the members say that only an earlier one has enough shares left.
func (p *Pool) firstNeeded(v *validator) int {
	firstKept := max(0, len(v.Generations)-store.KeptGenerations)
	for generation := range slices.Backward(v.Generations) {
		for _, s := range sharingsOf(v, uint32(generation)) {
			if holders, _ := p.countHolders(s); holders >= s.threshold() {
				return max(0, min(firstKept, generation-1))
			}
		}
	}
	return firstKept
}

// want returns nil unless an operator may have a better certificate of a sharing than we have.
func (p *Pool) want(logged sharing) *wanted {
	v := logged.validator
	ours := p.certificateOf(logged)
	if ours != nil {
		mayBeRenewed := ours.Generation == 0 && ours.LowWatermark != logged.Watermarks[len(logged.Watermarks)-1]
		if !mayBeRenewed && !p.claimsOtherImport(v, ours) {
			return nil
		}
	}
	w := &wanted{name: keyapi.SharingName{PublicKey: v.PublicKey, Digest: logged.Digest}, found: ours}
	for id, h := range p.holdings[v.Ticket] {
		if slices.Contains(h.Certified, logged.Digest) {
			w.claimed = append(w.claimed, id)
		}
	}
	if len(w.claimed) == 0 {
		return nil
	}
	return w
}

// outranks reports whether a certificate should replace another of the same sharing, which may be nil.
func outranks(c, other *manifest.Certificate) bool {
	return other == nil || c.LowWatermark != other.LowWatermark && c.LowWatermark.Covers(other.LowWatermark)
}

// isCertificateOf checks a certificate that an operator has shown.
func isCertificateOf(state *poollog.State, sharing manifest.Digest, c *manifest.Certificate) bool {
	return c.Digest() == sharing && state.Backs(c) == nil && c.Verify() == nil
}
