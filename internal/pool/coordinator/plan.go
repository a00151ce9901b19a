package coordinator

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// ValidatorOptions are the staker's choices for new validators. A zero field takes its default, or follows the pool.
type ValidatorOptions struct {
	Compounding bool         // credentials of type 0x02, not 0x01
	Gwei        uint64       // the deposit; 32 ETH by default
	Withdrawal  duty.Address // one of the pool's; the definition's by default
	manifest.OwnPolicy
	Committee []cluster.OperatorID // for an import: the members, if the staker names them
}

var planFormat = codec.Define[plan]("pool plan", 1)

// plan is an order for new validators that has no mandate yet. Only the store has it.
type plan struct {
	Order poollog.Create `codec:"1,order"`
	// Signature is the hot key's. The guardian may sign a plan unseen, so whoever can write to the store must not
	// choose it.
	Signature manifest.Signature `codec:"2,signature,unsigned"`
	Unknown   codec.Unknown
	Original  codec.Original
}

// loadPlan returns the stored plan, less the validators that the log has.
func (p *Pool) loadPlan() (poollog.Create, error) {
	stored, err := store.Document(p.store, planFormat)
	if stored == nil {
		return poollog.Create{}, err
	}
	order := stored.Order
	order.Moves = filter(order.Moves, func(move poollog.Move) bool { return p.State().Validators[move.Ticket] == nil })
	isOurs := p.log.HotKey().Key.Signed(manifest.SignedDigest(planFormat, *stored), stored.Signature)
	if len(order.Moves) > 0 && !isOurs {
		return order, errors.New("the plan was edited, or is from before the present hot key: " +
			"give it up with `splitkey pool discard`")
	}
	return order, err
}

// candidates returns the operators as package placement needs them, each with its count of this pool's seats.
// An operator that may gain no seat has no capacity.
func (p *Pool) candidates() []placement.Operator {
	seats := map[cluster.OperatorID]int{}
	for _, members := range p.committees() {
		for _, id := range members {
			seats[id]++
		}
	}
	var operators []placement.Operator
	for _, r := range p.Operators() {
		operator := placement.Operator{ID: r.ID, Name: r.Name, Seats: seats[r.ID]}
		operator.Labels, operator.Soft = p.State().Placement.Labels(r)
		if p.mayGainSeat(r.ID) {
			operator.Capacity = r.Capacity
		}
		operators = append(operators, operator)
	}
	return operators
}

// committees returns the members that each validator has or is to get, planned ones too.
func (p *Pool) committees() (all [][]cluster.OperatorID) {
	for _, v := range p.validators() {
		all = append(all, intended(v))
	}
	return append(all, p.plannedCommittees()...)
}

func (p *Pool) plannedCommittees() (all [][]cluster.OperatorID) {
	planned, _ := p.loadPlan() // Create says what is wrong with a plan
	for _, move := range planned.Moves {
		all = append(all, move.Members)
	}
	return all
}

func newRand() *rand.Rand { return rand.New(rand.NewChaCha8(randomDigest())) }

func randomDigest() (d manifest.Digest) {
	_, _ = cryptorand.Read(d[:]) // it never fails
	return d
}

// ChooseCommittees chooses a committee for each of the sizes, and changes nothing.
func (p *Pool) ChooseCommittees(sizes []int) ([][]cluster.OperatorID, error) {
	return placement.ChooseCommittees(p.withoutCutOff(p.candidates()), sizes, newRand())
}

// Assess reports on all of the pool's committees, planned ones too.
func (p *Pool) Assess() placement.Assessment { return p.assess(p.committees()) }

func (p *Pool) assess(committees [][]cluster.OperatorID) placement.Assessment {
	operators := p.candidates()
	for i := range operators {
		operators[i].Seats = 0
	}
	return placement.Assess(operators, committees)
}

// awaitsKey reports whether a mandate has ordered a new key, which is yet to be made.
func awaitsKey(v *validator) bool { return !v.Imported() && len(v.Generations) == 0 }

// Plan stores a plan with one new validator for each committee. Create then has it mandated, and makes the keys.
func (p *Pool) Plan(committees [][]cluster.OperatorID, options ValidatorOptions) error {
	earlier, err := p.loadPlan()
	if err := cmp.Or(p.CheckHotKey(), err); err != nil {
		return err
	}
	if waiting := len(earlier.Moves) + len(filter(p.validators(), awaitsKey)); waiting > 0 {
		return fmt.Errorf("%d validators of the last plan are not made yet: run `splitkey pool create`, "+
			"or give them up with `splitkey pool discard`", waiting)
	}
	prefix := byte(deposit.Execution)
	if options.Compounding {
		prefix = deposit.Compounding
	}
	gwei := cmp.Or(options.Gwei, deposit.EtherToActivate*deposit.GweiPerEther)
	order := poollog.Create{Gwei: gwei, Own: options.OwnPolicy}
	for _, w := range p.Waiting() {
		if asked := w.Mandate.WithdrawalAddress; asked != nil && *asked == options.Withdrawal &&
			!slices.Contains(p.State().WithdrawalAddresses(), *asked) {
			return fmt.Errorf("the withdrawal address %v still waits for the pool's delay, for %v more. "+
				"New validators' credentials do not lead to it before then: run this again afterwards",
				*asked, w.Left.Round(time.Second))
		}
	}
	order.Credentials, err = deposit.NewCredentials(prefix, cmp.Or(options.Withdrawal, p.Definition().Withdrawal))
	if err != nil {
		return err
	}
	tickets := make([]manifest.Digest, len(committees))
	for i, members := range committees {
		tickets[i] = newTicket(p.State().Takeover)
		order.Moves = append(order.Moves, poollog.Move{Ticket: tickets[i], Members: members})
	}
	if _, err := poollog.Draft(p.State(), poollog.Order{Create: &order}); err != nil {
		return err
	}
	if err := p.notePlanned(tickets); err != nil {
		return err
	}
	signed := plan{Order: order}
	signed.Signature = manifest.Sign(p.key, manifest.SignedDigest(planFormat, signed))
	return store.SaveDocument(p.store, planFormat, &signed)
}

// Create has the plan mandated, and runs the DKG for each new key that the log has open. It also finishes any
// validator whose deposit is still missing.
func (p *Pool) Create(ctx context.Context) (*Outcome, error) {
	if err := p.beginWithSurvey(ctx); err != nil {
		return nil, err
	}
	if err := p.checkPlansLinks(ctx); err != nil {
		return nil, err
	}
	if err := p.orderAfresh(ctx, p.draftPlan); err != nil {
		return nil, err
	}
	if err := store.SaveDocument(p.store, planFormat, nil); err != nil {
		return nil, err
	}
	r := p.newRunner(ctx)
	return r.finish(r.run(p.creationJobs()))
}

// draftPlan returns the order for the stored plan. An operator that was retired or barred since the plan loses its
// seats in it.
func (p *Pool) draftPlan() ([]poollog.Order, error) {
	order, err := p.loadPlan()
	if err != nil {
		return nil, err
	}
	operators := p.candidates()
	rng := newRand()
	for i, move := range order.Moves {
		staying := filter(move.Members, p.mayGainSeat)
		if len(staying) == len(move.Members) {
			continue
		}
		order.Moves[i].Members, err = placement.Refit(operators, staying, len(move.Members), nil, rng)
		if err != nil {
			return nil, fmt.Errorf("the plan has an operator that has left, or is barred: %w; "+
				"or give it up with `splitkey pool discard`", err)
		}
	}
	return p.withBars(poollog.Order{Create: &order}), nil
}

func (p *Pool) creationJobs() (jobs []*job) {
	for _, v := range filter(p.validators(), p.lacksDeposit) {
		if awaitsKey(v) {
			jobs = append(jobs, dealingJob(v))
		} else if newest(v) == 0 || !p.lacksCertificate(v) {
			j := finishingJob(v)
			j.forDeposit = true
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// Discard gives up all that is ordered and not dealt yet: the plan, and each open move. It also gives up each new key
// that has lost a share, or a member, before any member had its certificate.
// It returns how many validators that concerns.
func (p *Pool) Discard(ctx context.Context) (count int, _ error) {
	if err := p.beginWithSurvey(ctx); err != nil {
		return 0, err
	}
	err := p.orderAfresh(ctx, func() ([]poollog.Order, error) {
		var open, lost []manifest.Digest
		for _, v := range p.validators() {
			if v.Open != nil {
				open = append(open, v.Ticket)
			} else if p.mayGiveUp(v) {
				lost = append(lost, v.Ticket)
			}
		}
		count = len(open) + len(lost)
		return []poollog.Order{{Withdraw: open}, {GiveUp: lost}}, p.dropPlanIfMandated()
	})
	if err != nil {
		return 0, err
	}
	planned, _ := p.loadPlan() // a plan that cannot be used is given up too
	return count + len(planned.Moves), cmp.Or(store.SaveDocument(p.store, planFormat, nil), p.saveClusterFile())
}

// dropPlanIfMandated removes a plan that is all in the log.
// It would look like a new plan once its moves are withdrawn.
func (p *Pool) dropPlanIfMandated() error {
	planned, _ := p.loadPlan()
	if len(planned.Moves) > 0 {
		return nil
	}
	return store.SaveDocument(p.store, planFormat, nil)
}

// mayGiveUp reports whether a new key cannot be finished now, and can have had no deposit. No command finishes a key
// that was given up, so this never rests on the word of f members.
func (p *Pool) mayGiveUp(v *validator) bool {
	if v.Imported() || len(v.Generations) != 1 || v.Open != nil || p.heldCertificate(v, 0) != nil {
		return false
	}
	last := lastSharing(v, 0)
	holders, shareless := p.countHolders(last)
	lost := shareless > cluster.Tolerated(len(last.members()))
	if lost && p.borrowsKey(v) {
		return true
	}
	// A certificate needs every member's receipt.
	lacksReceipt := p.certificateOf(last) == nil && holders < len(last.members())
	enoughAnswer := holders+shareless >= last.threshold()
	mayHaveDeposit := !p.lacksDeposit(v) || p.deposits[v.PublicKey] != 0 // here a row counts with no seal
	return (lost || lacksReceipt && enoughAnswer) && !mayHaveDeposit && !p.inService(v)
}

// borrowsKey reports whether a ticket with no certificate names the key of one that has. A thief of the hot key can log
// any key, and the deposit and the shares of that key are then the other ticket's.
func (p *Pool) borrowsKey(v *validator) bool {
	if p.current(v) != nil {
		return false
	}
	for _, other := range p.State().Validators {
		if other.PublicKey == v.PublicKey && p.current(other) != nil {
			return true
		}
	}
	return false
}

// inService reports whether any member says that it holds a certified share. The validator may then have a deposit.
func (p *Pool) inService(v *validator) bool {
	return slices.ContainsFunc(v.Newest().Members, func(id cluster.OperatorID) bool {
		h := p.holdings[v.Ticket][id]
		return h != nil && len(h.Shares) > 0 && !p.misnamed(lastSharing(v, 0))
	})
}
