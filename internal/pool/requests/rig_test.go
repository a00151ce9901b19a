package requests

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/pool/input"
)

const izarEpoch = 12

var owner = duty.Address{0xde, 1}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rig is a pool's validators on the simulated chain, in virtual time. The chain has its own copy of each rule.
type rig struct {
	*testing.T
	validators []Validator
	isOutside  map[int]bool // those of the validators that the pool does not run
	outside    []input.Listed
	files      Files
	lab        *chain.Client
	node       *beacon.Client
	ledger     *ledger.Ledger
	execution  *execution.Client
	host       *memnet.Host
	zero       time.Time
}

func onChain(t *testing.T, validators int, events string, script func(*rig)) {
	onChainWithHeze(t, 0, validators, events, script)
}

func onChainWithHeze(t *testing.T, hezeEpoch, validators int, events string, script func(*rig)) {
	onChainWith(t, chain.Delays{}, hezeEpoch, validators, events, script)
}

func onChainWith(t *testing.T, delays chain.Delays, hezeEpoch, validators int, events string, script func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		plan := must(must(scenario.Parse(fmt.Appendf(nil, "{validators: %d, operators: 8, committee_sizes: {4: 1}, slots: 80, "+
			"slots_per_epoch: 4, gloas_epoch: 0, heze_epoch: %d, izar_epoch: %d, events: [%s]}", validators, hezeEpoch, izarEpoch, events))).Plan())
		order := dealer.Order{Network: duty.Network{GenesisValidatorsRoot: duty.Root{1}, GenesisForkVersion: ethspec.GenesisVersion}, Committees: plan.Committees}
		for id := range plan.Operators {
			order.Addresses = append(order.Addresses, fmt.Sprint("127.0.0.1:", 9000+id))
		}
		public := must(dealer.Deal(order, rand.Reader)).Cluster
		const address = "10.0.0.1:5052"
		host := new(memnet.Network).Host(netip.MustParseAddrPort(address).Addr())
		r := &rig{T: t, host: host, lab: chain.NewClient(address).Over(host), ledger: ledger.New(ledger.Config{}), isOutside: map[int]bool{}}
		for _, v := range public.Validators() {
			r.validators = append(r.validators, Validator{Key: v.PublicKey, Members: v.Operators})
		}
		ctx, cancel := context.WithCancel(t.Context())
		listener, served := must(host.Listen(address)), make(chan error)
		config := chain.Config{Plan: plan, Cluster: public, Dir: t.TempDir(), Ledger: r.ledger, Withdrawal: owner, WithdrawalEpochs: 2, Delays: delays}
		go func() { served <- chain.Serve(ctx, listener, config) }()
		defer func() {
			cancel()
			must(0, <-served)
			host.Close()
			time.Sleep(time.Hour)
		}()
		r.execution = r.ledger.Connect(ctx, ledger.Faultless)
		r.zero = must(r.lab.Start(ctx, time.Now()))
		r.connect(r.lab.BeaconURL(0))
		r.runTo(0.1)
		script(r)
	})
}

func (r *rig) connect(url string) {
	r.node = must(beacon.NewWith(beacon.Seams{Sockets: r.host, Monotonic: func() time.Duration { return time.Since(r.zero) }}, url))
	must(0, r.node.TakeNodesWord(r.Context()))
}

// runTo lets time pass until a measured epoch.
func (r *rig) runTo(epoch float64) {
	time.Sleep(time.Until(r.zero.Add(time.Duration(epoch * 4 * float64(12*time.Second)))))
}

func (r *rig) read() *Chain {
	var named []Validator
	for i, v := range r.validators {
		if !r.isOutside[i] && (!v.Stopped || v.XMSS != nil) { // a pool names a stopped validator only if it has a leanXMSS key
			named = append(named, v)
		}
	}
	return must(r.reader().Read(r.Context(), named, r.outside...))
}

func (r *rig) reader() Reader {
	return Reader{Beacon: r.node, Executions: []*execution.Client{r.execution}, Files: r.files}
}

// consolidateInto is `pool request consolidate`. It returns the requests in the order in which they are sent.
func (c *Chain) consolidateInto(target *Stake, sources ...*Stake) (all []Request, _ error) {
	for _, source := range sources {
		r, err := c.Consolidate(source, target)
		if err != nil {
			return nil, err
		}
		r.Value = leastFee
		all = append(all, r)
	}
	first, err := c.Settle(all)
	return append(first, all...), err
}

// settled fails as a command would that has made one request.
func (c *Chain) settled(r Request, err error) (Request, error) {
	if err == nil {
		_, err = c.Settle([]Request{r})
	}
	return r, err
}

// pendInto gives a made-up chain a stranger's pending consolidation, from the target's own address.
func (c *Chain) pendInto(target *Stake, gwei uint64) {
	s := &Stake{ValidatorState: target.ValidatorState, Gwei: gwei, into: &target.Index}
	s.Index, s.Status, s.Credentials[0] = duty.ValidatorIndex(len(c.all())), exiting, deposit.Compounding
	c.Others = append(c.Others, s)
}

func newRegistration(validator tbls.PublicKey) *izar.Registration {
	var seed [32]byte
	must(rand.Read(seed[:]))
	key := must(xmss.NewKey(seed, 2))
	r := &izar.Registration{Validator: [48]byte(validator), Key: key.PublicKey(), VRFRoot: vrf.Node{1, seed[0]}}
	r.Possession = *must(key.Sign(0, r.PossessionMessage(ledger.ChainID)))
	return r
}

// giveKeys stands in for the ceremonies.
func (r *rig) giveKeys(indices ...duty.ValidatorIndex) {
	for _, v := range indices {
		r.validators[v].XMSS = newRegistration(r.validators[v].Key)
	}
}

// register carries a plan out, and returns how many requests that took.
func (r *rig) register(capEther uint16) int {
	for _, t := range r.read().Plan(capEther).Targets {
		if t.XMSS == nil {
			r.giveKeys(t.Index)
		}
	}
	c := r.read()
	all := must(c.Register(c.Plan(capEther), ledger.ChainID, Timing{}))
	r.sendAll(all...)
	return len(all)
}

func (r *rig) sendAll(all ...Request) {
	for _, each := range all {
		r.ledger.SubmitFrom(each.From, each.Call)
	}
}

func (r *rig) send(calls ...anchor.Call) { r.ledger.SubmitFrom(owner, calls...) }

func (r *rig) name(v int) request.Name { return request.Name(r.validators[v].Key) }

// own registers validator 0.
func (r *rig) own(capEther uint16) anchor.Call {
	registration := *r.validators[0].XMSS
	registration.BalanceCap = capEther
	return must(request.Register(&registration, ledger.ChainID))
}

// source consolidates a validator into validator 0.
func (r *rig) source(v int) anchor.Call {
	return request.ConsolidateAtIzar(r.name(v), r.name(0))
}

// stranger adds a validator with another withdrawal address, which registers itself. It returns once that is active.
func (r *rig) stranger() request.Name {
	key := must(tbls.GenerateKey(rand.Reader)).PublicKey()
	must(r.lab.Add(r.Context(), []tbls.PublicKey{key}))
	registration := newRegistration(key)
	registration.BalanceCap = MostCap
	r.ledger.SubmitFrom(chain.BareKeysAddress, must(request.Register(registration, ledger.ChainID)))
	r.runTo(2.1)
	return request.Name(key)
}

// cross returns the ether of each validator after the fork. That of an exited one is negative.
func (r *rig) cross() (ether []int) {
	r.runTo(izarEpoch + 0.3)
	for _, v := range must(r.lab.Overview(r.Context())).Validators {
		if ether = append(ether, int(v.Gwei/1e9)); v.Status != "active_ongoing" {
			ether[v.Index] *= -1
		}
	}
	return ether
}

func (r *rig) expectFates(capEther uint16, want ...Fate) {
	r.Helper()
	var got []Fate
	for _, v := range r.read().Forecast(capEther).Validators {
		got = append(got, v.Fate)
	}
	if !slices.Equal(got, want) {
		r.Errorf("the fates are %v, want %v", got, want)
	}
}
