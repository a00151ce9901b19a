package coordinator

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// ValidatorOptions are the staker's choices for new validators. A zero field takes its default, or the pool definition's value.
type ValidatorOptions struct {
	Compounding  bool   // credentials of type 0x02, not 0x01
	Gwei         uint64 // the deposit; 32 ETH by default
	FeeRecipient duty.Address
	Graffiti     string
}

func (p *Pool) parametersFor(options ValidatorOptions) manifest.ValidatorParameters {
	parameters := p.definition.DefaultParameters()
	parameters.FeeRecipient, parameters.Graffiti = cmp.Or(options.FeeRecipient, parameters.FeeRecipient), cmp.Or(options.Graffiti, parameters.Graffiti)
	return parameters
}

// candidates returns the operators as package placement needs them, each with its count of this pool's seats. A retired
// operator has no capacity.
func (p *Pool) candidates() []placement.Operator {
	seats := p.seats()
	var operators []placement.Operator
	for _, record := range p.Operators() {
		if p.registry.Retired[record.ID] {
			record.Capacity = 0
		}
		operators = append(operators, placement.Operator{ID: record.ID, Name: record.Name, Capacity: record.Capacity, Seats: seats[record.ID], Labels: record.Labels})
	}
	return operators
}

func newRand() *rand.Rand { return rand.New(rand.NewChaCha8(randomDigest())) }

func randomDigest() (d manifest.Digest) {
	_, _ = cryptorand.Read(d[:]) // it never fails
	return d
}

// ChooseCommittees chooses a committee for each of the sizes, and changes nothing.
func (p *Pool) ChooseCommittees(sizes []int) ([][]cluster.OperatorID, error) {
	return placement.ChooseCommittees(p.candidates(), sizes, newRand())
}

// Assess reports on all of the pool's committees, planned ones too.
func (p *Pool) Assess() placement.Assessment {
	operators := p.candidates()
	for i := range operators {
		operators[i].Seats = 0
	}
	var committees [][]cluster.OperatorID
	for _, e := range p.registry.Validators {
		committees = append(committees, e.seated())
	}
	return placement.Assess(operators, committees)
}

func toCreate(e *entry) bool { return e.Plan != nil && !e.Plan.Imported() }

// Plan adds one planned validator to the registry for each committee. Create then makes their keys.
func (p *Pool) Plan(committees [][]cluster.OperatorID, options ValidatorOptions) (err error) {
	if waiting := len(p.entries(toCreate)); waiting > 0 {
		return fmt.Errorf("%d validators of the last plan are not made yet: run `splitkey pool create`, or give them up with `splitkey pool discard`", waiting)
	}
	parameters, prefix := p.parametersFor(options), byte(deposit.Execution)
	if options.Compounding {
		prefix = deposit.Compounding
	}
	parameters.Gwei = cmp.Or(options.Gwei, deposit.EtherToActivate*deposit.GweiPerEther)
	if parameters.Credentials, err = deposit.NewCredentials(prefix, p.definition.Withdrawal); err != nil {
		return err
	}
	entries := make([]*entry, len(committees))
	for i, members := range committees {
		if entries[i], err = p.plan(parameters, randomDigest(), members); err != nil {
			return err
		}
	}
	p.registry.Validators = append(p.registry.Validators, entries...)
	return p.save()
}

func (p *Pool) plan(parameters manifest.ValidatorParameters, ticket manifest.Digest, members []cluster.OperatorID) (*entry, error) {
	_, err := p.committee(members)
	return &entry{Plan: &planned{ValidatorParameters: parameters, Ticket: ticket, Members: members}}, cmp.Or(err, p.definition.Allows(parameters))
}

func (p *Pool) committee(ids []cluster.OperatorID) (c manifest.Committee, _ error) {
	for _, id := range ids {
		record, known := p.registry.Operators[id]
		if !known {
			return nil, fmt.Errorf("the pool has no operator %d", id)
		}
		c = append(c, record.Member())
	}
	return c, c.Check()
}

// Discard gives up the planned validators that have no certificate, and frees their seats at the operators that it
// reaches. It also gives up each new key that was never in force and has lost too many shares to sign.
func (p *Pool) Discard(ctx context.Context) (count int, err error) {
	summaries := p.updateRegistry(ctx)
	entries := p.entries(onlyPlanned)
	conns := p.newConnections(ctx)
	defer conns.closeAll()
	for batch := range slices.Chunk(entries, keyapi.MaxQuestions) {
		askAll(conns, keyapi.Discard, batch, func(e *entry, ask asker[manifest.Digest, keyapi.None]) {
			for _, id := range e.Plan.Members {
				ask(id, e.Plan.Ticket, ignore)
			}
		})
	}
	lost := map[*entry]bool{}
	for i, e := range p.entries(certified) {
		if c := e.Certificate; !e.InForce && !e.Recovered && !c.Imported() && sharesLost(c, summaries[i]) {
			lost[e] = true
		}
	}
	p.registry.Validators = p.entries(func(e *entry) bool { return certified(e) && !lost[e] })
	return len(entries) + len(lost), p.saveWithCluster()
}
