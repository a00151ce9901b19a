// Package ceremony makes and remakes the shares of a key, with no goroutine, clock, socket or file.
//
// A new key comes from Pedersen's distributed key generation with proofs of knowledge (Komlo and Goldberg, 2020):
// each member deals a secret of its own, and the shares are the sums. A resharing is the verifiable redistribution of
// Wong, Wang and Wing (2002): each old member deals its share, and the new shares are interpolated from a threshold of
// those deals. An import is one deal, by the staker. A Part is one operator's side of this, and a Case is the pool's.
package ceremony

import (
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/codec"
	"github.com/splitkey/splitkey/internal/deed"
)

// Staker is the id of an import's one dealer. No operator has it.
const Staker cluster.OperatorID = 0

// Session is one attempt at one validator's shares.
type Session struct {
	deed.ValidatorParameters `codec:"1,parameters"`
	Ticket                   deed.Digest       `codec:"2,ticket"`
	Attempt                  deed.Digest       `codec:"3,attempt"` // random, so that nothing said in one attempt counts in another
	Members                  deed.Committee    `codec:"4,members"`
	Previous                 *deed.Certificate `codec:"5,previous"` // for a resharing
	Unknown                  codec.Unknown
}

// Digest names the item in all that is said about it. Parties that were given different items thus cannot talk.
func (it *Session) Digest() deed.Digest { return deed.Hash(sessionFormat, *it) }

// Dealers returns who deals.
func (it *Session) Dealers() deed.Committee {
	switch {
	case it.Previous != nil:
		return it.Previous.Members
	case it.Imported():
		return deed.Committee{{ID: Staker, Identity: it.Pool}}
	}
	return it.Members
}

// Parties returns the members, then the former members that leave.
func (it *Session) Parties() []deed.Member {
	parties := slices.Clone(it.Members)
	if it.Previous != nil {
		for _, m := range it.Previous.Members {
			if !slices.Contains(it.Members, m) {
				parties = append(parties, m)
			}
		}
	}
	return parties
}

// needed returns how many dealers' deals go into the shares.
func (it *Session) needed() int {
	if it.Previous != nil {
		return it.Previous.Members.Threshold()
	}
	return len(it.Dealers())
}

// Check returns why an item is malformed, or not one for this pool to ask.
func (it *Session) Check(definition deed.PoolDefinition) error {
	if !it.Imported() && !TicketFits(&deed.Sharing{ValidatorParameters: it.ValidatorParameters, Ticket: it.Ticket}) {
		return errors.New("its ticket is an import's")
	}
	if err := cmp.Or(definition.Allows(it.ValidatorParameters), it.Members.Check()); err != nil || it.Previous == nil {
		return err
	}
	if it.Previous.ValidatorParameters != it.ValidatorParameters || it.Previous.Ticket != it.Ticket {
		return errors.New("a resharing cannot change a validator's terms")
	}
	return it.Previous.Verify()
}

// ImportTicket comes from the key, so that to import a key twice is to import it once.
func ImportTicket(key bls.PublicKey) deed.Digest {
	ticket := deed.Hash(importTicketFormat, importedKey{key})
	copy(ticket[:], importMark)
	return ticket
}

const importMark = "imported"

// TicketFits reports whether a record has the ticket that its kind must have, so that it cannot pass for another key's import.
func TicketFits(r *deed.Sharing) bool {
	if r.Imported() {
		return r.Ticket == ImportTicket(r.PublicKey)
	}
	return string(r.Ticket[:len(importMark)]) != importMark
}

// answers reports whether a record can be the item's outcome. Else a committee with too many liars could harm other validators than its own.
func (it *Session) answers(r *deed.Sharing) bool {
	asked := it.sharing(append([]bls.PublicKey{r.PublicKey}, r.Shares...), r.Transcript)
	switch {
	case asked.Digest() != r.Digest() || len(r.Shares) != len(it.Members):
		return false
	case it.Previous != nil:
		return r.PublicKey == it.Previous.PublicKey
	}
	return TicketFits(r)
}

// sharing returns the item's outcome, given the key and then the share keys.
func (it *Session) sharing(keys []bls.PublicKey, transcript deed.Digest) deed.Sharing {
	r := deed.Sharing{ValidatorParameters: it.ValidatorParameters, Ticket: it.Ticket, PublicKey: keys[0], Members: it.Members, Shares: keys[1:], Transcript: transcript}
	if it.Previous != nil {
		r.Generation, r.Former = it.Previous.Generation+1, it.Previous.Members
	}
	return r
}
