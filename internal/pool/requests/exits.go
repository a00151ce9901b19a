package requests

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
)

// HinderedError names the validators whose exits would harm other stake, or may. The other exits can be sent.
type HinderedError struct {
	Keys []tbls.PublicKey
	Why  error
}

func (e *HinderedError) Error() string {
	return e.Why.Error() + ". Exit its sources too, pass them on to another target, or wait for what is pending. " +
		"To end it all the same, give --regardless to `splitkey pool exit`, `apply` or `broadcast`"
}

func (e *HinderedError) Unwrap() error { return e.Why }

// ErrNoAccounts says that a node does not even show the validators that are to exit.
var ErrNoAccounts = errors.New("we cannot tell whether other stake counts on these validators")

// Exits are the voluntary exits of one command.
type Exits struct {
	Ending    []tbls.PublicKey
	WindsDown bool // as in Chain
	// Others are the pool's other validators, as far as the caller knows them.
	Others []tbls.PublicKey
	// MayHaveKeys is asked only if the forecast cannot be read. It returns those that may have a leanXMSS key.
	MayHaveKeys func(unread error) []tbls.PublicKey
}

// CheckExits fails, as a rule with a HinderedError, if some exits would harm stake. Where the forecast cannot be read, only
// a validator that can be no target may exit: one that neither compounds nor has a leanXMSS key.
func (r Reader) CheckExits(ctx context.Context, e Exits) error {
	c, unread := r.Read(ctx, validatorsOf(e.Ending))
	if unread == nil && len(e.Others) > 0 && slices.ContainsFunc(c.Stakes, c.play(0).isTarget) {
		// A source with the target's address shows by itself. Any other counts only if the pool runs it.
		c, unread = r.Read(ctx, validatorsOf(slices.Concat(e.Ending, e.Others)))
	}
	if unread != nil {
		return r.hinderUnread(ctx, e, unread)
	}
	isEnding := map[tbls.PublicKey]bool{}
	for _, key := range e.Ending {
		isEnding[key] = true
	}
	c.WindsDown = e.WindsDown
	kept, harms := c.Hindered(slices.DeleteFunc(slices.Clone(c.Stakes), func(s *Stake) bool { return !isEnding[s.Key] || s.Status.Leaving() }))
	if len(kept) == 0 || c.Epoch >= c.Izar { // the chain then takes no signed exit, which the caller says
		return nil
	}
	hindered := &HinderedError{Why: harms.Err()}
	for _, s := range kept {
		hindered.Keys = append(hindered.Keys, s.Key)
	}
	return hindered
}

func (r Reader) hinderUnread(ctx context.Context, e Exits, unread error) error {
	states, err := r.Beacon.Validators(ctx, e.Ending)
	if err != nil {
		return errors.Join(ctx.Err(), &HinderedError{e.Ending, fmt.Errorf("%w: %w", ErrNoAccounts, err)})
	}
	mayHaveKey := map[tbls.PublicKey]bool{}
	for _, key := range e.MayHaveKeys(unread) {
		mayHaveKey[key] = true
	}
	keys := slices.DeleteFunc(slices.Clone(e.Ending), func(key tbls.PublicKey) bool {
		state, isKnown := states[key]
		return !isKnown || state.Status.Leaving() || state.Credentials[0] != deposit.Compounding && !mayHaveKey[key]
	})
	if len(keys) == 0 {
		return ctx.Err()
	}
	return &HinderedError{keys, fmt.Errorf("validator %d may be a target, and we cannot tell whether other stake counts on it: %w",
		states[keys[0]].Index, unread)}
}

// validatorsOf returns each key once.
func validatorsOf(keys []tbls.PublicKey) (all []Validator) {
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(keys), tbls.PublicKey.Compare)) {
		all = append(all, Validator{Key: key})
	}
	return all
}
