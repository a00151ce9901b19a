package driver

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Reseat hands a change of the share database to the beacon nodes, the signer and the engine, in that order.
// An engine that starts later reads the database for itself.
func (d *Driver) Reseat() {
	if d.Running() {
		d.reseats.push(struct{}{})
	}
}

func (d *Driver) reseat([]struct{}) (done func()) {
	inService, shares := d.takeSeats()
	d.signer.Reseat(inService, shares)
	return func() { d.step(engine.Reseat{Cluster: inService}) }
}

// takeSeats returns the validators and shares that the share database lets us sign with now.
// It also has the beacon client follow every validator whose duties may become ours.
func (d *Driver) takeSeats() (*cluster.Cluster, slashing.Shares) {
	contents := d.folder.ShareDB.Contents()
	var followed []beacon.FollowedValidator
	for key, v := range contents.Validators {
		if v.Indexed && v.Held() {
			followed = append(followed, beacon.FollowedValidator{Index: v.Index, PublicKey: key, FeeRecipient: v.Newest().FeeRecipient})
		}
	}
	d.cfg.Beacon.SetValidators(followed)
	inService, shares, err := contents.InService()
	if err != nil {
		d.cfg.Log.Error("some validators are left out; tell their pool", "error", err)
	}
	d.inService.Store(inService)
	return inService, shares
}

// InService returns the seats that were last handed to the engine, or nil until then. It may be called anywhere.
func (d *Driver) InService() *cluster.Cluster { return d.inService.Load() }

// SetSigningLimit ends a generation, for a handover, and returns a limit that is no lower than the one asked for.
// The question is an event like any other, so the engine first looks whether the process has stood still.
func (d *Driver) SetSigningLimit(key tbls.PublicKey, generation uint32, asked duty.Watermark) (duty.Watermark, error) {
	if !d.Running() {
		return duty.Watermark{}, recovery.ErrUnplaced
	}
	v := d.folder.ShareDB.Contents().Validators[key]
	i := slices.IndexFunc(v.Generations, func(s sharedb.CertifiedShare) bool { return s.Generation == generation && s.Share != nil })
	if i < 0 {
		return duty.Watermark{}, fmt.Errorf("we hold no share of generation %d of %v", generation, key)
	}
	validator := v.Generations[i].ValidatorWithLimit(v.Index)
	d.step(engine.SetSigningLimit{Validator: &validator, Asked: asked})
	return d.limit.Limit, d.limit.Err
}
