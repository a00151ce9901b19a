package coordinator

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// This file says where each validator stands, from the log, the certificates and the last survey.

type validator = poollog.Validator

func (p *Pool) loadCertificates() error {
	stored, err := p.store.Certificates()
	p.certificates = make(map[manifest.Digest]*manifest.Certificate, len(stored))
	for i := range stored {
		p.certificates[stored[i].Digest()] = &stored[i]
	}
	return err
}

// keepCertificates stores certificates that the caller has verified.
func (p *Pool) keepCertificates(certificates []*manifest.Certificate) error {
	for _, c := range certificates {
		p.certificates[c.Digest()] = c
	}
	return p.store.SaveCertificates(certificates)
}

// validators returns those of the log that were not given up, in the order of their first mandates.
func (p *Pool) validators() []*validator {
	return filter(p.State().InOrder(), func(v *validator) bool { return !v.GivenUp })
}

// newest returns the number of a validator's newest generation. It must have one.
func newest(v *validator) uint32 { return uint32(len(v.Generations) - 1) }

// lastSharing returns the sharing that was logged last for a generation.
func lastSharing(v *validator, generation uint32) *poollog.LoggedSharing {
	sharings := v.Generations[generation].Sharings
	return &sharings[len(sharings)-1]
}

// certificateOf returns our certificate of a logged sharing, or nil.
func (p *Pool) certificateOf(logged *poollog.LoggedSharing) *manifest.Certificate {
	c := p.certificates[logged.Digest]
	if c == nil || !slices.Contains(logged.Watermarks, c.LowWatermark) {
		return nil
	}
	return c
}

// heldCertificate returns a generation's latest certificate of which a threshold of members say that they hold shares.
func (p *Pool) heldCertificate(v *validator, generation uint32) *manifest.Certificate {
	sharings := v.Generations[generation].Sharings
	for i := range slices.Backward(sharings) {
		c := p.certificateOf(&sharings[i])
		if c != nil && len(p.holdings[v.Ticket].holders(c.Members.IDs(), sharings[i].Digest)) >= c.Members.Threshold() {
			return c
		}
	}
	return nil
}

// certificate returns a generation's held certificate, or else its latest. It returns nil if the generation has none.
func (p *Pool) certificate(v *validator, generation uint32) *manifest.Certificate {
	if c := p.heldCertificate(v, generation); c != nil {
		return c
	}
	sharings := v.Generations[generation].Sharings
	for i := range slices.Backward(sharings) {
		if c := p.certificateOf(&sharings[i]); c != nil {
			return c
		}
	}
	return nil
}

// current returns the certificate of a validator's newest generation that has one, or nil.
func (p *Pool) current(v *validator) *manifest.Certificate {
	for generation := range slices.Backward(v.Generations) {
		if c := p.certificate(v, uint32(generation)); c != nil {
			return c
		}
	}
	return nil
}

// lacksCertificate reports whether a validator's last sharing is in the log, and still has to be certified.
func (p *Pool) lacksCertificate(v *validator) bool {
	if len(v.Generations) == 0 {
		return false
	}
	return p.certificateOf(lastSharing(v, newest(v))) == nil && p.heldCertificate(v, newest(v)) == nil
}

// lacksCommit reports whether a member holds a share of the current certificate, but not that certificate.
func (p *Pool) lacksCommit(v *validator) bool {
	c := p.current(v)
	if c == nil {
		return false
	}
	sharing := c.Digest()
	for _, h := range p.holdings[v.Ticket] {
		if slices.Contains(h.Pending, sharing) {
			return true
		}
	}
	return false
}

func (p *Pool) lacksDeposit(v *validator) bool { return !v.Imported() && p.deposits[v.PublicKey] == 0 }

// intended returns the members that a validator has once its mandates are carried out.
func intended(v *validator) []cluster.OperatorID {
	if opensGeneration(v) {
		return v.Open.Members
	}
	return v.Newest().Members
}

// opensGeneration reports whether a validator has an open move whose list of members a later mandate can still change.
func opensGeneration(v *validator) bool {
	return v.Open != nil && int(v.Open.Generation) == len(v.Generations)
}

// Validators returns the current certificate of each validator that has one, in the order of their first mandates.
func (p *Pool) Validators() (certificates []*manifest.Certificate) {
	for _, v := range p.validators() {
		if c := p.current(v); c != nil {
			certificates = append(certificates, c)
		}
	}
	return certificates
}

// find returns the validators with these keys, each once. With no keys it returns all that have a sharing.
//
// A thief of the hot key can log any public key under a new validator's ticket. So where two tickets have one key, the
// one with a certificate counts.
func (p *Pool) find(keys []tbls.PublicKey) ([]*validator, error) {
	all := filter(p.validators(), func(v *validator) bool { return len(v.Generations) > 0 })
	byKey := map[tbls.PublicKey]*validator{}
	for _, v := range all {
		if byKey[v.PublicKey] == nil || p.current(byKey[v.PublicKey]) == nil {
			byKey[v.PublicKey] = v
		}
	}
	wanted := map[tbls.PublicKey]bool{}
	for _, key := range keys {
		if byKey[key] == nil {
			return nil, fmt.Errorf("%v is no validator of this pool", key)
		}
		wanted[key] = true
	}
	return filter(all, func(v *validator) bool {
		return byKey[v.PublicKey] == v && (len(keys) == 0 || wanted[v.PublicKey])
	}), nil
}
