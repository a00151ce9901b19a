package virtual_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

var drawnCrossings = flag.Int("drawn-crossings", 3, "take `N` drawn pools of whole operators through Izar")

const crossingEpoch = 56

// crossingPool is a pool on its way to Izar, with what its owner has put in and taken out. Its lists go by index.
type crossingPool struct {
	*virtual.Network
	*rand.Rand
	capEther uint16
	keys     []tbls.PublicKey
	gwei     []uint64
	secrets  map[int]*tbls.SecretKey // of the imported ones
	stopped  map[int]bool
}

var crossingSteps = map[string]func(*crossingPool){
	"an import": (*crossingPool).importOne,
	"a top-up": func(c *crossingPool) {
		v, gwei := c.drawImported(), uint64(1+c.IntN(24))*deposit.GweiPerEther
		if c.gwei[v]+gwei > uint64(c.capEther)*deposit.GweiPerEther {
			return // the chain pays out what is over a validator's own cap
		}
		c.try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			signed, outcome, err := p.TopUp(ctx, c.keys[v:v+1], gwei)
			if len(signed) > 0 {
				var entries []chain.Deposit
				must(0, json.Unmarshal(must(json.Marshal(signed)), &entries))
				must(c.Lab.Deposit(ctx, entries))
				c.gwei[v] += gwei
			}
			return outcome, err
		})
	},
	"a stop": func(c *crossingPool) {
		if v := c.drawImported(); c.try(stopImported([]*tbls.SecretKey{c.secrets[v]})) {
			c.stopped[v] = true
		}
	},
	"lost tables": func(c *crossingPool) {
		keys, dirs := must(izarkeys.Load(c.Pool.Dir)), []string{c.Pool.Dir}
		if len(keys) == 0 {
			return
		}
		slices.SortFunc(keys, func(a, b izarkeys.Key) int { return int(c.indexOf(&a)) - int(c.indexOf(&b)) })
		for _, o := range c.Operators() {
			dirs = append(dirs, o.Dir)
		}
		key, kept := keys[c.IntN(len(keys))], c.IntN(3)
		for _, i := range c.Perm(len(dirs))[kept:] {
			must(0, os.RemoveAll(key.TablePath(dirs[i])))
		}
	},
	"plan, create and register": (*crossingPool).prepare,
}

func TestDrawnPoolsOfWholeOperatorsPassTheCheckOnlyIfAllStakeSignsUnderIzar(t *testing.T) {
	t.Parallel()
	const firstSeed = 5 // of three that have every step between them
	var passed atomic.Int32
	t.Cleanup(func() {
		if passed.Load() == 0 {
			t.Error("no pool has passed the check")
		}
	})
	for seed := range uint64(*drawnCrossings) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, threeBeforeIzar(crossingEpoch, 4*(crossingEpoch+4)), func(n *virtual.Network) {
				c := &crossingPool{
					Network: n, Rand: rand.New(rand.NewPCG(firstSeed+seed, 59)), keys: n.Pool.Keys(), gwei: slices.Repeat([]uint64{32e9}, 3),
					secrets: map[int]*tbls.SecretKey{}, stopped: map[int]bool{},
				}
				if c.capEther = uint16(64 + 32*c.IntN(2)); c.cross() {
					passed.Add(1)
				}
			})
		})
	}
}

// cross reports whether the pool has passed its last check before the fork.
func (c *crossingPool) cross() bool {
	const longestStep = 16 // epochs
	c.RunTo(0.7)
	c.importOne()
	c.importOne()
	c.prepare()
	names := slices.Sorted(maps.Keys(crossingSteps))
	for c.Now() < 4*(crossingEpoch-longestStep) {
		name := names[c.IntN(len(names))]
		c.T.Logf("slot %.0f: %s", c.Now(), name)
		crossingSteps[name](c)
		runEpochs(c.Network, 1)
	}
	if c.IntN(2) == 0 && c.Now() < 4*(crossingEpoch-longestStep/2) {
		c.prepare()
	}
	c.RunTo(4*crossingEpoch - 3.5)
	forecast := must(readStakes(c.Network)).Forecast(c.capEther)
	c.RunTo(4 * (crossingEpoch + 4))
	var astray []string
	var owed, arrived uint64
	for v, crossed := range must(record.Crossings.Load(c.Dir)) {
		if c.stopped[v] && crossed.Exited && crossed.Gwei > 0 {
			owed += c.gwei[v] - crossed.Gwei // its owner has taken out the rest
			continue
		}
		voted, fork := votedEpochs(c.Network, crossed.Validator), epochAt(c.Network, 4*crossingEpoch)
		if owed += c.gwei[v]; !crossed.Exited && voted[fork+1] && voted[fork+2] {
			arrived += crossed.Gwei
		} else if crossed.Gwei > 0 {
			astray = append(astray, fmt.Sprintf("%d gwei of validator %d (exited: %v)", crossed.Gwei, v, crossed.Exited))
		}
	}
	c.T.Logf("the check has %v; %d of %d gwei sign; astray: %v", forecast.Fates, arrived, owed, astray)
	if forecast.Troubled == 0 && arrived != owed {
		c.T.Error("the check has passed")
	}
	return forecast.Troubled == 0
}

func (c *crossingPool) try(command virtual.Command) bool { return try(c.Network, c.Pool, command) }

func (c *crossingPool) drawImported() int { return len(c.keys) - 1 - c.IntN(len(c.secrets)) }

func (c *crossingPool) indexOf(key *izarkeys.Key) duty.ValidatorIndex {
	return duty.ValidatorIndex(slices.Index(c.keys, key.Validator()))
}

func (c *crossingPool) importOne() {
	if len(c.secrets)-len(c.stopped) == 3 {
		return // the operators are full
	}
	secrets, keys := importNew(c.Network, 1)
	compound(c.Network, keys...)
	c.secrets[len(c.keys)] = secrets[0]
	c.keys, c.gwei = append(c.keys, keys[0]), append(c.gwei, 32e9)
}

// prepare does what `pool izar create --planned` and `register` do, and sends what is written.
func (c *crossingPool) prepare() {
	if keyless := must(readStakes(c.Network)).Plan(c.capEther).Keyless(); len(keyless) > 0 {
		c.try(makeIzarKeys(128, 5*time.Minute, keyless...))
	}
	stakes := must(readStakes(c.Network))
	written, err := stakes.Register(stakes.Plan(c.capEther), ledger.ChainID, requests.Timing{})
	c.T.Logf("slot %.0f: %d registrations (%v)", c.Now(), len(written), err)
	for _, r := range written {
		c.Ledger.SubmitFrom(r.From, r.Call)
	}
	var recorded []record.XMSSKey
	for _, key := range must(izarkeys.Load(c.Pool.Dir)) {
		registration, layout := key.Registration(), key.Certificate.Charter.Layout
		recorded = append(recorded, record.XMSSKey{
			Validator: c.indexOf(&key), Key: heze.Bytes40(registration.Key), VRFRoot: heze.Bytes40(registration.VRFRoot),
			Anchor: duty.Epoch(layout.Anchor), Leaves: layout.Leaves, Width: layout.Width,
		})
	}
	must(0, record.XMSSKeys.Save(c.Dir, recorded))
}
