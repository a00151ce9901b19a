package desk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/parley"
)

// validator returns one of this pool's validators. Another pool's is as good as unknown.
func (v *visit) validator(c *ledger.Contents, key bls.PublicKey) (ledger.Validator, error) {
	validator, known := c.Validators[key]
	if !known || v.pool.Allows(validator.Newest().Terms) != nil {
		return ledger.Validator{}, ledger.ErrUnknown
	}
	return validator, nil
}

// release promises, once that is on disk, to stop signing in favour of one heir and no other.
func (v *visit) release(handovers []parley.Handover) ([]deed.Release, []error) {
	releases, refusals := inParallel(v.Desk, handovers, func(h parley.Handover) (deed.Release, error) {
		if !v.guardian {
			return deed.Release{}, errNoGuardian
		}
		return deed.Release{From: v.self.ID}, h.Verify()
	})
	v.durably(refusals, func(c *ledger.Contents, i int) error {
		heir, ceiling := &handovers[i].Record, handovers[i].Ceiling
		validator, err := v.validator(c, heir.PublicKey)
		if err != nil {
			return err
		}
		seat := validator.Newest()
		switch {
		case !heir.Follows(&seat.Certificate):
			return errors.New("this record does not follow the one that we have")
		case seat.Heir != nil && seat.Heir.Record.Digest() != heir.Digest():
			return errors.New("we have released it to other members")
		case validator.Watch.State != ledger.Clear:
			return errWatched
		}
		if ceiling = ceiling.Max(seat.Floor); seat.Share != nil {
			if ceiling, err = v.Host.Cap(heir.PublicKey, seat.Generation, ceiling); err != nil {
				return err
			}
		}
		c.Change(heir.PublicKey, func(validator *ledger.Validator) {
			seat := validator.Newest()
			seat.Lower(ceiling)
			seat.Heir, releases[i].Ceiling = &handovers[i].Heir, *seat.Ceiling
		})
		return nil
	})
	for i := range releases {
		if refusals[i] == nil {
			releases[i].Signature = deed.Sign(v.identity, releases[i].Digest(handovers[i].Record.Digest()))
		}
	}
	return releases, refusals
}

var (
	errWatched  = errors.New("the key is still watched for running elsewhere")
	errReshared = errors.New("it has been reshared since")
)

// commit puts certificates in force. Only then, and only if every member has signed for its share, do we sign the deposit.
func (v *visit) commit(certificates []deed.Certificate) ([]parley.Committed, []error) {
	verified, refusals := inParallel(v.Desk, certificates, func(cert deed.Certificate) (*deed.Certificate, error) {
		if err := v.pool.Allows(cert.Terms); err != nil {
			return nil, err
		}
		if err := cert.Verify(); err != nil {
			return nil, err
		}
		return &cert, nil
	})
	refuseAll(refusals, v.learn(slices.DeleteFunc(slices.Clone(verified), func(c *deed.Certificate) bool { return c == nil })))

	c := v.Ledger.Contents()
	answers, more := inParallel(v.Desk, verified, func(cert *deed.Certificate) (parley.Committed, error) {
		if cert == nil {
			return parley.Committed{}, nil // refused above
		}
		return v.confirm(c, cert)
	})
	for i := range refusals {
		refusals[i] = errors.Join(refusals[i], more[i])
	}
	return answers, refusals
}

// confirm says whether what is on our disk is this certificate, with a share.
func (v *visit) confirm(c *ledger.Contents, cert *deed.Certificate) (a parley.Committed, _ error) {
	if unsaved, err := c.Weigh(cert); err != nil || unsaved {
		return a, err
	}
	seat := c.Validators[cert.PublicKey].Newest()
	if seat.Generation != cert.Generation {
		return a, errReshared
	}
	if !seat.Floor.Covers(cert.Floor) {
		return a, fmt.Errorf("we sign with it from epoch %d already", seat.Floor.Target)
	}
	if a.Holds = seat.Share != nil; a.Holds && !cert.Imported() && cert.FullyHeld() {
		a.Deposit = signPartial(seat.Share, cert.Deposit().SigningRoot(v.self.Network.GenesisForkVersion))
	}
	return a, nil
}

func signPartial(share *bls.SecretKey, root duty.Root) []byte {
	partial := share.SignPartial(bls.Hash(root[:]))
	return partial[:]
}

// list gives pages of this pool's validators of which we hold a share, and of its new keys of which one is pending.
func (v *visit) list(numbers []int) ([]parley.Page, []error) {
	var keys []parley.Inquiry
	c := v.Ledger.Contents()
	for _, validator := range c.Validators {
		if validator.Held() && validator.Newest().Pool == v.pool.Key {
			keys = append(keys, parley.Listed(&validator.Newest().Record))
		}
	}
	for _, p := range c.Pending {
		if p.Pool == v.pool.Key && p.Generation == 0 {
			keys = append(keys, parley.Inquiry{PublicKey: p.PublicKey})
		}
	}
	slices.SortFunc(keys, func(a, b parley.Inquiry) int { return bytes.Compare(a.PublicKey[:], b.PublicKey[:]) })
	pages := slices.Collect(slices.Chunk(keys, parley.PageSize))
	return inTurn(func(number int) (parley.Page, error) {
		if number < 0 || number >= len(pages) {
			return parley.Page{Pages: len(pages)}, nil
		}
		return parley.Page{Pages: len(pages), Keys: pages[number]}, nil
	})(numbers)
}

// survey says what we hold of each validator, and shows what the pool may have forgotten.
func (v *visit) survey(inquiries []parley.Inquiry) ([]parley.Holding, []error) {
	c := v.Ledger.Contents()
	pending := map[bls.PublicKey][]uint32{}
	for _, p := range c.Pending {
		if p.Pool == v.pool.Key {
			pending[p.PublicKey] = append(pending[p.PublicKey], p.Generation)
		}
	}
	return inTurn(func(q parley.Inquiry) (parley.Holding, error) {
		validator, unknown := v.validator(c, q.PublicKey)
		h := parley.Holding{Pending: pending[q.PublicKey], Watching: validator.Watch.State == ledger.Watching, SeenLive: validator.Watch.State == ledger.LiveElsewhere}
		for _, seat := range validator.Seats {
			if seat.Share != nil {
				h.Generations = append(h.Generations, seat.Generation)
			}
		}
		if unknown == nil {
			if h.Heir = validator.Newest().Heir; validator.Newest().Generation >= q.Generations {
				h.Newer = &validator.Newest().Certificate
			}
		}
		return h, nil
	})(inquiries)
}

// exit signs for whatever index the pool names: under this key, one for another index is worth nothing.
func (v *visit) exit(orders []parley.ExitOrder) ([]parley.ExitPartial, []error) {
	c, chain := v.Ledger.Contents(), v.Host.Chain()
	v.Log.Warn("a pool asks for voluntary exits", "pool", v.pool.Name, "validators", len(orders))
	return inParallel(v.Desk, orders, func(o parley.ExitOrder) (parley.ExitPartial, error) {
		if chain == nil {
			return nil, errNoChain
		}
		validator, err := v.validator(c, o.PublicKey)
		if err != nil {
			return nil, err
		}
		if seat := validator.Newest(); seat.Generation == o.Generation && seat.Share != nil {
			return signPartial(seat.Share, chain.ExitRoot(o.Epoch, o.Index)), nil
		}
		return nil, fmt.Errorf("we have no share of generation %d", o.Generation)
	})
}
