package izarkey

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Lineup says who has each seat in one generation of a validator.
type Lineup struct {
	Generation uint32
	Members    [txmss.Members]manifest.Member
}

// SeatOf returns a member's seat.
func (l *Lineup) SeatOf(identity manifest.Key) (_ txmss.Seat, sits bool) {
	place := manifest.Committee(l.Members[:]).PlaceOf(identity)
	return txmss.Seat(place), place >= 0
}

// Changed returns the seat that has another holder than in the lineup before.
func (l *Lineup) Changed(before *Lineup) (_ txmss.Seat, changed bool) {
	for seat := range txmss.Seat(txmss.Members) {
		if l.Members[seat].Identity != before.Members[seat].Identity {
			return seat, true
		}
	}
	return 0, false
}

// Lineups is everybody who has had a seat of a key, oldest first. It follows from the pool's log alone, so all agree on it.
// It leaves out each generation whose members cannot have the key: see Next. Such a generation signs nothing under Izar.
type Lineups []Lineup

// Lineups reads a key's seats from its pool's log. It fails unless that log shows the key's makers as the committee.
func (c *Certificate) Lineups(log *poolstate.State, v *poolstate.Validator) (Lineups, error) {
	founding := v.Generation(c.Generation)
	if founding == nil || v.PublicKey != c.Charter.Validator || len(founding.Members) != txmss.Members {
		return nil, errors.New("the pool's log lacks the committee that made the leanXMSS key")
	}
	first, committee := Lineup{Generation: c.Generation}, log.Committee(founding.Members)
	for seat, identity := range c.Charter.Identities {
		place := committee.PlaceOf(identity)
		if place < 0 {
			return nil, errors.New("the leanXMSS key was not made by the validator's committee")
		}
		first.Members[seat] = committee[place]
	}
	lineups := Lineups{first}
	for generation := c.Generation + 1; generation < v.NextGeneration(); generation++ {
		if next, err := lineups.Next(generation, log.Committee(v.Generation(generation).Members)); err == nil {
			lineups = append(lineups, next)
		}
	}
	return lineups, nil
}

// Next returns the lineup of a later committee, or why that committee cannot have the key.
//
// Each mask key is with two seats, and never changes. So two that leave at once could take one with them,
// and whoever has had two seats needs only one more member for the whole key.
func (ls Lineups) Next(generation uint32, members manifest.Committee) (Lineup, error) {
	next := Lineup{generation, ls.Newest().Members}
	newcomers := slices.DeleteFunc(slices.Clone(members), func(m manifest.Member) bool {
		_, sits := next.SeatOf(m.Identity)
		return sits
	})
	switch {
	case len(members) != txmss.Members:
		return next, fmt.Errorf("its leanXMSS key needs a committee of %d", txmss.Members)
	case len(newcomers) > 1:
		return next, errors.New("its leanXMSS key allows one new member at a time")
	case len(newcomers) == 0:
		return next, nil
	}
	vacant := slices.IndexFunc(next.Members[:], func(m manifest.Member) bool { return members.PlaceOf(m.Identity) < 0 })
	if former, hasSat := ls.SeatOf(newcomers[0].Identity); hasSat && int(former) != vacant {
		return next, fmt.Errorf("operator %d has had another seat of its leanXMSS key, and may never have two", newcomers[0].ID)
	}
	next.Members[vacant] = newcomers[0]
	return next, nil
}

// CheckMove returns why a validator's key could not follow it to these members. A stop has none, and is allowed.
func (c *Certificate) CheckMove(log *poolstate.State, v *poolstate.Validator, members []cluster.OperatorID) error {
	if len(members) == 0 {
		return nil
	}
	lineups, err := c.Lineups(log, v)
	if err == nil {
		_, err = lineups.Next(v.NextGeneration(), log.Committee(members))
	}
	return err
}

// Newest returns the last lineup.
func (ls Lineups) Newest() *Lineup { return &ls[len(ls)-1] }

// Index returns the place of a generation's lineup, or -1.
func (ls Lineups) Index(generation uint32) int {
	return slices.IndexFunc(ls, func(l Lineup) bool { return l.Generation == generation })
}

// SeatOf returns the one seat that an operator has ever had.
func (ls Lineups) SeatOf(identity manifest.Key) (_ txmss.Seat, hasSat bool) {
	for i := range ls {
		if seat, sits := ls[i].SeatOf(identity); sits {
			return seat, true
		}
	}
	return 0, false
}

// SeatsWithLeavers counts the seats whose mask keys somebody outside the newest lineup may have kept.
func (ls Lineups) SeatsWithLeavers() (seats int) {
	for seat, holder := range ls.Newest().Members {
		if slices.ContainsFunc(ls, func(l Lineup) bool { return l.Members[seat].Identity != holder.Identity }) {
			seats++
		}
	}
	return seats
}

// With returns the holding with these secrets for a lineup's generation. It is h if that has just those.
func (h *Holding) With(l *Lineup, coins, veils txmss.Keys, confirmed bool) *Holding {
	if s := h.Seating(l.Generation); s != nil && maps.Equal(s.Coins, coins) && maps.Equal(s.Veils, veils) && s.Unconfirmed != confirmed {
		return h
	}
	seating := Seating{Generation: l.Generation, Coins: coins, Veils: veils, Unconfirmed: !confirmed}
	for _, member := range l.Members {
		seating.Members = append(seating.Members, member.Identity)
	}
	with := *h
	with.Seatings = append(slices.DeleteFunc(slices.Clone(h.Seatings), func(s Seating) bool { return s.Generation == l.Generation }), seating)
	slices.SortFunc(with.Seatings, func(a, b Seating) int { return int(a.Generation) - int(b.Generation) })
	return &with
}

// Advanced returns the holding with our secrets for each later generation in which we stay. It is h if it has them all.
func (h *Holding) Advanced(ls Lineups) *Holding {
	for i := 1; i < len(ls); i++ {
		secrets := h.Secrets(ls[i-1].Generation)
		if secrets == nil || h.Seating(ls[i].Generation) != nil {
			continue
		}
		if seat, changed := ls[i].Changed(&ls[i-1]); changed && seat == h.Seat {
			continue
		} else if changed {
			secrets = secrets.Reseated(seat, ls[i].Generation)
		}
		h = h.With(&ls[i], secrets.Coins, secrets.Veils, h.IsConfirmed(ls[i-1].Generation))
	}
	return h
}

// From returns the holding without the secrets of the generations before one, but for its newest. It is h if it has none.
func (h *Holding) From(generation uint32) *Holding {
	for len(h.Seatings) > 1 && h.Seatings[0].Generation < generation {
		shorter := *h
		shorter.Seatings = slices.Clone(h.Seatings[1:])
		h = &shorter
	}
	return h
}
