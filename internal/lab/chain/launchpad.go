package chain

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// ValidatorResult is how one validator has fared.
type ValidatorResult struct {
	Index      duty.ValidatorIndex `json:"index"`
	PublicKey  tbls.PublicKey      `json:"pubkey"`
	Status     string              `json:"status"` // as the Beacon API has it
	Activation duty.Epoch          `json:"activation_epoch"`
	Gwei       uint64              `json:"balance_gwei"`
	Elsewhere  bool                `json:"live_elsewhere"`
	Slashed    bool                `json:"slashed"`
	Score
}

// Score counts one validator's duties in the slots whose deadline has passed.
type Score struct {
	Attestations Tally      `json:"attestations"`
	Proposals    Tally      `json:"proposals"`
	LastAttested duty.Epoch `json:"last_attested_epoch"` // 0: never
}

// Overview is how all validators have fared.
type Overview struct {
	Slot       duty.Slot         `json:"slot"`
	Epoch      duty.Epoch        `json:"epoch"`
	Validators []ValidatorResult `json:"validators"` // by index
}

type elsewhere struct {
	Key  tbls.PublicKey `json:"pubkey"`
	Live bool           `json:"live"`
}

// Deposit stands in for the launchpad, and returns the validators' indices. It takes all deposits or none.
func (c *Client) Deposit(ctx context.Context, deposits []Deposit) (indices []duty.ValidatorIndex, err error) {
	err = c.call(ctx, http.MethodPost, "deposits", deposits, &indices)
	return indices, err
}

// Add makes validators of bare keys, as if someone else had deposited for them.
func (c *Client) Add(ctx context.Context, keys []tbls.PublicKey) (indices []duty.ValidatorIndex, err error) {
	err = c.call(ctx, http.MethodPost, "validators", keys, &indices)
	return indices, err
}

// SetElsewhere makes it seem, from this epoch on, that some other client attests for a validator; or ends that.
func (c *Client) SetElsewhere(ctx context.Context, key tbls.PublicKey, live bool) error {
	return c.call(ctx, http.MethodPost, "elsewhere", elsewhere{key, live}, &struct{}{})
}

// Overview returns how each validator has fared so far.
func (c *Client) Overview(ctx context.Context) (o Overview, err error) {
	err = c.call(ctx, http.MethodGet, "validators", nil, &o)
	return o, err
}

func (s *server) routeLaunchpad(mux *http.ServeMux) {
	for route, serve := range map[string]func(*call) error{
		"POST /lab/deposits":     s.untilIzar(s.deposit),
		"POST /lab/validators":   s.untilIzar(s.addValidators),
		"POST /lab/transactions": s.sendTransactions,
		"POST /lab/elsewhere":    s.setElsewhere,
		"POST /lab/departures":   s.depart,
		"POST /lab/books":        s.books,
		"POST /lab/pruning":      s.setPruning,
		"POST /lab/branch":       s.setBranch,
		"GET /lab/validators":    s.overview,
	} {
		mux.Handle(route, s.node(serve))
	}
}

func (s *server) deposit(c *call) error {
	var deposits []Deposit
	if err := json.Unmarshal(c.body, &deposits); err != nil {
		return badRequest(err)
	}
	accounts := make([]account, len(deposits))
	for i, d := range deposits {
		var err error
		accounts[i], err = d.check(ethspec.GenesisVersion)
		if err == nil && d.Gwei < stakeGwei && !s.registry.has(accounts[i].key) {
			err = fmt.Errorf("%d Gwei make no validator: that takes %d", d.Gwei, stakeGwei)
		}
		if err != nil {
			return badRequest(fmt.Errorf("deposit %d of %d: %w", i+1, len(deposits), err))
		}
	}
	if s.DepositEpochs > 0 {
		s.queueDeposits(deposits, accounts, c.view.epoch())
		return sendJSON(c, []duty.ValidatorIndex{})
	}
	return s.admit(c, accounts)
}

func (s *server) addValidators(c *call) error {
	var keys []tbls.PublicKey
	if err := json.Unmarshal(c.body, &keys); err != nil {
		return badRequest(err)
	}
	accounts := make([]account, len(keys))
	for i, key := range keys {
		accounts[i] = account{key: key, gwei: stakeGwei, credentials: credentialsOf(executionPrefix, BareKeysAddress)}
	}
	return s.admit(c, accounts)
}

func (s *server) admit(c *call, accounts []account) error {
	indices := make([]duty.ValidatorIndex, len(accounts))
	for i, a := range accounts {
		now := s.world.View(0, s.now()).epoch() // checking many deposits takes a while
		indices[i] = s.registry.admit(a, now+duty.Epoch(max(s.ActivationEpochs, Lookahead)))
	}
	return sendJSON(c, indices)
}

func (s *server) setElsewhere(c *call) error {
	var word elsewhere
	if err := json.Unmarshal(c.body, &word); err != nil {
		return badRequest(err)
	}
	v, known, _ := s.registry.find(word.Key.String())
	if !known {
		return badRequest(fmt.Errorf("%v is no validator on this chain: deposit for it first", word.Key))
	}
	s.registry.setElsewhere(v, word.Live, c.view.epoch())
	return sendJSON(c, struct{}{})
}

func (s *server) overview(c *call) error {
	o := Overview{Slot: c.view.slot, Epoch: c.view.epoch(), Validators: []ValidatorResult{}}
	for v := range s.registry.size() {
		activation, _ := s.world.active.activeEpochs(v)
		o.Validators = append(o.Validators, ValidatorResult{
			Index: v, PublicKey: s.registry.key(v), Status: s.status(v, o.Epoch), Activation: activation,
			Gwei:      s.balance(v, o.Epoch),
			Elsewhere: s.registry.hasDoppelganger(v, o.Epoch+1), Slashed: s.recorder.slashed(v), Score: s.recorder.score(v),
		})
	}
	return sendJSON(c, o)
}
