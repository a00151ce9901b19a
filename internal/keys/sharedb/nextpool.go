package sharedb

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A key that one pool has stopped may come back to us in another. We serve it for one pool at a time: the next begins only
// once we have the stop's certificate and no earlier share, and it signs only over that stop. model/chainlog has the search.

// Departure is what we keep of a pool that has stopped a key, once another pool has it.
type Departure struct {
	Stop        CertifiedShare         `codec:"1,stop"`           // or the move by which we left, with no share. It stops a former peer that is back from an old disk
	Partings    []manifest.Certificate `codec:"2,partings"`       // as the validator had them
	Former      []manifest.Key         `codec:"3,former_members"` // as the validator had them
	EndedChecks []manifest.EndedCheck  `codec:"4,ended_checks"`   // as the validator had them
	Unknown     codec.Unknown
}

func (v ValidatorShares) departureFrom(pool manifest.Digest) (_ ValidatorShares, known bool) {
	for _, d := range v.Departures {
		if d.Stop.Pool == pool {
			return ValidatorShares{
				Generations: []CertifiedShare{d.Stop}, Partings: d.Partings, Former: d.Former, EndedChecks: d.EndedChecks,
				Index: v.Index, Indexed: v.Indexed, Withdrawn: v.Withdrawn, Staked: v.Staked,
			}, true
		}
	}
	return ValidatorShares{}, false
}

// HasLeft reports whether a pool is one of the key's earlier ones.
func (v ValidatorShares) HasLeft(pool manifest.Digest) bool {
	_, has := v.departureFrom(pool)
	return has
}

// checkMayGoTo fails unless a validator may make way for another pool's sharing of its key.
func (v ValidatorShares) checkMayGoTo(next *manifest.Sharing) error {
	// One who has left a key may never hear of its stop, and then knows no less than one who never had it.
	// The dealing is held against the logs of our other pools.
	hasLeft := !v.Held()
	switch {
	case !v.Newest().IsStop() && !hasLeft || v.Newest().Pool == next.Pool || !next.Imported() || v.HasLeft(next.Pool):
		return errors.New("we serve this key as another validator")
	case v.Held():
		return errors.New("another pool's stop of this key has yet to take effect here: try again in an epoch")
	case v.Izar != nil || v.Newest().OfOldLog: // a takeover could drop a stop of the old log
		return errors.New("we have served this key for a pool that it left before that pool's migration, or with a leanXMSS key: " +
			"run `splitkey pool discard`, and choose a committee without us")
	}
	return nil
}

// depart leaves a stopped validator with no certificate, so that the next pool's must follow.
func (v *ValidatorShares) depart() {
	stop := *v.Newest()
	*v = ValidatorShares{
		Departures: append(slices.Clip(v.Departures), Departure{Stop: stop, Partings: v.Partings, Former: v.Parties(), EndedChecks: v.EndedChecks}),
		History:    v.History.Max(stop.Floor()),
		Unknown:    v.Unknown,
	}
}

// AwaitsNextPool reports whether a key has left us, and we have a pending share of it from another pool.
func (c *Contents) AwaitsNextPool(key tbls.PublicKey) bool {
	if v, known := c.Validators.Find(key); known && !v.Held() && v.Newest().Imported() {
		for _, p := range c.Pending {
			if p.PublicKey == key && v.checkMayGoTo(&p.Sharing) == nil {
				return true
			}
		}
	}
	return false
}

// StopsFor is NewsFor for the earlier pools in which a peer has served a key with us.
func (c *Contents) StopsFor(peer manifest.Key, key tbls.PublicKey, generations uint32) (news []*manifest.Certificate) {
	for _, d := range c.Validators.Get(key).Departures {
		if 0 < generations && generations <= d.Stop.Generation && slices.Contains(d.Former, peer) {
			departed, _ := c.Of(d.Stop.Pool, key)
			news = append(news, departed.newsFor(generations)...)
		}
	}
	return news
}
