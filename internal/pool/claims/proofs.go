package claims

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

const (
	// mostLag is by how many slots the execution node and the beacon node may be apart.
	mostLag = 4
	// mostRoots bounds Book.proved. A wait needs the head's and the finalised block's.
	mostRoots = 4
)

// Witnesses returns the beacon nodes, the best first. Only a test network has none, before its genesis.
type Witnesses func(context.Context) ([]beacon.Witness, error)

// prover reads claims from one execution node.
type prover struct {
	*Book
	node *execution.Client
	by   []beacon.Witness
}

// askNodes tries each execution node until one succeeds. What is proved is as good from any.
func (b *Book) askNodes(ctx context.Context, ask func(prover) error) (failures error) {
	by, err := b.witnesses(ctx)
	if err != nil {
		return err
	}
	for _, node := range append([]*execution.Client{b.sender.Node}, b.sender.Node.Others(b.sender.Fallbacks)...) {
		if err = ask(prover{b, node, by}); err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (b *Book) spec() duty.ChainSpec {
	head := b.sender.Log.Head()
	return head.Definition.SpecWithGenesis(head.Genesis())
}

func (b *Book) slot() time.Duration { return time.Duration(b.spec().SlotMS) * time.Millisecond }

// patience is how long a beacon node may take over its word. It may be executing the slot's payload.
func (b *Book) patience() time.Duration { return max(b.slot(), 2*time.Second) }

// head returns a block that a beacon node vouches for. It is as late as the node's head was, so that it has what we have sent.
func (p prover) head(ctx context.Context) (execution.Block, error) {
	head, err := p.node.Head(ctx)
	if err != nil || len(p.by) == 0 {
		return head, err
	}
	for needed, giveUp := head.Number, time.Now().Add(mostLag*p.patience()); ; {
		vouched, err := p.vouched(ctx, head)
		if err == nil && vouched.Number < min(needed, head.Number) {
			err = fmt.Errorf("execution node %s has block %d, and the beacon node vouches only for block %d", p.node.Name(), head.Number, vouched.Number)
		}
		if err == nil || time.Now().After(giveUp) || !wait.Sleep(ctx, p.sender.Poll()) {
			return vouched, err
		}
		if head, err = p.node.Head(ctx); err != nil {
			return head, err
		}
	}
}

func (p prover) vouched(ctx context.Context, head execution.Block) (execution.Block, error) {
	by, _, err := execution.Hear(ctx, p.by, false, p.patience())
	if err != nil {
		return execution.Block{}, err
	}
	clock := anchor.NewClock(p.spec())
	if by.Hash != head.Hash && by.Slot > clock.Slot(head.Time)+mostLag { // an old block has true claims, and lacks the later ones
		return p.node.OnChain(ctx, by.Hash)
	}
	ctx, cancel := context.WithTimeout(ctx, p.patience())
	defer cancel()
	head, _, err = p.node.Vouched(ctx, head, by, clock)
	return head, err
}

// final returns the latest block that a beacon node calls final.
func (p prover) final(ctx context.Context) (execution.Block, error) {
	if len(p.by) == 0 {
		return p.node.Finalized(ctx)
	}
	failure := execution.ErrNoWitness
	for _, witness := range p.by {
		hearing, cancel := context.WithTimeout(ctx, p.patience())
		payload, err := witness.ValidPayload(hearing, beacon.AtFinal)
		if cancel(); err != nil {
			failure = fmt.Errorf("%w: %w", failure, err)
			continue
		}
		return p.node.OnChain(ctx, payload.Hash)
	}
	return execution.Block{}, failure
}

func (p prover) readHead(ctx context.Context, keys []*Key) (execution.Block, error) {
	head, err := p.head(ctx)
	if err != nil {
		return head, err
	}
	claims, err := p.read(ctx, keys, head)
	for i, claim := range claims {
		keys[i].reading = claim
	}
	return head, err
}

// read proves no claim twice while nobody writes one, since a proof takes kilobytes for each key.
func (p prover) read(ctx context.Context, keys []*Key, at execution.Block) (readings []reading, _ error) {
	root, err := p.node.ProveClaimsRoot(ctx, at)
	if err != nil {
		return nil, err
	}
	if p.proved[root] == nil {
		if len(p.proved) == mostRoots {
			clear(p.proved)
		}
		p.proved[root] = map[duty.Address]anchor.Claim{}
	}
	known := p.proved[root]
	var addresses []duty.Address
	for _, k := range keys {
		addresses = append(addresses, k.signer.Address(), k.members.Address())
	}
	lacking := slices.DeleteFunc(slices.Clone(addresses), func(a duty.Address) bool { _, isKnown := known[a]; return isKnown })
	claims, err := p.node.ProveClaims(ctx, lacking, at)
	if err != nil {
		return nil, err
	}
	for i, claim := range claims {
		known[lacking[i]] = claim
	}
	for pair := range slices.Chunk(addresses, 2) {
		readings = append(readings, readingOf(known[pair[0]], known[pair[1]]))
	}
	return readings, nil
}
