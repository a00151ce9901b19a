package sharedb

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// ValidatorID names a validator from its mandate onwards, before it has a key.
type ValidatorID struct {
	Pool   manifest.Digest
	Number manifest.Digest
}

// IDOf returns a sharing's validator id.
func IDOf(s *manifest.Sharing) ValidatorID { return ValidatorID{s.Pool, s.ValidatorID} }

// Taken returns the validators that count against our capacity: those of which we hold the newest share, or a pending
// share. A validator that the chain has paid out does not count.
func (c *Contents) Taken() map[ValidatorID]bool {
	taken := map[ValidatorID]bool{}
	for _, p := range c.Pending {
		taken[IDOf(&p.Sharing)] = true
	}
	for _, v := range c.Validators.Scan {
		if v.Newest().Share != nil {
			taken[IDOf(&v.Newest().Sharing)] = true
		}
		if v.Withdrawn {
			delete(taken, IDOf(&v.Newest().Sharing))
		}
	}
	return taken
}

// Outgoing counts the validators that have moved on, and of which we still hold an earlier share. Their new members
// choose when we erase it.
func (c *Contents) Outgoing() (outgoing int) {
	for _, v := range c.Validators.Scan {
		if v.Held() && v.Newest().Share == nil && !v.Withdrawn {
			outgoing++
		}
	}
	return outgoing
}

// ErrUnknown says that we have nothing to do with a validator.
var ErrUnknown = errors.New("we have no share of it")

// Backed is a verified certificate, with what its pool's log says of it.
type Backed struct {
	*manifest.Certificate
	Reach      duty.Epoch // of that log
	Logged     *poolstate.Generation
	FirstEpoch duty.Epoch     // see poolstate.State.FirstEpoch
	Later      int            // how many later generations the log has
	NextEpoch  duty.Epoch     // the FirstEpoch of the next generation
	AllHistory duty.Watermark // of later imports too
	// LastImport is the generation of the latest import up to this one, or zero.
	LastImport uint32
	Policies   []duty.PolicyChange
	Records    []manifest.OperatorRecord // of its members and former members
}

// Back returns what a pool's final log says of a verified certificate, or fails if that log does not back it.
func Back(log Log, cert *manifest.Certificate, now Present) (Backed, error) {
	if log.Final == nil {
		return Backed{}, poolstate.ErrNotLogged
	}
	if err := log.Final.Backs(cert); err != nil {
		return Backed{}, err
	}
	v := log.Final.Validator(cert.ValidatorID)
	backed := Backed{
		Certificate: cert,
		Reach:       log.reachBy(now),
		Logged:      v.Generation(cert.Generation),
		FirstEpoch:  log.Final.FirstEpoch(&cert.Sharing),
		Later:       len(v.Generations) - int(cert.Generation) - 1,
		AllHistory:  log.history(cert.ValidatorID),
		LastImport:  v.LastImportUpTo(cert.Generation),
		Policies:    policiesOf(log.Final, cert.ValidatorID, now, nil),
	}
	if backed.Later > 0 {
		backed.NextEpoch = v.Generations[cert.Generation+1].FirstEpoch
	}
	for _, member := range slices.Concat(cert.Members, cert.Former) {
		backed.Records = append(backed.Records, log.Final.Operators[member.ID])
	}
	return backed, nil
}

// FirstCertificates makes the certificate of each pending share of generation 0 whose switch a final log has.
// We lack a new key's receipts unless we have helped with its proof. A peer then gives us that certificate.
func (c *Contents) FirstCertificates(final *poolstate.State) (certificates []*manifest.Certificate) {
	for _, p := range c.Pending {
		if p.Pool != final.Pool || p.Generation > 0 || !p.IsLogged(final) {
			continue
		}
		if cert, err := final.Certify(p.Sharing, p.Receipts, nil, 0); err == nil {
			certificates = append(certificates, cert)
		}
	}
	return certificates
}

// CheckFits fails if we know a sharing's key as another validator, or its generation as another sharing's.
func (c *Contents) CheckFits(s *manifest.Sharing) error {
	v, known := c.Validators.Find(s.PublicKey)
	if !known {
		return nil
	}
	if s.ValidatorParameters != v.Newest().ValidatorParameters || s.ValidatorID != v.Newest().ValidatorID {
		return v.checkMayGoTo(s)
	}
	same := v.Latest(s.Generation)
	if same != nil && (!same.Members.Equal(s.Members) || !same.OfOldLog && same.Digest() != s.Digest()) {
		return errors.New("we have a certificate that gives this generation to another sharing")
	}
	return nil
}

// Concerns reports whether we have, or have had, a share of a certificate's validator. Only a dealing proves that a
// pool has a key, so we store no other certificate: any pool could otherwise claim a key before its owner does.
func (c *Contents) Concerns(cert *manifest.Certificate) bool {
	_, known := c.Of(cert.Pool, cert.PublicKey)
	_, awaited := c.Pending[cert.Digest()]
	if known || awaited {
		return true
	}
	for _, p := range c.Pending {
		if p.PublicKey == cert.PublicKey && IDOf(&p.Sharing) == IDOf(&cert.Sharing) {
			return true
		}
	}
	return false
}

// IsNews reports whether Learn may have a use for a certificate. It checks neither the signatures nor the log.
func (c *Contents) IsNews(cert *manifest.Certificate) bool {
	if !c.Concerns(cert) || c.CheckFits(&cert.Sharing) != nil {
		return false
	}
	v, known := c.Of(cert.Pool, cert.PublicKey)
	if !known {
		return true
	}
	digest := cert.Digest()
	_, awaited := c.Pending[digest]
	if held := v.Find(digest); held != nil && !awaited {
		// The old log may have certified an import again, with a higher low watermark.
		return cert.ImportName().Renews(held.ImportName())
	}
	return awaited || cert.Generation >= v.Newest().Generation
}

// Learn stores a certificate, and reports whether that changed anything. A matching pending share becomes a certified
// share, and each earlier generation gets its limit. An import begins its doppelganger check here.
func (c *Contents) Learn(cert Backed, beforeGenesis bool) (changed bool) {
	log := logged{firstEpoch: cert.FirstEpoch, dealtAgain: len(cert.Logged.Old) > 1}
	if !c.IsNews(cert.Certificate) {
		return c.endBefore(cert.Certificate, log)
	}
	digest := cert.Digest()
	share, izarKey := c.Pending[digest].Share, c.Pending[digest].Izar
	delete(c.Pending, digest)
	c.AddPeers(cert.Records...)
	c.noteCopied(cert.Pool, cert.Reach)
	c.changeOrAdd(cert.PublicKey, func(v *ValidatorShares) {
		if len(v.Generations) > 0 && v.Newest().Pool != cert.Pool {
			v.depart()
		}
		if len(v.Generations) == 0 {
			v.Policies = cert.Policies
		}
		v.Izar = cmp.Or(v.Izar, izarKey)
		v.History = v.History.Max(cert.AllHistory)
		known := append(slices.Clone(v.Generations), CertifiedShare{Certificate: *cert.Certificate})
		v.add(cert, share, share != nil && c.comesTooLate(cert))
		v.keepPartings(c.Record.Member(), known)
		v.noteChecks(cert, beforeGenesis)
	})
	limited := c.endBefore(cert.Certificate, log)
	// The certificate may be older than our newest, and then its own generation has ended.
	newest := c.Validators.Get(cert.PublicKey).Newest()
	c.endBefore(&newest.Certificate, logged{firstEpoch: newest.FirstEpoch})
	// We keep no earlier sharing without a share, so a peer could bring one again and again.
	return limited || c.Validators.Get(cert.PublicKey).Find(digest) != nil
}

// add puts a certificate in its place. It drops each certificate but the newest that has no share of ours.
func (v *ValidatorShares) add(cert Backed, share *tbls.SecretKey, superseded bool) {
	if held := v.Find(cert.Digest()); held != nil {
		held.Certificate = *cert.Certificate
		held.Share = cmp.Or(held.Share, share) // a slow member may store its share after the certificate
		held.Superseded = held.Superseded || superseded
	} else {
		v.Generations = append(v.Generations, CertifiedShare{
			Certificate: *cert.Certificate,
			Share:       share,
			FirstEpoch:  cert.FirstEpoch,
			Superseded:  superseded,
		})
	}
	v.follow(cert.Generation, cert.Logged)

	newest := *v.Newest()
	for _, s := range v.Generations {
		v.Former = append(v.Former, identities(slices.Concat(s.Members, s.Former))...)
	}
	slices.SortFunc(v.Former, func(a, b manifest.Key) int { return bytes.Compare(a[:], b[:]) })
	members := identities(newest.Members)
	v.Former = slices.DeleteFunc(slices.Compact(v.Former), func(k manifest.Key) bool {
		return slices.Contains(members, k)
	})

	older := slices.DeleteFunc(v.Generations[:len(v.Generations)-1], func(s CertifiedShare) bool {
		return s.Share == nil
	})
	v.Generations = append(older, newest)
}
