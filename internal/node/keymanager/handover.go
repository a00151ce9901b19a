package keymanager

import (
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// validator returns one of this pool's validators. Another pool's validator counts as unknown.
func (pc *poolConnection) validator(c *sharedb.Contents, key tbls.PublicKey) (sharedb.ValidatorShares, error) {
	validator, known := c.Validators[key]
	if !known || pc.pool.Allows(validator.Newest().ValidatorParameters) != nil {
		return sharedb.ValidatorShares{}, sharedb.ErrUnknown
	}
	return validator, nil
}

// handOver serves the Handover step, in which we are a former member. For each pending reshare, we promise that our old
// share signs only under a signing limit. The limit is enforced and saved before the promise is signed. We hand each
// generation over to only one pending reshare, so two new committees cannot both get a threshold of handovers.
func (pc *poolConnection) handOver(requests []keyapi.HandoverRequest) ([]manifest.Handover, []error) {
	signedHandovers, refusals := inParallel(pc.Manager, requests, func(h keyapi.HandoverRequest) (manifest.Handover, error) {
		if !pc.guardian {
			return manifest.Handover{}, errNoGuardian
		}
		return manifest.Handover{From: pc.self.ID}, h.Verify()
	})
	if slices.Contains(refusals, nil) {
		pc.awaitPlacing()
	}
	pc.Host.ExpectHandovers()
	var unable error // the host may take a second to fail, so the first failure answers for the rest
	pc.updateEach(refusals, func(c *sharedb.Contents, i int) error {
		next, limit := &requests[i].Sharing, requests[i].SigningLimit
		validator, err := pc.validator(c, next.PublicKey)
		if err != nil {
			return err
		}
		held := validator.Newest()
		switch {
		case !next.Follows(&held.Certificate):
			return errors.New("this sharing does not follow the generation that we have")
		case held.PendingReshare != nil && held.PendingReshare.Sharing.Digest() != next.Digest():
			return errors.New("we have handed it over to other members")
		case validator.Doppelganger.State != sharedb.DoppelgangerCleared:
			return errDoppelgangerCheck
		}
		if err := pc.checkLimit(limit); err != nil {
			return err
		}
		limit = limit.Max(held.LowWatermark)
		if held.Share != nil {
			if unable == nil {
				limit, unable = pc.Host.SetSigningLimit(next.PublicKey, held.Generation, limit)
			}
			if unable != nil {
				return unable
			}
		}
		c.Change(next.PublicKey, func(validator *sharedb.ValidatorShares) {
			held := validator.Newest()
			held.LowerSigningLimit(limit)
			held.PendingReshare, signedHandovers[i].SigningLimit = &requests[i].PendingReshare, *held.SigningLimit
		})
		return nil
	})
	for i := range signedHandovers {
		if refusals[i] == nil {
			signedHandovers[i].Signature = manifest.Sign(pc.identity, signedHandovers[i].Digest(requests[i].Sharing.Digest()))
		}
	}
	return signedHandovers, refusals
}

// checkLimit returns an error if a signing limit, or the low watermark made from it, lies too far ahead of our clock.
func (m *Manager) checkLimit(limit duty.Watermark) error {
	chain := m.Host.Chain()
	if chain == nil {
		return errNoChain
	}
	return keyapi.CheckLimit(chain, m.Host.Now(), limit)
}

var (
	errDoppelgangerCheck = errors.New("the key is still under its doppelganger check, or has failed it")
	errReshared          = errors.New("it has been reshared since")
)

// awaitPlacing gives an operator that has just started the second or so that it needs to read its beacon nodes' clocks.
// The wait comes before the share database is locked, and once for a whole request.
func (pc *poolConnection) awaitPlacing() {
	const longest, pause = 3 * time.Second, 20 * time.Millisecond
	for end := time.Now().Add(longest); !pc.Host.Placed() && time.Now().Before(end); {
		time.Sleep(pause)
	}
}
