package coordinator

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// Exit is the Beacon API's SignedVoluntaryExit. An exit never expires, and whoever has it can send it.
type Exit struct {
	Message struct {
		Epoch duty.Epoch          `json:"epoch,string"`
		Index duty.ValidatorIndex `json:"validator_index,string"`
	} `json:"message"`
	Signature tbls.Signature `json:"signature"`
}

// SignExits has the members sign an exit for each of these validators, or for all if keys is empty. The exits are valid
// from the current epoch. SignExits does not send them.
func (p *Pool) SignExits(ctx context.Context, keys []tbls.PublicKey) (exits []Exit, _ *Outcome, _ error) {
	p.updateRegistry(ctx)
	entries, err := p.find(keys)
	if err != nil {
		return nil, nil, err
	}
	now, err := p.now(ctx)
	if err != nil {
		return nil, nil, err
	}
	jobs, partials := make([]*job, len(entries)), map[*job][][]byte{}
	keys = make([]tbls.PublicKey, len(entries))
	for i, e := range entries {
		jobs[i], keys[i] = &job{entry: e}, e.Certificate.PublicKey
	}
	onChain, err := p.Beacon.Validators(ctx, keys)
	if err != nil {
		return nil, nil, fmt.Errorf("the beacon node: %w", err)
	}

	p.Progress("signing", 0, len(jobs))
	conns := p.newConnections(ctx)
	defer conns.closeAll()
	askAll(conns, keyapi.Exit, jobs, func(j *job, ask asker[keyapi.ExitOrder, keyapi.ExitPartial]) {
		c := j.Certificate
		state, known := onChain[c.PublicKey]
		if !known {
			j.err = errors.New("the chain does not know it yet")
			return
		}
		got := make([][]byte, len(c.Members))
		partials[j] = got
		for place, m := range c.Members {
			order := keyapi.ExitOrder{PublicKey: c.PublicKey, Generation: c.Generation, Index: state.Index, Epoch: now.epoch()}
			ask(m.ID, order, func(partial keyapi.ExitPartial, err error) {
				if got[place] = partial; err != nil {
					j.blame(m.ID, err)
				}
			})
		}
	})
	signed := make([]Exit, len(jobs))
	fanout.Cores(len(jobs), func(i int) {
		if j, exit := jobs[i], &signed[i]; j.err == nil {
			exit.Message.Epoch, exit.Message.Index = now.epoch(), onChain[keys[i]].Index
			exit.Signature, j.err = j.combine(now.ExitRoot(exit.Message.Epoch, exit.Message.Index), partials[j])
		}
	})
	for i, j := range jobs {
		if j.err == nil {
			exits = append(exits, signed[i])
		}
	}
	outcome, err := p.summarise(jobs)
	return exits, outcome, err
}
