package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// This file holds `splitkey pool serve` to the judge's node.
// The service reads the rewards of votes. The judge works the same counts out from the blocks, by the specification.

// timelySource is the longest delay, in slots, at which a vote's source is paid for.
const timelySource = 5

// served is what the pool's service says at the end of a run.
type served struct {
	overview   dashboard.Overview
	validators dashboard.Validators
	history    []watch.Epoch
}

func (o *operators) startServing() error {
	o.page = o.site.nextPort()
	o.site.say("The pool's page is at %s/", o.page.url())
	_, err := o.site.start("pool-serve", o.program,
		"pool", "serve", "--dir="+poolDir, "--listen="+o.page.address(), "--beacon="+o.checker.api.url())
	return err
}

func (o *operators) judgeService(ctx context.Context, e *evidence) []finding {
	var s served
	for path, into := range map[string]any{
		"/v1/pool": &s.overview, "/v1/validators?limit=1000": &s.validators, "/v1/history": &s.history,
	} {
		text, err := fetch(ctx, http.MethodGet, o.page.url()+path, nil)
		if err == nil {
			err = json.Unmarshal(text, into)
		}
		if err != nil {
			return []finding{outcome("pool's page", err, "")}
		}
	}
	status := o.command(ctx, poolDir, "pool", "status", "--read-only", "--beacon="+o.checker.api.url())
	able, _ := s.overview.CanSign()
	if status == nil && able+s.overview.Signing[watch.Ended] != ourValidators {
		status = fmt.Errorf("the page says: %s", s.overview.Headline)
	}
	return []finding{
		e.compareHistory(s.history),
		outcome("pool's list", o.compareValidators(ctx, e, s.validators.Validators),
			fmt.Sprintf("%d indices, statuses and balances are the node's: %v", ourValidators, s.overview.Status)),
		outcome("pool's status", status, "it succeeds, and the page says: "+s.overview.Headline),
	}
}

// compareHistory wants the blocks of every epoch, and the votes of each that the chain has paid for.
func (e *evidence) compareHistory(history []watch.Epoch) finding {
	var total watch.Votes
	var proposed, missed int
	epochs := duty.Epoch(e.slots / slotsPerEpoch)
	for epoch := range epochs {
		at := slices.IndexFunc(history, func(h watch.Epoch) bool { return h.Epoch == epoch })
		if at < 0 || history[at].Blocks == nil || epoch+1 < epochs && history[at].Votes == nil {
			return find("pool's counts", false, "the history lacks the votes or the blocks of epoch %d", epoch)
		}
		blocks := history[at].Blocks
		if want := e.countBlocks(epoch); blocks.Proposed != want.due-len(want.missed) || len(blocks.Missed) != len(want.missed) {
			return find("pool's counts", false, "epoch %d has the blocks %+v, and the node %v", epoch, *blocks, want)
		}
		proposed += blocks.Proposed
		missed += len(blocks.Missed)
		if epoch+1 == epochs {
			continue
		}
		votes := *history[at].Votes
		want := e.countVotes(epoch)
		want.Gwei = votes.Gwei // the blocks do not show it
		if votes != want {
			return find("pool's counts", false, "epoch %d has the votes %+v, and the blocks %+v", epoch, votes, want)
		}
		total.Owed += votes.Owed
		total.Included += votes.Included
		total.Target += votes.Target
		total.Head += votes.Head
	}
	return find("pool's counts", total.Owed > 0,
		"each epoch's are those of the blocks: %d votes, %d included, %d right targets, %d right heads; %d blocks, %d missed",
		total.Owed, total.Included, total.Target, total.Head, proposed, missed)
}

func (e *evidence) countBlocks(epoch duty.Epoch) (s score) {
	for _, p := range e.proposers {
		if p.Index.ours() && p.Slot > 0 && duty.Epoch(p.Slot/slotsPerEpoch) == epoch {
			b, canonical := e.blocks[p.Slot]
			s.add(p.Slot, canonical && b.Proposer == p.Index)
		}
	}
	return s
}

func (e *evidence) countVotes(epoch duty.Epoch) (votes watch.Votes) {
	for _, c := range e.committees {
		for position, v := range c.Validators {
			if !v.ours() || duty.Epoch(c.Slot/slotsPerEpoch) != epoch {
				continue
			}
			votes.Owed++
			source, target, head := e.flagsOf(c.Slot, position)
			if source || target {
				votes.Included++
			}
			if target {
				votes.Target++
			}
			if head {
				votes.Head++
			}
		}
	}
	return votes
}

// flagsOf is the specification's get_attestation_participation_flag_indices, over every block that has one vote.
func (e *evidence) flagsOf(slot duty.Slot, position int) (source, target, head bool) {
	for includedIn, b := range e.blocks {
		for _, a := range b.Body.Attestations {
			if a.Data.Slot != slot || !hasBit(a.Bits, position) {
				continue
			}
			rightTarget := a.Data.Target.Root == e.headIn(slot-slot%slotsPerEpoch)
			source = source || includedIn-slot <= timelySource
			target = target || rightTarget
			head = head || rightTarget && a.Data.Head == e.headIn(slot) && includedIn == slot+1
		}
	}
	return source, target, head
}

// headIn returns the root of the last canonical block of a slot or before it, which is the next block's parent.
func (e *evidence) headIn(slot duty.Slot) string {
	for next := slot + 1; next <= e.slots+graceSlots; next++ {
		if b, canonical := e.blocks[next]; canonical {
			return b.Parent
		}
	}
	return ""
}

// compareValidators takes a balance of any slot of this epoch, since the service reads most balances once an epoch.
func (o *operators) compareValidators(ctx context.Context, e *evidence, listed []watch.Validator) error {
	head, _, err := o.judge.progress(ctx)
	if err != nil {
		return err
	}
	type balance struct {
		Index index
		Gwei  uint64 `json:"balance,string"`
	}
	var balances []balance
	for slot := e.slots; slot <= head; slot++ {
		var inSlot []balance
		if err := o.judge.get(ctx, fmt.Sprintf("/eth/v1/beacon/states/%d/validator_balances", slot), &inSlot); err != nil {
			return err
		}
		balances = append(balances, inSlot...)
	}
	if len(listed) != ourValidators {
		return fmt.Errorf("it has %d validators", len(listed))
	}
	for _, v := range listed {
		if v.Index == nil || v.Gwei == nil {
			return errors.New("a validator has no index or no balance")
		}
		key, err := genesisKey(index(*v.Index))
		if err != nil {
			return err
		}
		status := e.validators[*v.Index].Status
		sameStatus := strings.Contains(status, string(v.Status)) && (v.Status == watch.Active) == (status == "active_ongoing")
		if key.PublicKey() != v.PublicKey || !sameStatus || !slices.Contains(balances, balance{index(*v.Index), *v.Gwei}) {
			return fmt.Errorf("validator %d is %s with %d Gwei, and the node says %s", *v.Index, v.Status, *v.Gwei, status)
		}
	}
	return nil
}
