package sharedb

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// DoppelgangerEpochs is how many quiet epochs in a row clear an imported key.
const DoppelgangerEpochs = 2

// Ticket names a validator from its mandate onwards, before it has a key.
type Ticket struct {
	Pool   manifest.Digest
	Number manifest.Digest
}

// TicketOf returns a sharing's ticket.
func TicketOf(s *manifest.Sharing) Ticket { return Ticket{s.Pool, s.Ticket} }

// Taken returns the validators that count against our capacity: those of which we hold the newest share, or a pending
// share. A validator that the chain has paid out does not count.
func (c *Contents) Taken() map[Ticket]bool {
	taken := map[Ticket]bool{}
	for _, p := range c.Pending {
		taken[TicketOf(&p.Sharing)] = true
	}
	for _, v := range c.Validators {
		if v.Newest().Share != nil {
			taken[TicketOf(&v.Newest().Sharing)] = true
		}
		if v.Withdrawn {
			delete(taken, TicketOf(&v.Newest().Sharing))
		}
	}
	return taken
}

// Outgoing counts the validators that have moved on, and of which we still hold an earlier share. Their new members
// choose when we erase it.
func (c *Contents) Outgoing() (outgoing int) {
	for _, v := range c.Validators {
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
	At         LogPosition // of that log
	Logged     *poollog.Generation
	FirstEpoch duty.Epoch
	Later      int        // how many later generations the log has
	NextEpoch  duty.Epoch // the FirstEpoch of the next generation
	Policies   []duty.PolicyChange
	Records    []manifest.OperatorRecord // of its members and former members
}

// Back returns what a pool's log says of a verified certificate, or fails if the log does not back it.
func Back(log *poollog.State, cert *manifest.Certificate, now Present) (Backed, error) {
	if err := log.Backs(cert); err != nil {
		return Backed{}, err
	}
	backed := Backed{
		Certificate: cert,
		At:          PositionOf(log),
		Logged:      &log.Validators[cert.Ticket].Generations[cert.Generation],
		FirstEpoch:  log.FirstEpoch(&cert.Sharing),
		Later:       len(log.Validators[cert.Ticket].Generations) - int(cert.Generation) - 1,
		NextEpoch:   log.NextEpoch(&cert.Sharing),
		Policies:    policiesOf(log, cert.Ticket, now, nil),
	}
	for _, member := range slices.Concat(cert.Members, cert.Former) {
		backed.Records = append(backed.Records, log.Operators[member.ID])
	}
	return backed, nil
}

// CheckFits fails if we know a sharing's key as another validator, or its generation as other members'.
func (c *Contents) CheckFits(s *manifest.Sharing) error {
	v, known := c.Validators[s.PublicKey]
	if !known {
		return nil
	}
	if s.ValidatorParameters != v.Newest().ValidatorParameters || s.Ticket != v.Newest().Ticket {
		return errors.New("we serve this key as another validator")
	}
	same := v.Latest(s.Generation)
	if same != nil && !same.Members.Equal(s.Members) {
		return errors.New("we have a certificate that gives this generation to other members")
	}
	return nil
}

// Concerns reports whether we have, or have had, a share of a certificate's validator. Only a dealing proves that a
// pool has a key, so we store no other certificate: any pool could otherwise claim a key before its owner does.
func (c *Contents) Concerns(cert *manifest.Certificate) bool {
	_, known := c.Validators[cert.PublicKey]
	_, awaited := c.Pending[cert.Digest()]
	if known || awaited {
		return true
	}
	for _, p := range c.Pending {
		if p.PublicKey == cert.PublicKey && TicketOf(&p.Sharing) == TicketOf(&cert.Sharing) {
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
	v, known := c.Validators[cert.PublicKey]
	if !known {
		return true
	}
	digest := cert.Digest()
	_, awaited := c.Pending[digest]
	if held := v.Find(digest); held != nil && !awaited {
		// An import may be certified again with a higher low watermark. That holds even if we have cleared the key.
		return cert.ImportName().Renews(held.ImportName())
	}
	return awaited || cert.Generation >= v.Newest().Generation
}

// Learn stores a certificate, and reports whether that changed anything. A matching pending share becomes a certified
// share, and each earlier generation gets its limit. An imported key begins its doppelganger check here.
func (c *Contents) Learn(cert Backed, beforeGenesis bool) (changed bool) {
	log := logged{firstEpoch: cert.FirstEpoch, dealtAgain: len(cert.Logged.Sharings) > 1}
	if !c.IsNews(cert.Certificate) {
		return c.endBefore(cert.Certificate, log)
	}
	digest := cert.Digest()
	share := c.Pending[digest].Share
	dealtUnder := c.Pending[digest].DealtAt.Takeover
	delete(c.Pending, digest)
	c.AddPeers(cert.Records...)
	c.noteCopied(cert.Pool, cert.At)
	c.changeOrAdd(cert.PublicKey, func(v *ValidatorShares) {
		isNew := len(v.Generations) == 0
		if isNew {
			v.Policies = cert.Policies
		}
		known := append(slices.Clone(v.Generations), CertifiedShare{Certificate: *cert.Certificate})
		v.add(cert, share, share != nil && c.comesTooLate(cert))
		v.keepPartings(c.Record.Member(), known)
		if share != nil {
			v.Find(digest).DealtUnder = min(dealtUnder, cert.Logged.Takeover)
			if cert.Imported() && cert.Generation == 0 {
				v.Find(digest).ImportedUnder = dealtUnder
			}
		}
		fromGenesis := beforeGenesis && cert.LowWatermark.Target == 0 // the key cannot have run anywhere yet
		// Our stop's certificate may have come first, and the share signs until its limit.
		signsByIt := v.Newest().Digest() == digest || v.Newest().IsStop()
		if cert.Imported() && cert.Generation == 0 && signsByIt && !fromGenesis {
			v.Doppelganger = DoppelgangerCheck{DoppelgangerChecking, firstCheckedEpoch(cert.LowWatermark)}
		}
		// A member hands over only a key that has passed its check. So a resharing says that f+1 honest checks have.
		// A stop says no such thing: the owner may stop a key because it is live elsewhere.
		reshared := cert.Generation > 0 && !cert.IsStop()
		if reshared || !cert.Imported() || isNew && cert.Generation == 0 && fromGenesis {
			v.Doppelganger = PassedCheck()
		}
	})
	limited := c.endBefore(cert.Certificate, log)
	// The certificate may be older than our newest, and then its own generation has ended.
	newest := c.Validators[cert.PublicKey].Newest()
	c.endBefore(&newest.Certificate, logged{firstEpoch: newest.FirstEpoch})
	// We keep no earlier sharing without a share, so a peer could bring one again and again.
	return limited || c.Validators[cert.PublicKey].Find(digest) != nil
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
