package income

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file puts a question to all nodes, and settles it if they differ. A booked epoch never changes, and no check of
// one node's answers notices a wrong figure that is possible.

// ErrDisputed means that the nodes differ, and that nothing shows which is right.
var ErrDisputed = errors.New("the nodes differ")

// Disputed returns ErrDisputed, with what they differ about.
func Disputed(difference string) error {
	return fmt.Errorf("%w: %s. Run a report with --beacon and --execution naming only the nodes that you trust", ErrDisputed, difference)
}

// answer is one node's.
type answer[T any] struct {
	node  string
	value T
}

// slowFailure is how long a node may take to fail, and still be asked about each epoch of a backlog.
const slowFailure = time.Second

func halfAnEpoch(chain *duty.Chain) time.Duration {
	return chain.SlotLength * time.Duration(chain.SlotsPerEpoch) / 2
}

// askAll asks some nodes at once, and returns their answers in order. It fails only if there is none.
// After the first answer the others have half an epoch, since a longer wait would cost the next epoch its draft.
// Its error tells of pruning only if every node has pruned, since any other may have the answer later.
func askAll[Node interface {
	comparable
	Name() string
}, T any](ctx context.Context, r *Reader, nodes []Node, ask func(context.Context, Node) (T, error)) (answers []answer[T], _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hurry := sync.OnceFunc(func() {
		timer := time.AfterFunc(halfAnEpoch(r.Node.Pasts()[0].Chain()), cancel)
		context.AfterFunc(ctx, func() { timer.Stop() })
	})
	var quick, slow []Node
	for _, node := range nodes {
		if _, isSlow := r.slow.Load(node); isSlow {
			slow = append(slow, node)
		} else {
			quick = append(quick, node)
		}
	}
	var lacks, failures []error
	for _, group := range [][]Node{quick, slow} {
		values, errs := make([]T, len(group)), make([]error, len(group))
		var asking sync.WaitGroup
		for i, node := range group {
			asking.Go(func() {
				began := time.Now()
				if values[i], errs[i] = ask(ctx, node); errs[i] == nil {
					hurry()
				} else if time.Since(began) > slowFailure {
					r.slow.Store(node, true)
				}
			})
		}
		asking.Wait()
		for i, err := range errs {
			switch {
			case errors.Is(err, ErrDisputed):
				return nil, err
			case err == nil:
				answers = append(answers, answer[T]{group[i].Name(), values[i]})
			case isPruned(err):
				lacks = append(lacks, err)
			default:
				failures = append(failures, err)
			}
		}
		if answers != nil {
			return answers, nil
		}
	}
	return nil, cmp.Or(errors.Join(failures...), errors.Join(lacks...))
}

// settle returns the reading that most of the answers share. There must be an answer.
func settle[T any](answers []answer[T], incomeOf func(T) *Epoch) (none T, _ error) {
	var differences []string
	for _, a := range answers {
		differences = nil
		for _, b := range answers {
			if ours, theirs := incomeOf(a.value).firstDifference(incomeOf(b.value)); ours != theirs {
				differences = append(differences, fmt.Sprintf("%s has %s, and %s has %s", a.node, ours, b.node, theirs))
			}
		}
		if 2*len(differences) < len(answers) {
			return a.value, nil
		}
	}
	return none, Disputed(strings.Join(differences, "; "))
}

// firstDifference describes, for each of two readings, the first thing that they would book differently.
// It returns two equal texts if there is none.
func (e *Epoch) firstDifference(other *Epoch) (ours, theirs string) {
	for i := range max(len(e.Proposals), len(other.Proposals)) {
		if ours, theirs = e.describeProposal(i), other.describeProposal(i); ours != theirs {
			return ours, theirs
		}
	}
	for i := range min(len(e.Validators), len(other.Validators)) {
		a, b := e.Validators[i], other.Validators[i]
		if b.EffectiveGwei = a.EffectiveGwei; a != b {
			return fmt.Sprintf("%+v", a), fmt.Sprintf("%+v", other.Validators[i])
		}
	}
	const rest = "%d validators (in a leak: %v)"
	return fmt.Sprintf(rest, len(e.Validators), e.Leak), fmt.Sprintf(rest, len(other.Validators), other.Leak)
}

func (e *Epoch) describeProposal(i int) string {
	if i >= len(e.Proposals) {
		return "no further block"
	}
	p := e.Proposals[i]
	block := fmt.Sprintf("validator %d's block of slot %d", p.Validator, p.Slot)
	switch {
	case p.Missed:
		return block + " as missed"
	case p.Wei == nil:
		return fmt.Sprintf("%s with a reward of %d gwei", block, p.RewardGwei)
	}
	return fmt.Sprintf("%s with %v wei for %v (%s, payload missed: %v)", block, p.Wei, p.FeeRecipient, p.Source, p.PayloadMissed)
}
