package accounts

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// register has the validators that the chain has activated for good. It is saved, so that a report needs no node.
type register struct {
	until    duty.Epoch      // it has all that were active before this epoch, which is the first that cannot be booked
	listings map[int]Listing // by position

	awaited  map[int]Listing // those whose activation is not final: a reorganisation could still change their indices
	lookedUp *Roll           // by which awaited was made
}

var registerFormat = codec.Define[registerFile]("accounts register", 1)

type registerFile struct {
	Pool       manifest.Digest `codec:"1,pool_id"`
	Until      duty.Epoch      `codec:"2,until_epoch"`
	Validators []registered    `codec:"3,validators"`
}

type registered struct {
	Position int     `codec:"1,position"`
	Listing  Listing `codec:"2,listing"`
}

func (s store) registerPath() string { return filepath.Join(s.dir, "register") }

func (s store) readRegister() (*register, error) {
	r := &register{listings: map[int]Listing{}}
	switch file, err := readFile(s.registerPath(), registerFormat); {
	case isLost(err): // the node is asked again
	case err != nil:
		return nil, err
	case file.Pool != s.pool:
		return nil, errOtherPool(s.registerPath())
	default:
		r.until = file.Until
		for _, v := range file.Validators {
			r.listings[v.Position] = v.Listing
		}
	}
	return r, nil
}

func (s store) saveRegister(r *register) error {
	file := registerFile{Pool: s.pool, Until: r.until}
	for _, position := range slices.Sorted(maps.Keys(r.listings)) {
		file.Validators = append(file.Validators, registered{position, r.listings[position]})
	}
	return disk.Save(s.registerPath(), withChecksum(registerFormat.Encode(&file)))
}

// advance moves the register as far as both the chain and the roll are final, and reports whether it has moved.
func (r *register) advance(ctx context.Context, chain Chain, roll *Roll) (bool, error) {
	unsettled, err := chain.Unsettled(ctx)
	until := min(unsettled, roll.Until)
	if err != nil || until <= r.until && roll == r.lookedUp {
		return false, err
	}
	var unlisted []int
	var keys []tbls.PublicKey
	for position, v := range roll.Validators {
		if _, isListed := r.listings[position]; !isListed && len(v.Tenures) > 0 {
			unlisted, keys = append(unlisted, position), append(keys, v.PublicKey)
		}
	}
	found, err := chain.Listings(ctx, keys)
	// A register from before Izar has the indices already, and its other keys were never deposited.
	if err != nil && (!errors.Is(err, ErrUnnamed) || len(r.listings) == 0) {
		return false, err
	}
	r.awaited, r.lookedUp = map[int]Listing{}, roll
	for i, position := range unlisted {
		if listing, isFound := found[keys[i]]; isFound && listing.Activation < until {
			r.listings[position] = listing
		} else if isFound {
			r.awaited[position] = listing
		}
	}
	hasMoved := until > r.until
	r.until = max(r.until, until)
	return hasMoved, nil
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
