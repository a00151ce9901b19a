package desk

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/parley"
)

const (
	// visitPatience is how long a pool may stay silent, while it waits for its slowest operator.
	visitPatience = 30 * time.Minute
	mostVisits    = 4 // of one pool at a time
)

var errNoGuardian = errors.New("moving a share takes the pool's guardian key as well")

// visit is one connection from a pool.
type visit struct {
	*Desk
	conn     *parley.Conn
	key      deed.Key
	pool     deed.Charter
	greeted  bool
	guardian bool // the pool's guardian has signed for this connection

	met    map[cluster.OperatorID]deed.Card // other visits read it, under the desk's lock
	leaves []func()                         // they end the links to those
	open   map[deed.Digest]*part
}

// Attend answers a pool, which has proved that it holds this key, until it hangs up or we cease to serve it.
func (d *Desk) Attend(conn *parley.Conn, pool deed.Key) error {
	v := &visit{Desk: d, conn: conn, key: pool, met: map[cluster.OperatorID]deed.Card{}, open: map[deed.Digest]*part{}}
	v.begin()
	defer v.end()
	for {
		r, err := conn.Next(visitPatience)
		if err != nil {
			return err
		}
		charter, served := d.charter(pool)
		if !served || v.greeted && charter.Guardian != v.pool.Guardian {
			return errors.New("we do not serve it")
		}
		v.pool = charter
		if err := v.serve(r); err != nil {
			return err
		}
	}
}

// begin hangs up on the pool's oldest visits if it has too many: they may be of a machine that has died.
func (v *visit) begin() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.visits = append(v.visits, v)
	same := slices.DeleteFunc(slices.Clone(v.visits), func(other *visit) bool { return other.key != v.key })
	for _, old := range same[:max(0, len(same)-mostVisits)] {
		go func() { _ = old.conn.Close() }()
	}
}

func (v *visit) end() {
	v.mu.Lock()
	for name := range v.open {
		delete(v.parts, name)
	}
	v.mu.Unlock()
	for _, leave := range v.leaves {
		leave()
	}
	// Only now may another visit give these ids to others.
	v.mu.Lock()
	v.visits = slices.DeleteFunc(v.visits, func(other *visit) bool { return other == v })
	v.mu.Unlock()
}

func (v *visit) serve(r parley.Request) error {
	if r.Step == parley.Greet.Name {
		return parley.Greet.Serve(v.conn, r, inTurn(v.greet))
	}
	if !v.greeted {
		return errors.New("it did not greet us")
	}
	switch r.Step {
	case parley.Meet.Name:
		return parley.Meet.Serve(v.conn, r, v.meet)
	case parley.Open.Name:
		return parley.Open.Serve(v.conn, r, v.openItems)
	case parley.Exchange.Name:
		return parley.Exchange.Serve(v.conn, r, v.exchange(min(r.Wait, visitPatience/2)))
	case parley.Answer.Name:
		return parley.Answer.Serve(v.conn, r, inTurn(v.answer))
	case parley.Unseal.Name:
		return parley.Unseal.Serve(v.conn, r, inTurn(v.unseal))
	case parley.Store.Name:
		return parley.Store.Serve(v.conn, r, v.store)
	case parley.Release.Name:
		return parley.Release.Serve(v.conn, r, v.release)
	case parley.Commit.Name:
		return parley.Commit.Serve(v.conn, r, v.commit)
	case parley.List.Name:
		return parley.List.Serve(v.conn, r, v.list)
	case parley.Survey.Name:
		return parley.Survey.Serve(v.conn, r, v.survey)
	case parley.Testify.Name:
		seen := v.Host.Testify(v.pool.Key)
		return parley.Testify.Serve(v.conn, r, inTurn(func(of cluster.OperatorID) (parley.Testimony, error) { return seen[of], nil }))
	case parley.Exit.Name:
		return parley.Exit.Serve(v.conn, r, v.exit)
	case parley.Discard.Name:
		return parley.Discard.Serve(v.conn, r, v.discard)
	}
	return fmt.Errorf("it asked for the unknown step %.40q", r.Step)
}

// inTurn answers questions one after another.
func inTurn[Q, A any](answer func(Q) (A, error)) func([]Q) ([]A, []error) {
	return func(questions []Q) ([]A, []error) {
		answers, refusals := make([]A, len(questions)), make([]error, len(questions))
		for i, q := range questions {
			answers[i], refusals[i] = answer(q)
		}
		return answers, refusals
	}
}

// durably has change act, in one update of the ledger, on each question that is not refused yet. If the update fails, all are.
func (v *visit) durably(refusals []error, change func(c *ledger.Contents, i int) error) {
	refuseAll(refusals, v.Ledger.Update(func(c *ledger.Contents) (changed bool) {
		for i := range refusals {
			if refusals[i] == nil {
				refusals[i] = change(c, i)
				changed = changed || refusals[i] == nil
			}
		}
		c.ForgetStrangers()
		return changed
	}))
}

// refuseAll gives err, which may be nil, to each question that is not refused yet.
func refuseAll(refusals []error, err error) {
	for i := range refusals {
		if refusals[i] == nil {
			refusals[i] = err
		}
	}
}

func (v *visit) greet(g parley.Greeting) (none parley.None, _ error) {
	if g.Version != parley.Version {
		return none, fmt.Errorf("we speak version %d, and the pool %d: one of us must upgrade", parley.Version, g.Version)
	}
	v.greeted, v.guardian = true, v.pool.Guardian.Signed(v.conn.Binding, g.Guardian)
	return none, nil
}

// meet links to the operators that the pool's items will name.
func (v *visit) meet(cards []deed.Card) ([]parley.None, []error) {
	nones, refusals := inParallel(v.Desk, cards, func(card deed.Card) (none parley.None, _ error) {
		if card.Network != v.self.Network {
			return none, errors.New("that operator is on another network")
		}
		return none, card.Verify()
	})
	admitted := v.introduce(cards, refusals)
	v.leaves = append(v.leaves, v.Host.Meet(admitted))
	// A newer card of a peer that we keep tells us where it has moved.
	refuseAll(refusals, v.Ledger.Update(func(c *ledger.Contents) (changed bool) {
		for _, card := range admitted {
			if old, kept := c.Peers[card.ID]; kept && card.Edition > old.Edition {
				c.Peers[card.ID], changed = card, true
			}
		}
		return changed
	}))
	return nones, refusals
}

// introduce refuses a card whose id or identity means someone else to us. Links go by id, so a deal would reach the wrong party.
func (v *visit) introduce(cards []deed.Card, refusals []error) (admitted []deed.Card) {
	v.mu.Lock()
	defer v.mu.Unlock()
	byID, identities := map[cluster.OperatorID]deed.Card{}, map[deed.Key]bool{}
	know := func(card deed.Card) {
		if known, ok := byID[card.ID]; !ok || card.Edition > known.Edition {
			byID[card.ID], identities[card.Identity] = card, true
		}
	}
	know(v.self)
	for _, card := range v.Ledger.Contents().Peers {
		know(card)
	}
	for _, other := range v.visits {
		for _, card := range other.met {
			know(card)
		}
	}
	for i, card := range cards {
		known, idTaken := byID[card.ID]
		switch {
		case refusals[i] != nil || card.Member() == v.self.Member():
		case len(v.met) >= parley.MaxQuestions:
			refusals[i] = errors.New("too many cards")
		case (idTaken || identities[card.Identity]) && known.Member() != card.Member():
			refusals[i] = fmt.Errorf("the id or identity of %s is another operator's, as we know them", card.Name)
		default:
			know(card)
			v.met[card.ID], admitted = byID[card.ID], append(admitted, byID[card.ID])
		}
	}
	return admitted
}
