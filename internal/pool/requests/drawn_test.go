package requests

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/input"
)

var drawnPools = flag.Int("pools", 400, "how many pools TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses draws")

func TestTheCheckCountsDepositsThatWait(t *testing.T) {
	onChainWith(t, chain.Delays{DepositEpochs: 1}, 0, 2, "", func(r *rig) {
		target := r.add(deposit.Compounding, 32)
		r.runTo(3.1)
		r.giveKeys(2)
		r.register(96)
		r.runTo(7.1)
		r.expectFates(96, Consolidated, Consolidated, Crosses)
		r.deposit(target, deposit.Compounding, 20)
		r.expectFates(96, Consolidated, NoRoom, Crosses)
		r.add(deposit.Compounding, 32)
		if f := r.read().Forecast(96); f.Fates[DepositQueued] != 1 || f.Troubled != 2 {
			r.Errorf("with a first deposit in the queue: %+v", f.Count)
		}
	})
}

// drawnPool is a pool with two folders that share a store, and its owner's own books. All lists go by index.
type drawnPool struct {
	*rig
	*rand.Rand
	capEther uint16
	folders  [2]Files
	listed   []input.Listed // only the first folder has this list

	secrets map[int]*tbls.SecretKey
	ether   []int        // that each validator was given to stake
	isHeir  map[int]bool // of a consolidation that was written
	isOwed  map[int]bool // an outside validator whose consolidation was sent
	exited  map[int]int  // with so much ether, which its owner has wanted out
	unsent  []func()
}

// drawnSteps are the owner's commands, with their weights. A step does nothing if its command refuses.
var drawnSteps = []struct {
	weight int
	take   func(d *drawnPool, v int)
}{
	{2, (*drawnPool).create}, {3, (*drawnPool).topUp}, {5, (*drawnPool).consolidate}, {2, (*drawnPool).exit}, {3, (*drawnPool).sendFile},
	{2, func(d *drawnPool, v int) { d.send(request.Consolidate(d.name(v), d.name(v), leastFee)) }},
	{1, func(d *drawnPool, v int) { d.validators[v].Stopped = d.validators[v].Stopped || !d.isHeir[v] }},
	{1, func(d *drawnPool, v int) { d.validators[v].XMSSLost = d.validators[v].XMSS != nil }},
	{1, func(d *drawnPool, v int) { // with no command of ours
		if c := d.in(0); !d.isHeir[v] && c.Epoch+3 < c.Izar && d.ongoing(c, v) != nil {
			d.send(request.Withdraw(d.name(v), 0, leastFee))
			d.exited[v] = d.ether[v]
		}
	}},
	{6, func(d *drawnPool, _ int) { d.prepare() }},
}

// in reads the chain as one of the folders does.
func (d *drawnPool) in(folder int, outside ...input.Listed) *Chain {
	if d.files, d.outside = d.folders[folder], outside; folder == 0 {
		d.outside = append(d.outside, d.listed...)
	}
	return d.read()
}

// ongoing returns nil unless a command could name a validator.
func (d *drawnPool) ongoing(c *Chain, v int) *Stake {
	if s := find(c.Stakes, duty.ValidatorIndex(v)); s != nil && s.Status == "active_ongoing" {
		return s
	}
	return nil
}

func (d *drawnPool) prepare() {
	if d.in(d.IntN(4)/3).checkOpen(Timing{}) == nil {
		d.register(d.capEther)
	}
}

func (d *drawnPool) drawEther() int {
	if d.capEther == MostCap && d.IntN(2) == 0 {
		return 1900 + d.IntN(110)
	}
	return 1 + d.IntN(40)
}

func (d *drawnPool) create(int) {
	prefix, ether := byte(deposit.Compounding), 31+d.drawEther()
	if d.IntN(3) == 0 {
		prefix, ether = deposit.Execution, 32
	}
	d.secrets[len(d.ether)], d.ether = d.add(prefix, uint64(ether)), append(d.ether, ether)
}

// later has the owner send a file at once, or in a later step.
func (d *drawnPool) later(send func()) {
	if d.unsent = append(d.unsent, send); d.IntN(2) == 0 {
		d.sendFile(len(d.unsent) - 1)
	}
}

func (d *drawnPool) sendFile(at int) {
	if len(d.unsent) > 0 {
		at %= len(d.unsent)
		d.unsent[at]()
		d.unsent = slices.Delete(d.unsent, at, at+1)
	}
}

func (d *drawnPool) topUp(int) {
	v, ether := len(d.ether)-1-d.IntN(max(len(d.secrets), 1)), d.drawEther()
	c := d.in(d.IntN(2))
	s := d.ongoing(c, v)
	if s == nil || d.secrets[v] == nil || d.writeTopUp(c, s, ether) != nil {
		return
	}
	d.later(func() {
		if c := d.in(0); d.exited[v] == 0 && !d.validators[v].Stopped && c.Epoch+3 < c.Izar {
			if d.deposit(d.secrets[v], s.Credentials[0], uint64(ether)); s.Credentials[0] == deposit.Compounding {
				d.ether[v] += ether
			}
		}
	})
}

func (d *drawnPool) consolidate(v int) {
	var outside []input.Listed
	if d.isOutside[v] {
		outside = []input.Listed{{Key: d.validators[v].Key}}
	}
	c := d.in(d.IntN(2), outside...)
	targets := slices.DeleteFunc(slices.Clone(c.Stakes), func(s *Stake) bool { return s.IsOutside || s.Credentials[0] != deposit.Compounding })
	source := d.ongoing(c, v)
	if source == nil || len(targets) == 0 || d.exited[v] > 0 {
		return
	}
	target := targets[d.IntN(len(targets))]
	all, err := c.consolidateInto(target, source)
	if err != nil || d.exited[int(target.Index)] > 0 {
		return
	}
	d.write(c, "consolidate", all)
	d.isHeir[int(target.Index)], d.isHeir[v] = true, true
	d.later(func() {
		if d.ongoing(d.in(0), int(target.Index)) != nil && d.exited[int(target.Index)] == 0 {
			d.sendAll(all...)
			d.isOwed[v] = true
		}
	})
}

func (d *drawnPool) exit(v int) {
	c := d.in(d.IntN(2))
	if s := d.ongoing(c, v); s != nil && !s.IsOutside && d.exited[v] == 0 && c.Epoch+3 < c.Izar {
		if r, err := c.settled(c.Exit(s)); err == nil {
			r.Value = leastFee
			d.sendAll(r)
			d.exited[v] = int(s.Gwei / 1e9)
		}
	}
}

func TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses(t *testing.T) {
	tier.Slow(t)
	passed := 0
	for seed := range uint64(*drawnPools) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 59))
			delays := chain.Delays{DepositEpochs: random.IntN(3), ChurnEther: []int{0, 16, 256}[random.IntN(3)], SweepEpochs: random.IntN(4)}
			onChainWith(t, delays, 0, 3+random.IntN(5), "", func(r *rig) {
				d := &drawnPool{
					rig: r, Rand: random, capEther: []uint16{96, 128, 160, MostCap}[random.IntN(4)], folders: r.twoFolders(),
					ether:   slices.Repeat([]int{32}, len(r.validators)),
					secrets: map[int]*tbls.SecretKey{}, isHeir: map[int]bool{}, isOwed: map[int]bool{}, exited: map[int]int{},
				}
				if d.drawAndCross() {
					passed++
				}
			})
		})
	}
	if t.Logf("%d of %d pools passed the check", passed, *drawnPools); passed < *drawnPools/20 {
		t.Error("that is too few")
	}
}

// drawAndCross reports whether the pool passed its last check before the fork, in either folder.
func (d *drawnPool) drawAndCross() bool {
	for v := 2; v < len(d.validators); v++ {
		if d.isOutside[v] = d.IntN(2) == 0; d.isOutside[v] && d.IntN(2) == 0 {
			d.listed = append(d.listed, input.Listed{Key: d.validators[v].Key})
		}
	}
	d.send(request.Consolidate(d.name(0), d.name(0), leastFee))
	var steps []func(*drawnPool, int)
	for _, step := range drawnSteps {
		steps = append(steps, slices.Repeat([]func(*drawnPool, int){step.take}, step.weight)...)
	}
	for epoch := 0.6; epoch < izarEpoch-1; epoch += 0.5 {
		d.runTo(epoch)
		steps[d.IntN(len(steps))](d, d.IntN(len(d.validators)))
		if epoch > izarEpoch-4 && epoch < izarEpoch-3.5 {
			d.prepare()
		}
	}
	d.runTo(izarEpoch - 0.9)
	last := d.in(0)
	forecasts := []Forecast{last.Forecast(d.capEther), d.in(1).Forecast(d.capEther)}
	if forecasts[0].Troubled > 0 && forecasts[1].Troubled > 0 {
		return false
	}
	for len(d.unsent) > 0 {
		d.sendFile(0)
	}
	for _, r := range last.Registrations {
		d.isOwed[int(r.Validator)] = true
	}
	crossed := d.cross()
	for folder, forecast := range forecasts {
		if forecast.Troubled == 0 {
			d.expectAllCrossed(crossed, folder, forecast)
		}
	}
	return true
}

func (d *drawnPool) expectAllCrossed(crossed []int, folder int, forecast Forecast) {
	var owed, arrived int
	for i, ether := range crossed {
		v := d.validators[i]
		isListed := folder == 0 && slices.ContainsFunc(d.listed, func(l input.Listed) bool { return l.Key == v.Key })
		if d.exited[i] > 0 && ether <= 0 {
			owed += d.ether[i] - d.exited[i]
			continue
		}
		if (v.Stopped || d.isOutside[i]) && !d.isOwed[i] && !isListed && ether <= 0 {
			continue // its owner has taken it out, or never brought it in
		}
		if ether < 0 || ether > 0 && (v.XMSS == nil || v.XMSSLost || v.Stopped) {
			d.Errorf("validator %d ends with %d ETH and %+v, after folder %d passed the check with %v", i, ether, v.Evidence, folder, forecast.Fates)
		}
		owed, arrived = owed+d.ether[i], arrived+ether
	}
	if arrived < owed {
		d.Errorf("%d of %d ETH have crossed, as %v, after folder %d passed the check with %v", arrived, owed, crossed, folder, forecast.Fates)
	}
}
