package driver

import (
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// The engine gives a signing limit only on a fresh reading of the beacon nodes' clocks, which the first question orders.
const (
	limitTimeout = time.Second
	limitPause   = 20 * time.Millisecond
)

// Reseat hands a change of the share database to the beacon nodes, the signer and the engine, in that order.
// An engine that starts later reads the database for itself.
func (d *Driver) Reseat() {
	if d.Running() {
		d.noteNewShares()
		d.reseats.push(struct{}{})
	} else if f := d.folder; f != nil && f.Seats != nil && f.Seats.of != f.ShareDB.Contents() {
		f.Seats = nil // they may have a share that is erased
	}
}

func (d *Driver) reseat([]struct{}) (done func()) {
	inService, shares := d.takeSeats(nil)
	d.signer.Reseat(inService, shares)
	return func() { d.step(engine.Reseat{Cluster: inService}) }
}

// Seats is what the driver makes of one state of the share database. For 500,000 seats that takes seconds.
type Seats struct {
	of       *sharedb.Contents
	cluster  *cluster.Cluster
	shares   slashing.SharesByPlace
	followed beacon.Followed // every validator whose duties may become ours
	leftOut  error
}

// SeatsOf may be called anywhere.
func SeatsOf(contents *sharedb.Contents) *Seats {
	served, shares, err := contents.InService()
	followed := beacon.Followed{Find: func(index duty.ValidatorIndex) beacon.FollowedValidator {
		if v := served.Validator(index); v != nil {
			return beacon.FollowedValidator{Index: index, PublicKey: v.PublicKey, Policies: v.Policies}
		}
		return beacon.FollowedValidator{}
	}}
	followed.Rest = make([]duty.ValidatorIndex, 0, len(served.Validators()))
	for key, v := range contents.Validators.Scan {
		switch {
		case !v.Indexed || !v.Held():
		case v.Izar == nil && followed.Find(v.Index).PublicKey == key:
			followed.Rest = append(followed.Rest, v.Index)
		default:
			followed.Listed = append(followed.Listed, beacon.FollowedValidator{Index: v.Index, PublicKey: key, IzarKey: v.Izar.Key(), Policies: v.Policies})
		}
	}
	slices.Sort(followed.Rest)
	return &Seats{contents, served, shares, followed, err}
}

// takeSeats returns the validators and shares that the share database lets us sign with now, and tells the beacon client.
// It uses ready if that is still right. ready may be nil.
func (d *Driver) takeSeats(ready *Seats) (*cluster.Cluster, slashing.Keyring) {
	seats := ready
	if contents := d.folder.ShareDB.Contents(); seats == nil || seats.of != contents {
		seats = SeatsOf(contents)
	}
	d.cfg.Beacon.SetFollowed(seats.followed)
	if seats.leftOut != nil {
		d.cfg.Log.Error("some validators are left out; tell their pool", "error", seats.leftOut)
	}
	d.inService.Store(seats.cluster)
	return seats.cluster, seats.shares
}

// InService returns the seats that were last handed to the engine, or nil until then. It may be called anywhere.
func (d *Driver) InService() *cluster.Cluster { return d.inService.Load() }

// ExpectHandovers has the next signing limit wait for a fresh reading of the beacon nodes' clocks.
func (d *Driver) ExpectHandovers() {
	if d.Running() {
		d.step(engine.ExpectHandovers{})
	}
}

// AskAboutLimit puts an engine.SetSigningLimit or an engine.CheckSigningLimit to the engine. The loop calls answer
// within about a second. The question is an event like any other, so the engine first looks whether the process has
// stood still.
func (d *Driver) AskAboutLimit(question engine.Event, answer func(error)) {
	if !d.Running() {
		answer(recovery.ErrUnplaced)
		return
	}
	d.askUntil(question, d.platform.Now().Mono+limitTimeout, answer)
}

// askUntil repeats the question until the engine can tell, or the monotonic clock passes giveUp.
func (d *Driver) askUntil(question engine.Event, giveUp time.Duration, answer func(error)) {
	d.step(question)
	if !errors.Is(d.limit.Err, recovery.ErrUnplaced) || d.platform.Now().Mono > giveUp {
		answer(d.limit.Err)
		return
	}
	d.platform.After(limitPause, func() { d.askUntil(question, giveUp, answer) })
}

// TidyStore is for a moment in each slot at which no attestation waits. The store of 500,000 seats is 70 MB, and a commit
// would else rewrite it twice in an epoch, while a slot's votes wait.
func (d *Driver) TidyStore() {
	const manySeats = 20_000
	if d.Running() && len(d.InService().Validators()) >= manySeats {
		d.writes.push(write{tidy: true})
	}
}
