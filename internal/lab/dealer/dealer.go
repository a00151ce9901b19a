// Package dealer makes all the keys of a test network in one place. It sees every
// whole key, for a moment, so it has no place outside the lab.
package dealer

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Pool is the id of the pool to which a dealer's keys belong, unless Keys.Pool is given another.
var Pool = manifest.Digest{0: 0xde, 1: 0xa1}

// View returns a view of Pool that shows no switch, and that all other operators of a cluster share.
// It is for a test that runs an engine with no log.
func View(c *cluster.Cluster, self cluster.OperatorID, start recovery.Start) recovery.View {
	view := recovery.View{Start: start, Pool: Pool}
	view.Ended, view.Agreed = map[cluster.GenerationID]bool{}, map[cluster.OperatorID]bool{}
	for _, operator := range c.Operators() {
		view.Agreed[operator.ID] = operator.ID != self
	}
	return view
}

// Order says which keys to make.
type Order struct {
	Network    duty.Network
	Addresses  []string         // of operators 1, 2, ...
	Committees [][]uint32       // the operators of validators 0, 1, ...
	Successors map[int][]uint32 // for those that are to be handed over, the operators of the next generation
	Builder    bool             // the validators' policy is to use builders
	Builders   duty.BuilderList // which ones it asks under Gloas
	MinBidGwei uint64
	BlockDelay time.Duration
}

// Secrets are what one operator alone holds.
type Secrets struct {
	Identity ed25519.PrivateKey
	Shares   slashing.Shares
}

// Keys are a network's public file and every operator's secrets.
type Keys struct {
	Pool       manifest.Digest // which ShareDB and Sharing name
	Cluster    *cluster.Cluster
	Successors map[duty.ValidatorIndex]cluster.Validator // with no low watermark or signing limit yet
	Secrets    map[cluster.OperatorID]Secrets
}

// Deal makes the keys, on all cores. They depend only on the order and on what random yields.
func Deal(order Order, random io.Reader) (*Keys, error) {
	seeds := make([][32]byte, len(order.Addresses)+len(order.Committees))
	for i := range seeds {
		if _, err := io.ReadFull(random, seeds[i][:]); err != nil {
			return nil, fmt.Errorf("drawing keys: %w", err)
		}
	}
	keys := &Keys{Pool: Pool, Secrets: map[cluster.OperatorID]Secrets{}, Successors: map[duty.ValidatorIndex]cluster.Validator{}}
	operators := make([]cluster.Operator, len(order.Addresses))
	for i, address := range order.Addresses {
		id, identity := cluster.OperatorID(i+1), ed25519.NewKeyFromSeed(seeds[i][:])
		operators[i] = cluster.Operator{ID: id, Address: address, Identity: identity.Public().(ed25519.PublicKey)}
		keys.Secrets[id] = Secrets{Identity: identity, Shares: slashing.Shares{}}
	}
	seeds = seeds[len(operators):]

	sharings := make([][]sharing, len(order.Committees))
	errs := make([]error, len(sharings))
	fanout.Cores(len(sharings), func(i int) { sharings[i], errs[i] = order.dealValidator(i, rand.NewChaCha8(seeds[i])) })
	err := cmp.Or(errs...)
	if err != nil {
		return nil, err
	}
	validators := make([]cluster.Validator, len(sharings))
	for i, generations := range sharings {
		validators[i] = generations[0].Validator
		for _, successor := range generations[1:] {
			keys.Successors[successor.Index] = successor.Validator
		}
	}
	if keys.Cluster, err = cluster.New(order.Network, operators, validators); err != nil {
		return nil, err
	}
	for _, s := range slices.Concat(sharings...) {
		for k, id := range s.Operators {
			keys.Secrets[id].Shares[s.GenerationID()] = s.secrets[k]
		}
	}
	return keys, nil
}

// sharing is one generation of a validator.
type sharing struct {
	cluster.Validator
	secrets []*tbls.SecretKey
}

func (o Order) dealValidator(index int, random io.Reader) (generations []sharing, err error) {
	key, err := tbls.GenerateKey(random)
	if err != nil {
		return nil, err
	}
	committees := [][]uint32{o.Committees[index]}
	if successors := o.Successors[index]; successors != nil {
		committees = append(committees, successors)
	}
	for generation, members := range committees {
		s := sharing{Validator: cluster.Validator{Index: duty.ValidatorIndex(index), PublicKey: key.PublicKey()}}
		s.Pool = Pool
		s.Generation = uint32(generation)
		recipient := duty.Address(s.PublicKey[1:]) // any address will do, if each validator has its own
		s.Policies = []duty.PolicyChange{{Policy: duty.Policy{
			FeeRecipient: recipient, Builder: o.Builder, Builders: o.Builders, MinBidGwei: o.MinBidGwei, BlockDelay: o.BlockDelay,
		}}}
		f := cluster.Tolerated(len(members))
		if s.secrets, err = tbls.Split(key, len(members), 2*f+1, random); err != nil {
			return nil, fmt.Errorf("validator %d: %w", index, err)
		}
		for k, id := range members {
			s.Operators = append(s.Operators, cluster.OperatorID(id))
			s.Shares = append(s.Shares, s.secrets[k].PublicKey())
		}
		generations = append(generations, s)
	}
	return generations, nil
}
