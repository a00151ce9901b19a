package mpc

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/splitkey/splitkey/internal/base/txmss"
)

// ErrLie says that a check has failed. No check can say whose fault that is.
var ErrLie = errors.New("a member has lied, or its machine is faulty")

// Group is one member's private streams to the three others. If one stream fails, all must.
type Group struct {
	Seat  txmss.Seat
	Peers [txmss.Members]io.ReadWriter // nil at our own seat
}

// Messages has a message for each seat, or from each.
type Messages = [txmss.Members][]byte

// Exchange sends each peer its message, and reads one of the same length from it. Our own seat's is returned as it is.
func (g Group) Exchange(to Messages) (from Messages, _ error) {
	var failures [2 * txmss.Members]error
	var transfers sync.WaitGroup
	for seat, peer := range g.Peers {
		if from[seat] = to[seat]; peer != nil {
			from[seat] = make([]byte, len(to[seat]))
			transfers.Go(func() { _, failures[2*seat] = peer.Write(to[seat]) })
			transfers.Go(func() { _, failures[2*seat+1] = io.ReadFull(peer, from[seat]) })
		}
	}
	transfers.Wait()
	return from, cmp.Or(failures[:]...)
}

// Tell is Exchange with the same message for all. A liar may still tell each member something else.
func (g Group) Tell(message []byte) (Messages, error) {
	return g.Exchange(Messages{message, message, message, message})
}

// Announce is Tell, and fails unless all honest members have heard the same four messages.
func (g Group) Announce(message []byte) (Messages, error) {
	heard, err := g.Tell(message)
	if err != nil {
		return heard, err
	}
	sum := sha256.New()
	for _, message := range heard {
		sum.Write(message)
	}
	return heard, g.Confirm("what they have heard", sum.Sum(nil))
}

// Confirm fails unless each peer says the same as we do.
func (g Group) Confirm(subject string, ours []byte) error {
	heard, err := g.Tell(ours)
	for _, theirs := range heard {
		if err == nil && !bytes.Equal(ours, theirs) {
			return fmt.Errorf("%w: the members differ on %s", ErrLie, subject)
		}
	}
	return err
}

// Toss returns a fresh value that all four know, and that none has chosen. Each commits to its part before it sees another.
func (g Group) Toss(label string, context []byte) (none txmss.Key, _ error) {
	commitment := func(seat int, part txmss.Key) []byte {
		derived := part.Derive("commitment", []byte(label), context, []byte{byte(seat)})
		return derived[:]
	}
	own := txmss.DrawKey()
	commitments, err := g.Announce(commitment(int(g.Seat), own))
	if err != nil {
		return none, err
	}
	revealed, err := g.Tell(own[:])
	if err != nil {
		return none, err
	}
	var parts [txmss.Members]txmss.Key
	for seat := range parts {
		if parts[seat] = txmss.Key(revealed[seat]); !bytes.Equal(commitment(seat, parts[seat]), commitments[seat]) {
			return none, fmt.Errorf("%w: a part of a toss is not the one that was promised", ErrLie)
		}
	}
	return txmss.JoinKey(label, context, 0, parts), nil
}

// AgreeKeys makes a fresh key for each set of so many seats, which only the other seats learn.
// It returns the keys that we hold, and the names of all.
func (g Group) AgreeKeys(label string, context []byte, lacking int) (_ txmss.Keys, names txmss.Names, _ error) {
	sets := txmss.SetsOf(lacking)
	keys, err := g.joinKeys(label, context, sets)
	if err != nil {
		return nil, names, err
	}
	const nameSize = len(names[0])
	ours := make([]byte, len(sets)*nameSize)
	for i, set := range sets {
		if key, held := keys[set]; held {
			name := key.Name()
			copy(ours[i*nameSize:], name[:])
		}
	}
	heard, err := g.Announce(ours)
	if err != nil {
		return nil, names, err
	}
	for i, set := range sets {
		for nth, holder := range holders(set) {
			name := [nameSize]byte(heard[holder][i*nameSize:])
			if nth > 0 && name != names[set] {
				return nil, names, fmt.Errorf("%w: the holders of a %s key differ on it", ErrLie, label)
			}
			names[set] = name
		}
	}
	return keys, names, nil
}

// joinKeys sends our contribution to each key to its other holders, and to nobody else.
func (g Group) joinKeys(label string, context []byte, sets []txmss.Seats) (txmss.Keys, error) {
	var held []txmss.Seats
	var to Messages
	for _, set := range sets {
		if !set.Has(g.Seat) {
			held = append(held, set)
			own := txmss.DrawKey()
			for _, holder := range holders(set) {
				to[holder] = append(to[holder], own[:]...)
			}
		}
	}
	from, err := g.Exchange(to)
	if err != nil {
		return nil, err
	}
	keys := txmss.Keys{}
	for _, set := range held {
		var contributions [txmss.Members]txmss.Key
		for _, holder := range holders(set) {
			contributions[holder], from[holder] = txmss.Key(from[holder]), from[holder][len(txmss.Key{}):]
		}
		keys[set] = txmss.JoinKey(label, context, set, contributions)
	}
	return keys, nil
}

// holders returns the seats outside a set, in rising order.
func holders(lacking txmss.Seats) (seats []txmss.Seat) {
	for seat := range txmss.Seat(txmss.Members) {
		if !lacking.Has(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}
