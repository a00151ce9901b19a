package virtual_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/survey"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// standingCase has two imported keys in one trouble. Only the subject has a leanXMSS key.
type standingCase struct {
	*virtual.Network
	secrets               []*tbls.SecretKey // of those two
	subject, twin, source tbls.PublicKey
	counted               []string // the commands that have counted on the key
}

// A halt takes a pool of v0.2.0, so package released has that standing.
func TestEachCommandGoesByEachStanding(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		standing  survey.Standing
		underIzar bool
		bring     func(*standingCase)
		counted   string
	}{
		"sound":            {survey.Signs, false, nil, "register status page plan check consolidate top-up top-up-of-a-source create"},
		"two members dead": {survey.Unseen, false, func(c *standingCase) { killAll(c.Network, 3, 4) }, "plan"},
		"no member's table": {survey.Unseen, false, func(c *standingCase) {
			for _, o := range c.Operators() {
				must(0, os.Remove(tablesOf(o)[0]))
			}
		}, "status page plan create"},
		"lost":    {survey.Lost, false, func(c *standingCase) { loseIzarKeys(c.Network, 1, 2) }, "status page create"},
		"refused": {survey.Refused, false, nil, ""},
		"stopping": {survey.Stopping, false, func(c *standingCase) {
			_, _ = c.Pool.Try(untilStopIsOpen(c))
		}, "status page"},
		"stopped":          {survey.Stopped, false, func(c *standingCase) { c.Pool.Do(stopImported(c.secrets)) }, ""},
		"sound under Izar": {survey.Signs, true, nil, "status page consolidate"},
		"lost under Izar":  {survey.Lost, true, func(c *standingCase) { loseIzarKeys(c.Network, 1, 2) }, ""},
		"spent":            {survey.Spent, true, nil, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			izarEpoch, leaves := 30, uint32(128)
			if want.underIzar {
				izarEpoch = 16
			}
			if want.standing == survey.Spent {
				leaves = 32
			}
			virtual.Run(t, threeBeforeIzar(izarEpoch, 116), func(n *virtual.Network) {
				c := newStandingCase(n, want.standing == survey.Refused, leaves)
				if want.underIzar {
					registerIzarKey(n, 3, chain.BareKeysAddress)
					n.RunTo(96)
				}
				if want.bring != nil {
					want.bring(c)
				}
				runEpochs(n, 2)
				if !want.underIzar {
					c.register()
				}
				stakes, subject := c.read()
				if got := subject.Standing(max(stakes.Epoch, stakes.Izar), true); got != want.standing {
					n.T.Fatalf("the standing is %v, want %v", got.Err(), want.standing.Err())
				}
				c.report(want.standing)
				c.fund()
				if got := strings.Join(c.counted, " "); got != want.counted {
					n.T.Errorf("these count on the key: %q, want %q", got, want.counted)
				}
			})
		})
	}
}

// threeBeforeIzar has three validators, and room for three more.
func threeBeforeIzar(izarEpoch, slots int) virtual.Options {
	options := beforeIzar(izarEpoch, slots)
	options.Scenario = strings.Replace(options.Scenario, "validators: 1", "validators: 3", 1)
	return options
}

func newStandingCase(n *virtual.Network, isLiveElsewhere bool, leaves uint32) *standingCase {
	n.RunTo(0.7)
	secrets, keys := importNew(n, 3)
	for _, key := range keys[:2] {
		must(0, n.Lab.SetElsewhere(n.T.Context(), key, isLiveElsewhere))
	}
	compound(n, keys...)
	n.Pool.Do(makeIzarKeys(leaves, time.Minute, keys[0]))
	n.RunTo(36.7)
	return &standingCase{Network: n, secrets: secrets[:2], subject: keys[0], twin: keys[1], source: keys[2]}
}

// compound gives imported keys credentials of type 0x02.
func compound(n *virtual.Network, keys ...tbls.PublicKey) {
	for _, key := range keys {
		n.Ledger.SubmitFrom(chain.BareKeysAddress, request.Consolidate(request.Name(key), request.Name(key), 1))
	}
}

// untilStopIsOpen is a stop whose command dies once the log has its mandate.
func untilStopIsOpen(c *standingCase) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		p.Progress = func(string, int, int) {
			for v := range p.State().Validators() {
				if v.Stopping() {
					cancel()
				}
			}
		}
		return stopImported(c.secrets)(ctx, p)
	}
}

func (c *standingCase) note(command string, counts bool, said any) {
	if c.T.Logf("%s: %v", command, said); counts {
		c.counted = append(c.counted, command)
	}
}

func (c *standingCase) read() (*requests.Chain, *requests.Stake) {
	stakes := must(readStakes(c.Network))
	return stakes, stakeOf(stakes, c.subject)
}

func stakeOf(stakes *requests.Chain, key tbls.PublicKey) *requests.Stake {
	all := slices.Concat(stakes.Stakes, stakes.Stopped)
	return all[slices.IndexFunc(all, func(s *requests.Stake) bool { return s.Key == key })]
}

// register sends the key's registration whether or not the command writes it.
func (c *standingCase) register() {
	stakes, subject := c.read()
	written, err := stakes.Register(stakes.Plan(requests.LeastCap), ledger.ChainID, requests.Timing{})
	c.note("register", slices.ContainsFunc(written, func(r requests.Request) bool {
		return strings.HasPrefix(r.What, fmt.Sprintf("validator %d: ", subject.Index))
	}), err)
	registerIzarKey(c.Network, subject.Index, chain.BareKeysAddress)
	c.Ledger.SubmitFrom(chain.BareKeysAddress, request.ConsolidateAtIzar(request.Name(c.source), subject.Name))
	runEpochs(c.Network, 4)
}

// report runs the commands that judge a validator. One that signs today, and will not for good, must have a finding.
func (c *standingCase) report(standing survey.Standing) {
	get, stop := servePage(c.Network)
	defer stop()
	c.RunFor(c.Chain.SlotLength)
	for i, r := range []*watch.Report{poolStatus(c.Network), pageReport(get)} {
		var v watch.Validator
		if at := slices.IndexFunc(r.Validators, func(v watch.Validator) bool { return v.PublicKey == c.subject }); at >= 0 {
			v = r.Validators[at]
		}
		if hasFinding := len(v.Causes) > 0; hasFinding != (standing != survey.Signs && standing != survey.Stopped) {
			c.T.Errorf("the findings about the key are %v", v.Causes)
		}
		c.note([]string{"status", "page"}[i], v.Signing == watch.Safe || v.Signing == watch.Brink, v.Causes)
	}
	if stakes, subject := c.read(); stakes.Epoch < stakes.Izar {
		targets := stakes.Plan(requests.LeastCap).Targets
		c.note("plan", slices.ContainsFunc(targets, func(t *requests.Target) bool { return t.Index == subject.Index }), len(targets))
		verdicts := stakes.Forecast(0).Validators
		fate := verdicts[slices.IndexFunc(verdicts, func(v requests.Verdict) bool { return v.Key == c.subject })].Fate
		c.note("check", fate.IsWell(), fate)
	}
}

// fund runs the commands that put stake or work into a validator.
func (c *standingCase) fund() {
	stakes, subject := c.read()
	source := *stakeOf(stakes, c.source)
	if stakes.Epoch >= stakes.Izar { // the fork has exited it, and left the subject no room
		source.Status, source.Gwei = subject.Status, 0
	}
	_, err := stakes.Consolidate(&source, subject)
	c.note("consolidate", err == nil, err)
	c.try("top-up", topUp(deposit.GweiPerEther, c.subject))
	if stakes.Epoch < stakes.Izar {
		c.try("top-up-of-a-source", topUp(deposit.GweiPerEther, c.source))
		c.try("create", makeIzarKeys(64, 5*time.Minute, c.twin))
	}
}

func (c *standingCase) try(name string, command virtual.Command) {
	outcome, err := c.Pool.Try(command)
	if err == nil {
		err = outcome.Err()
	}
	c.note(name, err == nil, err)
}

func topUp(gwei uint64, keys ...tbls.PublicKey) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		_, outcome, err := p.TopUp(ctx, keys, gwei)
		return outcome, err
	}
}
