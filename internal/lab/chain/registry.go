package chain

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

const (
	stakeGwei        = 32_000_000_000
	leastDepositGwei = 1_000_000_000
)

// account is what the chain knows about a validator, but for when it is active.
type account struct {
	key          tbls.PublicKey
	credentials  duty.Root
	gwei         uint64
	feeRecipient duty.Address // what beacon nodes were set up with, for a founder

	sources          []duty.ValidatorIndex // the validators that were consolidated into this one
	slashedElsewhere bool                  // for an offence that our judge has not heard
	withdrawals      []withdrawal

	// From Izar's upgrade on.
	registered     bool
	xmssKey        xmss.PublicKey
	vrfRoot        vrf.Node
	izarCapGwei    uint64
	movedAtIzar    int64 // what the fork's consolidations added to the balance
	exitedAtIzar   bool
	exitBeforeIzar duty.Epoch // which a state of Heze still shows
}

// withdrawal is a part of a balance that the withdrawal address has asked for. It is paid after its epoch.
type withdrawal struct {
	gwei         uint64
	withdrawable duty.Epoch
}

// pendingGwei is get_pending_balance_to_withdraw.
func (a account) pendingGwei(e duty.Epoch) (gwei uint64) {
	for _, w := range a.withdrawals {
		if e <= w.withdrawable {
			gwei += w.gwei
		}
	}
	return gwei
}

// capGwei is get_max_effective_balance, before Izar.
func (a account) capGwei() uint64 {
	if a.credentials[0] == compoundingPrefix {
		return mostCompoundedGwei
	}
	return stakeGwei
}

// epochRange is a run of epochs in which some other client attests for a validator.
type epochRange struct{ first, last duty.Epoch }

// registry holds the validators: the plan's, and those that came later.
type registry struct {
	active *activeSet

	mu          sync.RWMutex
	accounts    []account // by index
	indices     map[tbls.PublicKey]duty.ValidatorIndex
	xmssIndices map[xmss.PublicKey]duty.ValidatorIndex
	elsewhere   map[duty.ValidatorIndex][]epochRange
}

func newRegistry(cfg Config, active *activeSet) (*registry, error) {
	r := &registry{active: active, indices: map[tbls.PublicKey]duty.ValidatorIndex{}, elsewhere: map[duty.ValidatorIndex][]epochRange{}}
	for index := range duty.ValidatorIndex(active.founders) {
		v := cfg.Cluster.Validator(index)
		if v == nil {
			return nil, fmt.Errorf("the cluster file lacks validator %d of the plan: make both in the same run", index)
		}
		r.indices[v.PublicKey] = index
		r.accounts = append(r.accounts, account{key: v.PublicKey, gwei: stakeGwei, feeRecipient: v.PolicyAt(0).Policy.FeeRecipient})
		if cfg.Plan.HasIzar() {
			r.accounts[index].credentials = credentialsOf(executionPrefix, cfg.Withdrawal)
		}
	}
	return r, nil
}

// account returns the zero account, whose key verifies nothing, for an unknown validator.
func (r *registry) account(v duty.ValidatorIndex) account {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if uint64(v) >= uint64(len(r.accounts)) {
		return account{}
	}
	return r.accounts[v]
}

func (r *registry) key(v duty.ValidatorIndex) tbls.PublicKey { return r.account(v).key }

func (r *registry) keys(v duty.ValidatorIndex) ethspec.Keys {
	a := r.account(v)
	return ethspec.Keys{BLS: a.key, XMSS: a.xmssKey}
}

func (r *registry) size() duty.ValidatorIndex {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return duty.ValidatorIndex(len(r.accounts))
}

// find takes an index or a BLS key, as the Beacon API writes them.
func (r *registry) find(id string) (v duty.ValidatorIndex, known bool, err error) {
	return r.findIn(false, id)
}

// findIn is find in a state of either scheme.
func (r *registry) findIn(underIzar bool, id string) (v duty.ValidatorIndex, known bool, err error) {
	if index, err := strconv.ParseUint(id, 10, 64); err == nil {
		return duty.ValidatorIndex(index), duty.ValidatorIndex(index) < r.size(), nil
	}
	var key tbls.PublicKey
	var xmssKey xmss.PublicKey
	r.mu.RLock()
	defer r.mu.RUnlock()
	switch {
	case underIzar && hextext.Decode(xmssKey[:], []byte(id)) == nil:
		v, known = r.xmssIndices[xmssKey]
	case !underIzar && key.UnmarshalText([]byte(id)) == nil:
		v, known = r.indices[key]
	default:
		err = fmt.Errorf("%.100q is neither a validator's index nor its public key", id)
	}
	return v, known, err
}

func (r *registry) has(key tbls.PublicKey) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	_, known := r.indices[key]
	return known
}

// admit makes a validator that is active from an epoch on. As on Ethereum, a known key is only topped up.
func (r *registry) admit(a account, from duty.Epoch) duty.ValidatorIndex {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v, known := r.indices[a.key]; known {
		r.accounts[v].gwei += a.gwei
		return v
	}
	r.active.join(from)
	r.indices[a.key] = duty.ValidatorIndex(len(r.accounts))
	r.accounts = append(r.accounts, a)
	return r.indices[a.key]
}

// setElsewhere starts or ends a run of epochs on another client. Either way the validator was live in this epoch.
func (r *registry) setElsewhere(v duty.ValidatorIndex, live bool, now duty.Epoch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.elsewhere[v] {
		r.elsewhere[v][i].last = min(r.elsewhere[v][i].last, now)
	}
	if live {
		r.elsewhere[v] = append(r.elsewhere[v], epochRange{now, ethspec.Never})
	}
}

func (r *registry) hasDoppelganger(v duty.ValidatorIndex, e duty.Epoch) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.ContainsFunc(r.elsewhere[v], func(s epochRange) bool { return s.first <= e && e <= s.last })
}

// Deposit is one entry of the launchpad's deposit_data.json, whose hex has no 0x.
type Deposit struct {
	PublicKey   string `json:"pubkey"`
	Credentials string `json:"withdrawal_credentials"`
	Gwei        uint64 `json:"amount"`
	Signature   string `json:"signature"`
	Root        string `json:"deposit_data_root"`
}

// check refuses what the deposit contract would, and what the chain would take the money for and ignore.
func (d Deposit) check(genesis duty.Version) (a account, err error) {
	var signature tbls.Signature
	var root duty.Root
	hex := func(text string) []byte { return []byte("0x" + text) }
	err = errors.Join(a.key.UnmarshalText(hex(d.PublicKey)), a.credentials.UnmarshalText(hex(d.Credentials)),
		signature.UnmarshalText(hex(d.Signature)), root.UnmarshalText(hex(d.Root)))
	if err != nil {
		return a, fmt.Errorf("it needs a pubkey, withdrawal_credentials, signature and deposit_data_root: %w", err)
	}
	a.gwei = d.Gwei
	key, amount := phase0.BLSPubKey(a.key), phase0.Gwei(a.gwei)
	message := &phase0.DepositMessage{PublicKey: key, WithdrawalCredentials: a.credentials[:], Amount: amount}
	data := &phase0.DepositData{PublicKey: key, WithdrawalCredentials: a.credentials[:], Amount: amount, Signature: phase0.BLSSignature(signature)}
	switch {
	case a.gwei < leastDepositGwei:
		return a, fmt.Errorf("the deposit contract takes no less than %d Gwei", leastDepositGwei)
	case ethspec.RootOf(data) != root:
		return a, errors.New("deposit_data_root is not the root of its data")
	case !ethspec.Claim{Key: a.key, Root: ethspec.SigningRoot(ethspec.Deposit, genesis, duty.Root{}, ethspec.RootOf(message)), Signature: signature}.True():
		return a, fmt.Errorf("its signature is not valid on this chain, whose genesis fork version is %v", genesis)
	}
	return a, nil
}

func (s *server) sendQueue(c *call, queue []object) error {
	fork := s.forkName(c.view.headSlot())
	c.Header().Set(versionHeader, fork)
	return sendJSON(c, object{
		"version": fork, "execution_optimistic": c.view.optimistic(), "finalized": false, "data": queue,
	})
}
