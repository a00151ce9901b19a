package devnet

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
)

// DealsXMSSKeys reports whether a plan's validators begin with leanXMSS keys, which are registered from genesis.
func DealsXMSSKeys(plan *scenario.Plan) bool { return plan.HasIzar() && plan.IzarCapEther == 0 }

// dealXMSSKeys gives each validator of a prepared run a leanXMSS key. Its first period begins with slot 0.
// All operators must be down.
func dealXMSSKeys(ctx context.Context, job Job) error {
	plan, layout := job.Plan, chain.LayoutFor(job.Plan)
	say(job.Out, "Dealing leanXMSS keys of %d leaves for %d validators", layout.Leaves, plan.Validators)
	public, err := dealer.LoadCluster(filepath.Join(job.Dir, clusterFile))
	if err != nil {
		return err
	}
	d := &xmssDealing{job: job, vaults: make([]*sharedb.DB, plan.Operators+1), holdings: make([][]*izarkey.Holding, plan.Operators+1)}
	err = inParallel(ctx, everyone(plan), func(id uint32) (err error) {
		d.vaults[id], err = openVault(record.OperatorDir(job.Dir, id))
		return err
	})
	if err != nil {
		return err
	}
	first := uint64(chain.NewWorld(plan).FirstSlot())
	layout.Anchor = first / uint64(plan.SlotsPerEpoch)
	order := dealer.XMSSOrder{
		Network: public.Network, Layout: layout, VRFFrom: first, VRFSlots: uint64(plan.Slots),
	}
	validators := public.Validators()
	keys, errs := make([]record.XMSSKey, len(validators)), make([]error, len(validators))
	fanout.Cores(len(keys), func(i int) {
		if errs[i] = context.Cause(ctx); errs[i] == nil {
			keys[i], errs[i] = d.deal(order, validators[i])
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return errors.Join(inParallel(ctx, everyone(plan), d.store), record.XMSSKeys.Save(job.Dir, keys))
}

// xmssDealing gathers each operator's holdings, so that its vault is written once.
type xmssDealing struct {
	job    Job
	vaults []*sharedb.DB // by operator

	mu       sync.Mutex
	holdings [][]*izarkey.Holding
}

func (d *xmssDealing) deal(order dealer.XMSSOrder, v *cluster.Validator) (record.XMSSKey, error) {
	order.Validator = v
	for _, id := range v.Operators {
		order.Identities = append(order.Identities, d.vaults[id].Contents().Identity)
	}
	key, err := dealer.DealXMSS(order)
	if err != nil {
		return record.XMSSKey{}, err
	}
	for seat, id := range v.Operators {
		err = errors.Join(err, key.InstallTable(seat, izarkey.TablesIn(record.OperatorDir(d.job.Dir, uint32(id)))))
		d.mu.Lock()
		d.holdings[id] = append(d.holdings[id], key.Holdings[seat])
		d.mu.Unlock()
	}
	if d.job.DKG && err == nil { // only then does the pool know the validator
		finished := izarkeys.Key{Certificate: key.Certificate, ChainID: ledger.ChainID}
		if finished.Possession, err = key.ProvePossession(ledger.ChainID); err == nil {
			err = finished.Save(filepath.Join(d.job.Dir, poolDir))
		}
	}
	return describeXMSSKey(v.Index, &key.Certificate), err
}

func (d *xmssDealing) store(id uint32) (refused error) {
	err := d.vaults[id].Update(func(c *sharedb.Contents) bool {
		for _, h := range d.holdings[id] {
			refused = errors.Join(refused, c.AddIzarKey(h))
		}
		return refused == nil
	})
	return errors.Join(refused, err, operator.NoteBackup(record.OperatorDir(d.job.Dir, id), d.vaults[id].Contents()))
}

func describeXMSSKey(v duty.ValidatorIndex, c *izarkey.Certificate) record.XMSSKey {
	return record.XMSSKey{
		Validator: v, Key: heze.Bytes40(c.Key), VRFRoot: heze.Bytes40(c.Charter.VRFRoot),
		Anchor: duty.Epoch(c.Charter.Layout.Anchor), Leaves: c.Charter.Layout.Leaves, Width: max(c.Charter.Layout.Width, 1),
	}
}

// whileAllDown stops every operator for some work, before the chain has started.
func (h *host) whileAllDown(ctx context.Context, work func() error) error {
	_ = inParallel(ctx, h.Operators, func(id uint32) error {
		h.members[id].stopForSetUp()
		return nil
	})
	if err := cmp.Or(context.Cause(ctx), work()); err != nil {
		return err
	}
	return inParallel(ctx, h.Operators, func(id uint32) error { return h.members[id].endKill() })
}

// stopForSetUp is a kill that the record does not count as a fault.
func (m *member) stopForSetUp() {
	m.mu.Lock()
	running := m.current
	m.current = nil
	m.kills++
	m.mu.Unlock()
	if running != nil {
		running.end(syscall.SIGTERM)
		<-running.Exited()
	}
}

// DealXMSSKeys gives the validators that CreateKeys made their keys for Izar. All operators must be down.
func (s *Stage) DealXMSSKeys(ctx context.Context) error { return dealXMSSKeys(ctx, s.job) }

// chainConfig describes the chain of the run that is prepared in dir.
func chainConfig(dir string, plan *scenario.Plan) (config chain.Config, err error) {
	config = chain.Config{Plan: plan, Dir: dir, Withdrawal: withdrawalAddress}
	if config.Cluster, err = dealer.LoadCluster(filepath.Join(dir, clusterFile)); err == nil && DealsXMSSKeys(plan) {
		config.XMSSKeys, err = record.XMSSKeys.Load(dir)
	}
	return config, err
}
