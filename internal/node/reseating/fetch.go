package reseating

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

type gift = asking[keyapi.GenerationName, keyapi.SeatSecrets]

// formerGenerations is of how many generations before ours the members are asked too. A leaver has all of our mask keys.
const formerGenerations = 3

// errUnheardOf says that no two members have shown a key. One alone may lie.
var errUnheardOf = errors.New("too few members have answered")

// want is a generation in which we have a BLS share, and no confirmed secrets of the leanXMSS key.
type want struct {
	generation uint32
	gifts      []*gift
	inForce    bool // it has its certificate
}

// fetch asks for the secrets that we lack.
func (a *Agent) fetch(ctx context.Context, log *poolstate.State, keys []*key) {
	wants := map[*key][]*want{}
	var all []*gift
	for _, k := range keys {
		wants[k] = a.wants(log, k)
		for _, w := range wants[k] {
			all = append(all, w.gifts...)
		}
	}
	askAll(ctx, a, log, keyapi.FetchSeat, all)
	changes := map[*key]*izarkey.Holding{}
	for _, k := range keys {
		h := k.holding
		var lack error
		for _, w := range wants[k] {
			taken, err := w.take(log, k.logged, a.self, h)
			if taken != nil && taken != h {
				h, changes[k] = taken, taken
			}
			if err != nil && !errors.Is(err, errUnheardOf) {
				lack = err
			}
		}
		a.noteLack(k, lack)
	}
	if a.save(changes) {
		a.Log.Info("the other members have sent us our parts of leanXMSS keys; back up the vault", "count", len(changes))
		wait.Signal(a.tablesWoken)
	}
}

func (a *Agent) wants(log *poolstate.State, k *key) (wants []*want) {
	c := a.ShareDB.Contents()
	held, known := c.Of(log.Pool, k.logged.PublicKey)
	for generation := range k.logged.NextGeneration() {
		if k.holding != nil && (k.holding.IsConfirmed(generation) || generation < k.holding.Certificate.Generation) {
			continue
		}
		if _, share := c.ShareOf(k.logged.PublicKey, k.logged.Generations[generation].Sharing); share == nil {
			continue
		}
		var ids []cluster.OperatorID
		for _, g := range k.logged.Generations[generation-min(generation, formerGenerations) : generation+1] {
			ids = cluster.Union(ids, g.Members)
		}
		w := &want{generation: generation, inForce: known && held.Newest().Generation >= generation}
		for _, member := range log.Committee(ids) {
			if member.Identity != a.self {
				w.gifts = append(w.gifts, &gift{to: member, question: keyapi.GenerationName{ValidatorID: k.validatorID.Number, Generation: generation}})
			}
		}
		wants = append(wants, w)
	}
	return wants
}

// take returns our holding with the generation's secrets. h is nil if we have nothing of the key.
// If only coin or veil keys are missing, it returns a holding beside the error. The leaver may be the last honest holder
// of one of our mask keys, and may be gone at the next try.
func (w *want) take(log *poolstate.State, v *poolstate.Validator, self manifest.Key, h *izarkey.Holding) (*izarkey.Holding, error) {
	isNew := h == nil
	if isNew {
		if h = w.vouchedKey(); h == nil {
			return nil, errUnheardOf
		}
	}
	lineups, err := h.Certificate.Lineups(log, v)
	if err != nil {
		return nil, err
	}
	at := lineups.Index(w.generation)
	if at < 0 {
		return nil, errors.New("the key cannot follow the validator to this committee: have the pool move it back")
	}
	lineup := &lineups[at]
	seat, sits := lineup.SeatOf(self)
	switch {
	case !sits || !isNew && seat != h.Seat:
		return nil, errors.New("the pool's log does not give us the seat")
	case h.IsConfirmed(w.generation):
		return h, nil // it follows from a generation that we have just taken
	case isNew:
		h.Seat = seat
		if h.Masks, err = w.masks(lineup, h); err != nil {
			return nil, err
		}
	}
	coins, coinsConfirmed, coinErr := w.agreed(log, lineup, seat, func(s *keyapi.SeatSecrets) txmss.Keys { return s.Coins })
	veils, veilsConfirmed, veilErr := w.agreed(log, lineup, seat, func(s *keyapi.SeatSecrets) txmss.Keys { return s.Veils })
	if err := cmp.Or(coinErr, veilErr); err != nil {
		if h.Seating(w.generation) == nil {
			h = h.With(lineup, nil, nil, false)
		}
		return h, err
	}
	return h.With(lineup, coins, veils, coinsConfirmed && veilsConfirmed).Advanced(lineups), nil
}

// vouchedKey returns what two members say alike of the key, or nil. One charter may have two certificates, of which
// only one is in use.
func (w *want) vouchedKey() (h *izarkey.Holding) {
	for i, first := range w.gifts {
		for _, second := range w.gifts[:i] {
			x, y := first.answer, second.answer
			if x == nil || y == nil || x.VRFSeed != y.VRFSeed || x.Certificate.Digest() != y.Certificate.Digest() {
				continue
			}
			if h == nil && x.Certificate.Verify() == nil {
				h = &izarkey.Holding{Certificate: x.Certificate, VRFSeed: x.VRFSeed}
			}
			if h != nil && len(h.Possession) == 0 && slices.Equal(x.Possession, y.Possession) {
				h.Possession = x.Possession
			}
		}
	}
	return h
}

// masks picks our mask keys, which the charter names.
func (w *want) masks(lineup *izarkey.Lineup, h *izarkey.Holding) (txmss.Keys, error) {
	masks, names := txmss.Keys{}, &h.Certificate.Charter.KeyNames[txmss.MaskKeys]
	for other := range txmss.Seat(txmss.Members) {
		if other == h.Seat {
			continue
		}
		lacking := txmss.Seats(1<<txmss.Members-1) &^ (1<<h.Seat | 1<<other)
		at := slices.IndexFunc(w.gifts, func(g *gift) bool { return g.answer != nil && g.answer.Masks[lacking].Name() == names[lacking] })
		if at < 0 {
			return nil, fmt.Errorf("operator %d has not sent the mask key that we have in common", lineup.Members[other].ID)
		}
		masks[lacking] = w.gifts[at].answer.Masks[lacking]
	}
	return masks, nil
}

// agreed picks our coin keys, or our veil keys. Nothing public names those, so both other holders of each must send the
// same. One's word is taken only if the other has no such keys, is retired, or is silent while duties wait. A false key then
// costs duties, and gives nothing away. Every later generation's key would follow from it, so it does not count as confirmed.
func (w *want) agreed(
	log *poolstate.State, lineup *izarkey.Lineup, seat txmss.Seat, of func(*keyapi.SeatSecrets) txmss.Keys,
) (keys txmss.Keys, confirmed bool, _ error) {
	keys, confirmed = txmss.Keys{}, true
	for _, lacking := range txmss.SetsOf(1) {
		if lacking.Has(seat) {
			continue
		}
		var holders []cluster.OperatorID
		var sent, byRetired []txmss.Key
		awaited := false
		for _, g := range w.gifts {
			if theirs, sits := lineup.SeatOf(g.to.Identity); !sits || lacking.Has(theirs) {
				continue
			}
			holders = append(holders, g.to.ID)
			if g.answer == nil {
				awaited = awaited || g.refusal != errNoKey.Error() && !w.inForce && !log.Retired[g.to.ID]
			} else if key, has := of(g.answer)[lacking]; has && log.Retired[g.to.ID] {
				byRetired = append(byRetired, key)
			} else if has {
				sent = append(sent, key)
			}
		}
		if len(sent) == 0 || slices.Equal(sent, byRetired) {
			sent = append(sent, byRetired...)
		}
		switch {
		case awaited || len(sent) == 0:
			return nil, false, fmt.Errorf("operators %v have yet to send a secret that we have in common", holders)
		case len(slices.Compact(sent)) > 1:
			return nil, false, fmt.Errorf("operators %v differ on a secret, so one of them lies", holders)
		}
		keys[lacking], confirmed = sent[0], confirmed && len(sent) == len(holders)
	}
	return keys, confirmed, nil
}
