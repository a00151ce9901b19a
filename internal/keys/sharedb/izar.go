package sharedb

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// ErrHasIzarKey says that a validator has another leanXMSS key. That one may be registered, so nothing replaces it.
var ErrHasIzarKey = errors.New("the validator has another leanXMSS key")

// InstallIzarKey stores a new leanXMSS key: first its table, as izarkey.Tables.Install does, and then its secrets.
// After a crash between the two, call it again with the table's new path.
func (db *DB) InstallIzarKey(tables izarkey.Tables, h *izarkey.Holding, tablePath string, reveals *vrf.Tree) error {
	if err := db.Contents().checkIzarKey(h); err != nil {
		return err
	}
	if err := tables.Install(h, tablePath, reveals); err != nil {
		return err
	}
	var refused error
	err := db.Update(func(c *Contents) bool {
		refused = c.AddIzarKey(h)
		return refused == nil
	})
	return errors.Join(refused, err)
}

// AddIzarKey gives a validator its leanXMSS key. For a key that it has, it only adds a missing proof of possession.
func (c *Contents) AddIzarKey(h *izarkey.Holding) error {
	if err := c.checkIzarKey(h); err != nil {
		return err
	}
	c.Change(h.Certificate.Charter.Validator, func(v *ValidatorShares) {
		if v.Izar == nil {
			v.Izar = h
		} else if len(v.Izar.Possession) == 0 {
			proved := *v.Izar
			proved.Possession = h.Possession
			v.Izar = &proved
		}
	})
	return nil
}

func (c *Contents) checkIzarKey(h *izarkey.Holding) error {
	charter, seating := &h.Certificate.Charter, h.Seatings[len(h.Seatings)-1]
	v := c.Validators.Get(tbls.PublicKey(charter.Validator))
	sharing := v.Latest(seating.Generation)
	isStranger := func(member manifest.Key) bool { return sharing.Members.PlaceOf(member) < 0 }
	switch {
	case charter.Network != c.Record.Network.GenesisValidatorsRoot:
		return errors.New("the leanXMSS key is of another network")
	case v.Izar != nil && v.Izar.Certificate.Key != h.Certificate.Key:
		return ErrHasIzarKey
	case sharing == nil:
		return fmt.Errorf("we have no certificate of the validator's generation %d", seating.Generation)
	case len(sharing.Members) != len(seating.Members) || slices.ContainsFunc(seating.Members, isStranger):
		return errors.New("the leanXMSS key's members are not the validator's committee")
	case seating.Members[h.Seat] != manifest.KeyOf(c.Identity):
		return errors.New("the leanXMSS secrets are those of another member's seat")
	}
	return nil
}

// IzarKey returns our part of a validator's leanXMSS key, or nil.
func (c *Contents) IzarKey(validator tbls.PublicKey) *izarkey.Holding {
	if r := c.Validators.row(&validator); r != nil && len(c.Validators.changed) == 0 {
		return r.izarKey()
	}
	return c.Validators.Get(validator).Izar
}

// describeIzarKey returns a holding as package cluster needs it, or nil unless it signs in the validator's generation.
func describeIzarKey(h *izarkey.Holding, v *cluster.Validator, ids map[manifest.Key]cluster.OperatorID) *cluster.IzarKey {
	if h.Secrets(v.Generation) == nil {
		return nil
	}
	c := &h.Certificate
	key := &cluster.IzarKey{Key: c.Key, Layout: c.Charter.Layout, VRFRoot: c.Charter.VRFRoot}
	for seat, member := range h.Seating(v.Generation).Members {
		key.Seats[seat] = ids[member]
	}
	if !slices.Equal(cluster.Union(key.Seats[:]), cluster.Union(v.Operators)) {
		return nil
	}
	return key
}

// IzarKeys returns each leanXMSS key that we have a part of, beside a certified share or a pending one.
func (c *Contents) IzarKeys() map[ValidatorID]*izarkey.Holding {
	keys := map[ValidatorID]*izarkey.Holding{}
	for _, p := range c.Pending {
		if p.Izar != nil {
			keys[IDOf(&p.Sharing)] = p.Izar
		}
	}
	for _, v := range c.Validators.Scan {
		if v.Izar != nil {
			keys[IDOf(&v.Newest().Sharing)] = v.Izar
		}
	}
	return keys
}

// SharingsBeside returns the BLS sharings that the validator of a leanXMSS key has or is about to get, and of which we have
// a share. It leaves out the generations that those have replaced.
func (c *Contents) SharingsBeside(key xmss.PublicKey) (sharings []manifest.Digest) {
	for id, h := range c.IzarKeys() {
		if h.Certificate.Key != key {
			continue
		}
		for _, v := range c.Validators.Scan {
			if newest := v.Newest(); v.Izar != nil && IDOf(&newest.Sharing) == id && newest.Share != nil {
				sharings = append(sharings, newest.Digest())
			}
		}
		for digest, p := range c.Pending {
			if IDOf(&p.Sharing) == id {
				sharings = append(sharings, digest)
			}
		}
	}
	return sharings
}

// IzarKeyOf returns our part of the leanXMSS key of a validator in a pool's log, or nil.
func (c *Contents) IzarKeyOf(pool manifest.Digest, logged *poolstate.Validator) *izarkey.Holding {
	v, _ := c.Of(pool, logged.PublicKey)
	h := v.Izar
	for i := range logged.Generations {
		if p := c.Pending[logged.Generations[i].Sharing]; p.isOf(pool, logged) {
			h = cmp.Or(h, p.Izar)
		}
	}
	return h
}

// isOf looks at the sharing itself, since another pool's log may name any digest.
func (p *PendingShare) isOf(pool manifest.Digest, logged *poolstate.Validator) bool {
	return IDOf(&p.Sharing) == ValidatorID{pool, logged.ValidatorID} && p.PublicKey == logged.PublicKey
}

// SetIzarKey replaces what IzarKeyOf returns. A newcomer gets its part before the handover, and so before its certificate.
// Until then the part lies with its pending shares.
func (c *Contents) SetIzarKey(pool manifest.Digest, logged *poolstate.Validator, h *izarkey.Holding) {
	if v, known := c.Validators.Find(logged.PublicKey); known && v.Newest().Pool == pool {
		c.Change(logged.PublicKey, func(v *ValidatorShares) { v.Izar = h })
		h = nil
	}
	for i := range logged.Generations {
		if p := c.Pending[logged.Generations[i].Sharing]; p.isOf(pool, logged) && p.Izar != h {
			p.Izar = h
			c.Pending[logged.Generations[i].Sharing] = p
		}
	}
}

// AdvanceIzarKey derives our secrets for each of a validator's generations in a final log in which we keep our seat.
// It belongs in the change that saves a generation's certificate, since that generation may begin with the next slot.
func (c *Contents) AdvanceIzarKey(final *poolstate.State, validatorID manifest.Digest) {
	logged := final.Validator(validatorID)
	if logged == nil {
		return
	}
	h := c.IzarKeyOf(final.Pool, logged)
	if h == nil {
		return
	}
	if lineups, err := h.Certificate.Lineups(final, logged); err == nil {
		c.SetIzarKey(final.Pool, logged, h.Advanced(lineups))
	}
}
