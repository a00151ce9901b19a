package beacon

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// We name a validator by its BLS key for good. Izar's state has only its leanXMSS key or, if it registered none, the
// first 40 bytes of its BLS key. This file translates between the two.

// IzarKeys returns the leanXMSS keys of some validators.
type IzarKeys func() (map[tbls.PublicKey]xmss.PublicKey, error)

// KnowIzarKeys says where to find the leanXMSS keys of validators that the client does not follow.
// The client asks once, and not before the fork.
func (c *Client) KnowIzarKeys(keys IzarKeys) { c.izarKeys.Store(new(IzarKeys(sync.OnceValues(keys)))) }

// namesUnderIzar returns each "pubkey" under which Izar's state may have one of these validators.
func (c *Client) namesUnderIzar(keys []tbls.PublicKey) (_ map[string]tbls.PublicKey, err error) {
	var told map[tbls.PublicKey]xmss.PublicKey
	if ask := c.izarKeys.Load(); ask != nil {
		told, err = (*ask)()
	}
	names, asked := map[string]tbls.PublicKey{}, map[tbls.PublicKey]bool{}
	add := func(name xmss.PublicKey, key tbls.PublicKey) { names[string(hextext.Encode(name[:]))] = key }
	for _, key := range keys {
		asked[key] = true
		add(xmss.PublicKey(key[:]), key)
		if name, known := told[key]; known {
			add(name, key)
		}
	}
	if held := c.heldIzarKey.Load(); held != nil {
		for _, key := range keys {
			if name := (*held)(key); name != nil {
				add(*name, key)
			}
		}
	}
	for _, v := range c.validators.Load().validators {
		if v.IzarKey != nil && asked[v.PublicKey] {
			add(*v.IzarKey, v.PublicKey)
		}
	}
	return names, err
}

// isUnderIzar reports whether one of the node's states has been upgraded. It asks only once the fork is near.
func (c *Client) isUnderIzar(ctx context.Context, n *node, state string) (bool, error) {
	forks, chain := n.snapshot().forks, c.chain.Load()
	at := slices.IndexFunc(forks, func(f duty.Fork) bool { return f.Name == izar.Name })
	if at < 0 || chain == nil {
		return false, nil
	}
	if present, _ := chain.SlotAt((*c.wall.Load())()); chain.EpochOf(present+1) < forks[at].Epoch {
		return false, nil
	}
	its, err := callForData[fork](ctx, n, request{path: "/eth/v1/beacon/states/" + state + "/fork"})
	return its.Epoch >= forks[at].Epoch, err
}

// listedValidator is an entry of a node's list of validators, under either scheme.
type listedValidator struct {
	Index     duty.ValidatorIndex `json:"index,string"`
	Status    ValidatorStatus
	Validator struct {
		Pubkey     string
		Activation duty.Epoch `json:"activation_epoch,string"`
		Owner
	}
}

// Owner says whose a validator's stake is. Before Izar a node gives the first field, and under it the second.
type Owner struct {
	Withdrawal deposit.Credentials `json:"withdrawal_credentials"`
	Address    duty.Address        `json:"execution_address"`
}

// Credentials describes a validator of Izar by the credentials that would allow it the same before the fork.
func (o Owner) Credentials() deposit.Credentials {
	if compounding, err := deposit.NewCredentials(deposit.Compounding, o.Address); err == nil && o.Address != (duty.Address{}) {
		return compounding
	}
	return o.Withdrawal
}

func validatorsRequest(state string) request {
	return request{path: "/eth/v1/beacon/states/" + state + "/validators"}
}

// ErrOtherValidator is a node's wrong answer to a look-up by keys.
var ErrOtherValidator = errors.New("the answer has a validator that was not asked for")

// lookUpAt asks one node for those of some keys that one of its states has, and that pass a filter.
func (c *Client) lookUpAt(
	ctx context.Context, n *node, state string, keys []tbls.PublicKey, filter object,
) (map[tbls.PublicKey]ValidatorState, error) {
	underIzar, err := c.isUnderIzar(ctx, n, state)
	if err != nil {
		return nil, err
	}
	names, ids := make(map[string]tbls.PublicKey, len(keys)), make([]string, len(keys))
	if underIzar {
		if names, err = c.namesUnderIzar(keys); err != nil {
			return nil, err
		}
		ids = slices.Sorted(maps.Keys(names))
	} else {
		for i, key := range keys {
			ids[i] = key.String()
			names[ids[i]] = key
		}
	}
	r, body := validatorsRequest(state), object{"ids": ids}
	maps.Copy(body, filter)
	r.body = encode(body)
	entries, err := callForData[[]listedValidator](ctx, n, r)
	found := make(map[tbls.PublicKey]ValidatorState, len(entries))
	for i := range entries {
		key, asked := names[strings.ToLower(entries[i].Validator.Pubkey)]
		if !asked {
			return nil, n.failed(r, ErrOtherValidator)
		}
		found[key] = ValidatorState{entries[i].Index, entries[i].Status, entries[i].Validator.Credentials(), entries[i].Validator.Activation}
	}
	return found, err
}

// ListedKey is a validator's "pubkey" as a node lists it: a BLS key, or a leanXMSS key after eight zeros.
// That is also how a request to the execution layer names the validator.
type ListedKey [48]byte

// UnmarshalText reads a key of either length.
func (k *ListedKey) UnmarshalText(text []byte) error {
	*k = ListedKey{}
	if short := k[len(k)-len(xmss.PublicKey{}):]; len(text) == 2+2*len(short) {
		return hextext.Decode(short, text)
	}
	return hextext.Decode(k[:], text)
}

// UnderIzar reports whether the key is from a state of Izar. A BLS key never begins with zeros.
func (k ListedKey) UnderIzar() bool { return [8]byte(k[:]) == [8]byte{} && k != ListedKey{} }
