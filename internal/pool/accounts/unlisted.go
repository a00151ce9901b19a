package accounts

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// A key that the chain does not list has most likely had no deposit. But a node may have left it out, or Izar may have
// renamed it. The others' income cannot wait for that to be known, since nodes prune. So each sheet names the validators
// that it has taken to be idle, and is booked again if one of them turns out to have been active.

// unlisted has, by position, the last epoch in which each of some validators was taken to be idle.
type unlisted map[int]duty.Epoch

// unlistedRun is how a sheet stores them. Validators are made in batches, so there are few runs.
type unlistedRun struct {
	Position int        `codec:"1,first_position"` // of a validator, in the pool's log
	Count    int        `codec:"2,count"`          // how many positions in a row
	Epoch    duty.Epoch `codec:"3,last_epoch"`     // in which they were taken to be idle
}

func (r unlistedRun) end() int { return min(r.Position+r.Count, mostPositions) }

func (u unlisted) runs() (runs []unlistedRun) {
	for _, position := range slices.Sorted(maps.Keys(u)) {
		if last := len(runs) - 1; last >= 0 && runs[last].end() == position && runs[last].Epoch == u[position] {
			runs[last].Count++
		} else {
			runs = append(runs, unlistedRun{position, 1, u[position]})
		}
	}
	return runs
}

// sheet returns the sums as the sheet of a span.
func (t *sums) sheet(pool manifest.Digest, span Span) *sheet {
	idle := unlisted{}
	for _, run := range t.unlisted {
		for position := run.Position; position < run.end(); position++ {
			idle[position] = max(idle[position], min(run.Epoch, span.To))
		}
	}
	fresh := newSheet(pool, span, t.lines())
	fresh.Unlisted, fresh.Unpaid, fresh.Strays = idle.runs(), t.unpaidIn(span), t.straysIn(span)
	return fresh
}

var errPartial = errors.New("it was booked without a validator that was active")

func (s store) checkHasAll(found *sheet) error {
	for _, run := range found.Unlisted {
		for position := run.Position; position < run.end(); position++ {
			if listing, isListed := s.listings[position]; isListed && listing.Activation <= run.Epoch {
				return fmt.Errorf("%s: %w, number %d", s.path(found.Span), errPartial, listing.Index)
			}
		}
	}
	return nil
}

// ErrUnnamed says that validators may be on the chain under keys that we do not know.
var ErrUnnamed = errors.New("since Izar the chain lists validators by their leanXMSS keys")

// lookUp finds some validators on the chain, and notes those of which nobody can say whether it has them.
func (r *register) lookUp(ctx context.Context, chain Chain, roll *Roll, positions []int) (map[tbls.PublicKey]Listing, error) {
	var keys []tbls.PublicKey
	for _, position := range positions {
		keys = append(keys, roll.Validators[position].PublicKey)
	}
	found, err := chain.Listings(ctx, keys, nil)
	if !errors.Is(err, ErrUnnamed) {
		if err == nil {
			r.unnamed = nil
		}
		return found, err
	}
	sought := map[manifest.Digest]int{}
	for _, position := range positions {
		v := &roll.Validators[position]
		if _, isFound := found[v.PublicKey]; !isFound {
			sought[v.ID] = position
		}
	}
	names := roll.IzarKeys(ctx, slices.Collect(maps.Keys(sought)))
	if slices.ContainsFunc(keys, func(key tbls.PublicKey) bool { return names[key] != xmss.PublicKey{} }) {
		if found, err = chain.Listings(ctx, keys, names); err != nil && !errors.Is(err, ErrUnnamed) {
			return found, err
		}
	}
	r.unnamed = nil
	for _, position := range slices.Sorted(maps.Values(sought)) {
		key := roll.Validators[position].PublicKey
		_, isFound := found[key]
		switch _, isNamed := names[key]; {
		case isFound:
		case isNamed:
			r.undeposited[position] = true // Izar takes no deposit for a BLS key, so that outlasts the members
		case !r.undeposited[position]:
			r.unnamed = append(r.unnamed, position)
		}
	}
	return found, nil
}

// checkNamed fails if the pool held a validator in a span that the chain may list under a key that we do not know.
func (p *pass) checkNamed(span Span) error {
	for _, position := range p.register.unnamed {
		if position >= len(p.roll.Validators) {
			return errLogBehind
		}
		v := &p.roll.Validators[position]
		_, isHeld := v.heldIn(span.From)
		if isHeld || slices.ContainsFunc(v.Tenures, func(t survey.Tenure) bool { return span.From < t.From && t.From <= span.To }) {
			return fmt.Errorf("the accounts may lack %v, and up to %d others: %w, and neither this folder nor its members show that key. "+
				"Start the members, copy izar/ from the folder that made the key, or run a report with --beacon naming an archive node",
				v.PublicKey, len(p.register.unnamed)-1, ErrUnnamed)
		}
	}
	return nil
}
