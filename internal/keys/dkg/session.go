// Package dkg makes and remakes the shares of a key, with no goroutine, clock, socket or file.
//
// A new key comes from Pedersen's distributed key generation with proofs of knowledge (Komlo and Goldberg, 2020):
// each member deals a secret of its own, and the shares are the sums. A resharing is the verifiable redistribution of
// Wong, Wang and Wing (2002): each old member deals its share, and the new shares are interpolated from a threshold of
// those deals. An import is one deal, by the staker. A Part is one operator's side of this, and a Case is the pool's.
package dkg

import (
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Staker is the id of an import's one dealer. No operator has it.
const Staker cluster.OperatorID = 0

// Session is one attempt at one validator's shares.
type Session struct {
	manifest.ValidatorParameters `codec:"1,parameters"`
	Ticket                       manifest.Digest       `codec:"2,ticket"`
	Attempt                      manifest.Digest       `codec:"3,attempt"` // random, so that nothing said in one attempt counts in another
	Members                      manifest.Committee    `codec:"4,members"`
	Previous                     *manifest.Certificate `codec:"5,previous"` // for a resharing
	Unknown                      codec.Unknown
}

// Digest names the item in all that is said about it. Parties that were given different items thus cannot talk.
func (it *Session) Digest() manifest.Digest { return manifest.Hash(sessionFormat, *it) }

// Dealers returns who deals.
func (it *Session) Dealers() manifest.Committee {
	switch {
	case it.Previous != nil:
		return it.Previous.Members
	case it.Imported():
		return manifest.Committee{{ID: Staker, Identity: it.Pool}}
	}
	return it.Members
}

// Parties returns the members, then the former members that leave.
func (it *Session) Parties() []manifest.Member {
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
func (it *Session) Check(definition manifest.PoolDefinition) error {
	if !it.Imported() && !TicketFits(&manifest.Sharing{ValidatorParameters: it.ValidatorParameters, Ticket: it.Ticket}) {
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
func ImportTicket(key tbls.PublicKey) manifest.Digest {
	ticket := manifest.Hash(importTicketFormat, importedKey{key})
	copy(ticket[:], importMark)
	return ticket
}

const importMark = "imported"

// TicketFits reports whether a record has the ticket that its kind must have, so that it cannot pass for another key's import.
func TicketFits(r *manifest.Sharing) bool {
	if r.Imported() {
		return r.Ticket == ImportTicket(r.PublicKey)
	}
	return string(r.Ticket[:len(importMark)]) != importMark
}

// answers reports whether a record can be the item's outcome. Else a committee with too many liars could harm other validators than its own.
func (it *Session) answers(r *manifest.Sharing) bool {
	asked := it.sharing(append([]tbls.PublicKey{r.PublicKey}, r.Shares...), r.Transcript)
	switch {
	case asked.Digest() != r.Digest() || len(r.Shares) != len(it.Members):
		return false
	case it.Previous != nil:
		return r.PublicKey == it.Previous.PublicKey
	}
	return TicketFits(r)
}

// sharing returns the item's outcome, given the key and then the share keys.
func (it *Session) sharing(keys []tbls.PublicKey, transcript manifest.Digest) manifest.Sharing {
	r := manifest.Sharing{ValidatorParameters: it.ValidatorParameters, Ticket: it.Ticket, PublicKey: keys[0], Members: it.Members, Shares: keys[1:], Transcript: transcript}
	if it.Previous != nil {
		r.Generation, r.Former = it.Previous.Generation+1, it.Previous.Members
	}
	return r
}
