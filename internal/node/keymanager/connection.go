package keymanager

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

const (
	// connectionTimeout is how long a pool may stay silent, while it waits for its slowest operator.
	connectionTimeout = 30 * time.Minute
	mostConnections   = 4 // of one pool at a time
)

var errNoGuardian = errors.New("moving a share takes the pool's guardian key as well")

// poolConnection is one connection from a pool.
type poolConnection struct {
	*Manager
	conn     *keyapi.Conn
	key      manifest.Key
	pool     manifest.PoolDefinition
	greeted  bool
	guardian bool // the pool's guardian has signed for this connection

	met    map[cluster.OperatorID]manifest.OperatorRecord // other visits read it, under the desk's lock
	leaves []func()                                       // they end the links to those
	open   map[manifest.Digest]*participant
}

// Attend answers a pool, which has proved that it holds this key, until it hangs up or we cease to serve it.
func (d *Manager) Attend(conn *keyapi.Conn, pool manifest.Key) error {
	v := &poolConnection{Manager: d, conn: conn, key: pool, met: map[cluster.OperatorID]manifest.OperatorRecord{}, open: map[manifest.Digest]*participant{}}
	v.begin()
	defer v.end()
	for {
		r, err := conn.Next(connectionTimeout)
		if err != nil {
			return err
		}
		definition, served := d.definition(pool)
		if !served || v.greeted && definition.Guardian != v.pool.Guardian {
			return errors.New("we do not serve it")
		}
		v.pool = definition
		if err := v.serve(r); err != nil {
			return err
		}
	}
}

// begin hangs up on the pool's oldest visits if it has too many: they may be of a machine that has died.
func (v *poolConnection) begin() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.connections = append(v.connections, v)
	same := slices.DeleteFunc(slices.Clone(v.connections), func(other *poolConnection) bool { return other.key != v.key })
	for _, old := range same[:max(0, len(same)-mostConnections)] {
		go func() { _ = old.conn.Close() }()
	}
}

func (v *poolConnection) end() {
	v.mu.Lock()
	for name := range v.open {
		delete(v.participants, name)
	}
	v.mu.Unlock()
	for _, leave := range v.leaves {
		leave()
	}
	// Only now may another visit give these ids to others.
	v.mu.Lock()
	v.connections = slices.DeleteFunc(v.connections, func(other *poolConnection) bool { return other == v })
	v.mu.Unlock()
}

func (v *poolConnection) serve(r keyapi.Request) error {
	if r.Step == keyapi.Greet.Name {
		return keyapi.Greet.Serve(v.conn, r, inTurn(v.greet))
	}
	if !v.greeted {
		return errors.New("it did not greet us")
	}
	switch r.Step {
	case keyapi.Meet.Name:
		return keyapi.Meet.Serve(v.conn, r, v.meet)
	case keyapi.Open.Name:
		return keyapi.Open.Serve(v.conn, r, v.openSessions)
	case keyapi.Exchange.Name:
		return keyapi.Exchange.Serve(v.conn, r, v.exchange(min(r.Wait, connectionTimeout/2)))
	case keyapi.Justify.Name:
		return keyapi.Justify.Serve(v.conn, r, inTurn(v.answer))
	case keyapi.OpenJustification.Name:
		return keyapi.OpenJustification.Serve(v.conn, r, inTurn(v.unseal))
	case keyapi.Store.Name:
		return keyapi.Store.Serve(v.conn, r, v.store)
	case keyapi.Handover.Name:
		return keyapi.Handover.Serve(v.conn, r, v.handOver)
	case keyapi.Commit.Name:
		return keyapi.Commit.Serve(v.conn, r, v.commit)
	case keyapi.List.Name:
		return keyapi.List.Serve(v.conn, r, v.list)
	case keyapi.Survey.Name:
		return keyapi.Survey.Serve(v.conn, r, v.survey)
	case keyapi.ListPeerStats.Name:
		seen := v.Host.PeerStats(v.pool.Key)
		return keyapi.ListPeerStats.Serve(v.conn, r, inTurn(func(of cluster.OperatorID) (keyapi.PeerStats, error) { return seen[of], nil }))
	case keyapi.Exit.Name:
		return keyapi.Exit.Serve(v.conn, r, v.exit)
	case keyapi.Discard.Name:
		return keyapi.Discard.Serve(v.conn, r, v.discard)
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
func (v *poolConnection) durably(refusals []error, change func(c *sharedb.Contents, i int) error) {
	refuseAll(refusals, v.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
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

func (v *poolConnection) greet(g keyapi.Greeting) (none keyapi.None, _ error) {
	if g.Version != keyapi.Version {
		return none, fmt.Errorf("we speak version %d, and the pool %d: one of us must upgrade", keyapi.Version, g.Version)
	}
	v.greeted, v.guardian = true, v.pool.Guardian.Signed(v.conn.Binding, g.Guardian)
	return none, nil
}

// meet links to the operators that the pool's items will name.
func (v *poolConnection) meet(records []manifest.OperatorRecord) ([]keyapi.None, []error) {
	nones, refusals := inParallel(v.Manager, records, func(record manifest.OperatorRecord) (none keyapi.None, _ error) {
		if record.Network != v.self.Network {
			return none, errors.New("that operator is on another network")
		}
		return none, record.Verify()
	})
	admitted := v.introduce(records, refusals)
	v.leaves = append(v.leaves, v.Host.Meet(admitted))
	// A newer card of a peer that we keep tells us where it has moved.
	refuseAll(refusals, v.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
		for _, record := range admitted {
			if old, kept := c.Peers[record.ID]; kept && record.Sequence > old.Sequence {
				c.Peers[record.ID], changed = record, true
			}
		}
		return changed
	}))
	return nones, refusals
}

// introduce refuses a card whose id or identity means someone else to us. Links go by id, so a deal would reach the wrong party.
func (v *poolConnection) introduce(records []manifest.OperatorRecord, refusals []error) (admitted []manifest.OperatorRecord) {
	v.mu.Lock()
	defer v.mu.Unlock()
	byID, identities := map[cluster.OperatorID]manifest.OperatorRecord{}, map[manifest.Key]bool{}
	know := func(record manifest.OperatorRecord) {
		if known, ok := byID[record.ID]; !ok || record.Sequence > known.Sequence {
			byID[record.ID], identities[record.Identity] = record, true
		}
	}
	know(v.self)
	for _, record := range v.ShareDB.Contents().Peers {
		know(record)
	}
	for _, other := range v.connections {
		for _, record := range other.met {
			know(record)
		}
	}
	for i, record := range records {
		known, idTaken := byID[record.ID]
		switch {
		case refusals[i] != nil || record.Member() == v.self.Member():
		case len(v.met) >= keyapi.MaxQuestions:
			refusals[i] = errors.New("too many cards")
		case (idTaken || identities[record.Identity]) && known.Member() != record.Member():
			refusals[i] = fmt.Errorf("the id or identity of %s is another operator's, as we know them", record.Name)
		default:
			know(record)
			v.met[record.ID], admitted = byID[record.ID], append(admitted, byID[record.ID])
		}
	}
	return admitted
}
