package ledger

import (
	"errors"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
)

// WatchEpochs is how many quiet epochs in a row clear an imported key.
const WatchEpochs = 2

// Ticket names a validator from its plan onwards, before it has a key.
type Ticket struct {
	Pool   deed.Key
	Number deed.Digest
}

// TicketOf returns a record's ticket.
func TicketOf(r *deed.Record) Ticket { return Ticket{r.Pool, r.Ticket} }

// Certified returns the newest seat of every validator, by its ticket.
func (c *Contents) Certified() map[Ticket]*Seat {
	seats := make(map[Ticket]*Seat, len(c.Validators))
	for _, v := range c.Validators {
		seats[TicketOf(&v.Newest().Record)] = v.Newest()
	}
	return seats
}

// Taken returns the validators that take up our capacity: those of which we hold a share, or have signed for one.
// Each has its key, unless that may still change.
func (c *Contents) Taken() map[Ticket]bls.PublicKey {
	taken := map[Ticket]bls.PublicKey{}
	for _, p := range c.Pending {
		if ticket := TicketOf(&p.Record); p.Generation > 0 {
			taken[ticket] = p.PublicKey
		} else if _, listed := taken[ticket]; !listed {
			taken[ticket] = bls.PublicKey{}
		}
	}
	for key, v := range c.Validators {
		if v.Newest().Share != nil {
			taken[TicketOf(&v.Newest().Record)] = key
		}
	}
	return taken
}

// ForgetStrangers drops the card of each operator that no seat or pending share names, which frees its id.
func (c *Contents) ForgetStrangers() {
	named := map[cluster.OperatorID]bool{}
	name := func(lists ...[]cluster.OperatorID) {
		for _, id := range slices.Concat(lists...) {
			named[id] = true
		}
	}
	for _, v := range c.Validators {
		name(v.Former, v.Newest().Members.IDs())
	}
	for _, p := range c.Pending {
		name(p.Members.IDs(), p.Former.IDs())
	}
	maps.DeleteFunc(c.Peers, func(id cluster.OperatorID, _ deed.Card) bool { return !named[id] })
}

// ErrUnknown says that we have nothing to do with a validator.
var ErrUnknown = errors.New("we have no share of it")

// awaits reports whether a certificate settles a pending share, for it or against it.
func (c *Contents) awaits(cert *deed.Certificate) bool {
	if _, signed := c.Pending[cert.Digest()]; signed {
		return true
	}
	for _, p := range c.Pending {
		if p.PublicKey == cert.PublicKey && p.Terms == cert.Terms && p.Generation <= cert.Generation {
			return true
		}
	}
	return false
}

// Weigh reports whether a certificate is news to us, or why it is none of ours. It does not check the signatures.
func (c *Contents) Weigh(cert *deed.Certificate) (news bool, err error) {
	v, known := c.Validators[cert.PublicKey]
	if !known {
		if !c.awaits(cert) {
			return false, ErrUnknown
		}
		return true, nil
	}
	switch ours := v.Newest(); {
	case cert.Terms != ours.Terms:
		return false, errors.New("we serve this key on other terms")
	case cert.Generation != ours.Generation:
		return cert.Generation > ours.Generation, nil
	case cert.Digest() != ours.Digest():
		return false, errors.New("we have another certificate for this generation")
	default: // an import may be tried again with a later floor, as long as nothing was signed
		return v.Watch.State != Clear && cert.Floor != ours.Floor && cert.Floor.Covers(ours.Floor), nil
	}
}

// Learn takes in verified certificates, and reports whether any was news.
func (c *Contents) Learn(certificates []*deed.Certificate, beforeGenesis bool) (changed bool) {
	var added []bls.PublicKey
	for _, cert := range certificates {
		if news, _ := c.Weigh(cert); !news {
			continue
		}
		if _, known := c.Validators[cert.PublicKey]; !known {
			added = append(added, cert.PublicKey)
		}
		changed = true
		c.Change(cert.PublicKey, func(v *Validator) {
			v.succeed(Seat{Certificate: *cert, Share: c.Pending[cert.Digest()].Share})
			fromGenesis := beforeGenesis && cert.Floor.Target == 0 // it can have run nowhere yet
			if cert.Imported() && cert.Generation == 0 && !fromGenesis {
				v.Watch = Watch{Watching, max(cert.Floor.Target, WatchEpochs) - WatchEpochs}
			}
		})
	}
	certified := c.Certified()
	maps.DeleteFunc(c.Pending, func(_ deed.Digest, p Pending) bool {
		seat := certified[TicketOf(&p.Record)]
		return seat != nil && seat.Generation >= p.Generation
	})
	for _, key := range added {
		if v, kept := c.Validators[key]; kept && !v.Held() {
			delete(c.Validators, key) // its certificate was of use only to settle a pending share
		}
	}
	return changed
}

// succeed makes heir the newest seat, and ends the older ones where it begins. One of the same generation only brings a later floor.
func (v *Validator) succeed(heir Seat) {
	if len(v.Seats) > 0 && v.Newest().Generation == heir.Generation {
		v.Newest().Certificate = heir.Certificate
		return
	}
	for i := range v.Seats {
		v.Former = append(v.Former, v.Seats[i].Members.IDs()...)
		v.Seats[i].Lower(heir.Floor)
	}
	v.Seats = append(slices.DeleteFunc(v.Seats, func(s Seat) bool { return s.Share == nil }), heir)
	v.Former = slices.DeleteFunc(cluster.Union(v.Former, heir.Former.IDs()), heir.Members.Has)
}
