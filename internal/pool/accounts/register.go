package accounts

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// register has the validators that the chain has activated for good. It is saved, so that a report needs no node.
type register struct {
	until    duty.Epoch      // it has all that were active before this epoch, which is the first that cannot be booked
	listings map[int]Listing // by position

	awaited  map[int]Listing // those whose activation is not final: a reorganisation could still change their indices
	lookedUp *Roll           // by which awaited was made

	// Since Izar, a validator that is not found is either known to have had no deposit, or may have been renamed.
	undeposited map[int]bool
	unnamed     []int
}

var registerFormat = codec.Define[registerFile]("accounts register", 1) // `accounts/register`, followed by its SHA-256

type registerFile struct {
	Pool        manifest.Digest `codec:"1,pool_id"`     // the pool
	Until       duty.Epoch      `codec:"2,until_epoch"` // all that were active before it are listed
	Validators  []registered    `codec:"3,validators"`  // by position
	Undeposited []int           `codec:"4,undeposited"` // the positions that, since Izar, are known never to get an index
	Unnamed     []int           `codec:"5,unnamed"`     // those that Izar's chain may list under a key that nobody shows
}

type registered struct {
	Position int     `codec:"1,position"` // the validator's, in the pool's log
	Listing  Listing `codec:"2,listing"`  // it is final
}

func (s store) registerPath() string { return filepath.Join(s.dir, "register") }

func (s store) readRegister() (*register, error) {
	r := &register{listings: s.listings, undeposited: map[int]bool{}}
	switch file, err := readFile(s.registerPath(), registerFormat); {
	case isLost(err): // the node is asked again
	case err != nil:
		return nil, err
	case file.Pool != s.pool:
		return nil, errOtherPool(s.registerPath())
	default:
		r.until, r.unnamed = file.Until, file.Unnamed
		for _, position := range file.Undeposited {
			r.undeposited[position] = true
		}
		for _, v := range file.Validators {
			r.listings[v.Position] = v.Listing
		}
	}
	return r, nil
}

func (s store) saveRegister(r *register) error {
	file := registerFile{Pool: s.pool, Until: r.until, Undeposited: slices.Sorted(maps.Keys(r.undeposited)), Unnamed: r.unnamed}
	for _, position := range slices.Sorted(maps.Keys(r.listings)) {
		file.Validators = append(file.Validators, registered{position, r.listings[position]})
	}
	return disk.Save(s.registerPath(), withChecksum(registerFormat.Encode(&file)))
}

// progress is what an advance has done.
type progress struct {
	hasChanged   bool
	hasLatecomer bool // a validator was found that had been active in epochs that may be booked
}

// advance moves the register as far as both the chain and the roll are final.
func (r *register) advance(ctx context.Context, chain Chain, roll *Roll) (made progress, _ error) {
	unsettled, err := chain.Unsettled(ctx)
	until := max(r.until, min(unsettled, roll.Until))
	if err != nil || until == r.until && roll == r.lookedUp {
		return made, err
	}
	var sought []int
	for position, v := range roll.Validators {
		if _, isListed := r.listings[position]; !isListed && len(v.Tenures) > 0 {
			sought = append(sought, position)
		}
	}
	unnamed := r.unnamed
	found, err := r.lookUp(ctx, chain, roll, sought)
	if err != nil && !errors.Is(err, income.ErrDisputed) {
		return made, err
	}
	r.awaited, r.lookedUp = map[int]Listing{}, roll
	if err != nil { // the drafts go on, and the books wait
		until, r.lookedUp = r.until, nil
	}
	for _, position := range sought {
		if listing, isFound := found[roll.Validators[position].PublicKey]; isFound && listing.Activation < until {
			r.listings[position] = listing
			made.hasLatecomer = made.hasLatecomer || listing.Activation < r.until
		} else if isFound {
			r.awaited[position] = listing
		}
	}
	made.hasChanged = until > r.until || made.hasLatecomer || !slices.Equal(unnamed, r.unnamed)
	r.until = until
	return made, err
}

// first returns the epoch before which the pool is known to have held no active validator.
func (r *register) first(roll *Roll) duty.Epoch {
	first := r.until
	for position, listing := range r.listings {
		from := listing.Activation
		if position < len(roll.Validators) && len(roll.Validators[position].Tenures) > 0 {
			from = max(from, roll.Validators[position].Tenures[0].From)
		}
		first = min(first, from)
	}
	return first
}
