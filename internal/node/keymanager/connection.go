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
	// connectionTimeout is how long a pool may stay silent on a connection. A pool is silent while it waits for its
	// slowest operator.
	connectionTimeout = 30 * time.Minute
	mostConnections   = 4 // open at once, for each pool
)

var errNoGuardian = errors.New("moving a share takes the pool's guardian key as well")

// poolConnection is one connection from a pool, with the sessions that the pool has opened on it. Each step of package
// keyapi is a method.
type poolConnection struct {
	*Manager
	conn     *keyapi.Conn
	key      manifest.Key
	pool     manifest.PoolDefinition
	greeted  bool
	guardian bool // the pool's guardian has signed for this connection

	met     map[cluster.OperatorID]manifest.OperatorRecord // the records from the Meet step; other connections read them, under Manager.mu
	unlinks []func()                                       // each ends the links that one Meet step made
	open    map[manifest.Digest]*participant
}

// ServePool answers a pool's requests until the pool hangs up, or the operator stops serving that pool. The caller has
// checked that the other end holds the pool's key.
func (m *Manager) ServePool(conn *keyapi.Conn, pool manifest.Key) error {
	pc := &poolConnection{Manager: m, conn: conn, key: pool, met: map[cluster.OperatorID]manifest.OperatorRecord{}, open: map[manifest.Digest]*participant{}}
	pc.begin()
	defer pc.end()
	for {
		r, err := conn.Next(connectionTimeout)
		if err != nil {
			return err
		}
		definition, served := m.definition(pool)
		if !served || pc.greeted && definition.Guardian != pc.pool.Guardian {
			return errors.New("we do not serve it")
		}
		pc.pool = definition
		if err := pc.serve(r); err != nil {
			return err
		}
	}
}

// begin registers the connection. If the pool now has too many, begin closes the oldest, which may come from a machine
// that has died.
func (pc *poolConnection) begin() {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.connections = append(pc.connections, pc)
	same := slices.DeleteFunc(slices.Clone(pc.connections), func(other *poolConnection) bool { return other.key != pc.key })
	for _, old := range same[:max(0, len(same)-mostConnections)] {
		go func() { _ = old.conn.Close() }()
	}
}

func (pc *poolConnection) end() {
	pc.mu.Lock()
	for name := range pc.open {
		delete(pc.participants, name)
	}
	pc.mu.Unlock()
	for _, unlink := range pc.unlinks {
		unlink()
	}
	// The links are gone, so another connection may now use these operator ids for other identities.
	pc.mu.Lock()
	pc.connections = slices.DeleteFunc(pc.connections, func(other *poolConnection) bool { return other == pc })
	pc.mu.Unlock()
}

func (pc *poolConnection) serve(r keyapi.Request) error {
	if r.Step == keyapi.Greet.Name {
		return keyapi.Greet.Serve(pc.conn, r, inTurn(pc.greet))
	}
	if !pc.greeted {
		return errors.New("it did not greet us")
	}
	switch r.Step {
	case keyapi.Meet.Name:
		return keyapi.Meet.Serve(pc.conn, r, pc.meet)
	case keyapi.Open.Name:
		return keyapi.Open.Serve(pc.conn, r, pc.openSessions)
	case keyapi.Exchange.Name:
		return keyapi.Exchange.Serve(pc.conn, r, pc.exchange(min(r.Wait, connectionTimeout/2)))
	case keyapi.Justify.Name:
		return keyapi.Justify.Serve(pc.conn, r, inTurn(pc.justify))
	case keyapi.OpenJustification.Name:
		return keyapi.OpenJustification.Serve(pc.conn, r, inTurn(pc.openJustification))
	case keyapi.Store.Name:
		return keyapi.Store.Serve(pc.conn, r, pc.store)
	case keyapi.Handover.Name:
		return keyapi.Handover.Serve(pc.conn, r, pc.handOver)
	case keyapi.Commit.Name:
		return keyapi.Commit.Serve(pc.conn, r, pc.commit)
	case keyapi.List.Name:
		return keyapi.List.Serve(pc.conn, r, pc.list)
	case keyapi.Survey.Name:
		return keyapi.Survey.Serve(pc.conn, r, pc.survey)
	case keyapi.ListPeerStats.Name:
		seen := pc.Host.PeerStats(pc.pool.Key)
		return keyapi.ListPeerStats.Serve(pc.conn, r, inTurn(func(of cluster.OperatorID) (keyapi.PeerStats, error) { return seen[of], nil }))
	case keyapi.Exit.Name:
		return keyapi.Exit.Serve(pc.conn, r, pc.exit)
	case keyapi.Discard.Name:
		return keyapi.Discard.Serve(pc.conn, r, pc.discard)
	}
	return fmt.Errorf("it asked for the unknown step %.40q", r.Step)
}

// inTurn makes a handler for a whole request from a handler for one question. The questions are answered one after another.
func inTurn[Q, A any](answer func(Q) (A, error)) func([]Q) ([]A, []error) {
	return func(questions []Q) ([]A, []error) {
		answers, refusals := make([]A, len(questions)), make([]error, len(questions))
		for i, q := range questions {
			answers[i], refusals[i] = answer(q)
		}
		return answers, refusals
	}
}

// updateEach calls change for each question that is not refused yet, all in one update of the share database. An error
// from change refuses that question. If the update cannot be saved, every question is refused.
func (pc *poolConnection) updateEach(refusals []error, change func(c *sharedb.Contents, i int) error) {
	refuseAll(refusals, pc.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
		for i := range refusals {
			if refusals[i] == nil {
				refusals[i] = change(c, i)
				changed = changed || refusals[i] == nil
			}
		}
		c.ForgetUnusedPeers()
		return changed
	}))
}

// refuseAll refuses with err every question that is not refused yet. A nil err changes nothing.
func refuseAll(refusals []error, err error) {
	for i := range refusals {
		if refusals[i] == nil {
			refusals[i] = err
		}
	}
}

func (pc *poolConnection) greet(g keyapi.Greeting) (none keyapi.None, _ error) {
	if g.Version != keyapi.Version {
		return none, fmt.Errorf("we speak version %d, and the pool %d: one of us must upgrade", keyapi.Version, g.Version)
	}
	pc.greeted, pc.guardian = true, pc.pool.Guardian.Signed(pc.conn.Binding, g.Guardian)
	return none, nil
}

// meet serves the Meet step: it checks the records of the operators that the pool's sessions will name, and links to
// those operators.
func (pc *poolConnection) meet(records []manifest.OperatorRecord) ([]keyapi.None, []error) {
	nones, refusals := inParallel(pc.Manager, records, func(record manifest.OperatorRecord) (none keyapi.None, _ error) {
		if record.Network != pc.self.Network {
			return none, errors.New("that operator is on another network")
		}
		return none, record.Verify()
	})
	admitted := pc.admitRecords(records, refusals)
	pc.unlinks = append(pc.unlinks, pc.Host.Meet(admitted))
	// A known peer may have moved, so a record with a higher sequence number replaces the stored one.
	refuseAll(refusals, pc.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
		for _, record := range admitted {
			if old, kept := c.Peers[record.ID]; kept && record.Sequence > old.Sequence {
				c.Peers[record.ID], changed = record, true
			}
		}
		return changed
	}))
	return nones, refusals
}

// admitRecords returns the records that we may link to. It refuses a record whose id or identity we know as another
// operator's. Links are addressed by id, so such a record could send a deal to the wrong party.
func (pc *poolConnection) admitRecords(records []manifest.OperatorRecord, refusals []error) (admitted []manifest.OperatorRecord) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	byID, identities := map[cluster.OperatorID]manifest.OperatorRecord{}, map[manifest.Key]bool{}
	know := func(record manifest.OperatorRecord) {
		if known, ok := byID[record.ID]; !ok || record.Sequence > known.Sequence {
			byID[record.ID], identities[record.Identity] = record, true
		}
	}
	know(pc.self)
	for _, record := range pc.ShareDB.Contents().Peers {
		know(record)
	}
	for _, other := range pc.connections {
		for _, record := range other.met {
			know(record)
		}
	}
	for i, record := range records {
		known, idTaken := byID[record.ID]
		switch {
		case refusals[i] != nil || record.Member() == pc.self.Member():
		case len(pc.met) >= keyapi.MaxQuestions:
			refusals[i] = errors.New("too many operator records")
		case (idTaken || identities[record.Identity]) && known.Member() != record.Member():
			refusals[i] = fmt.Errorf("the id or identity of %s is another operator's, as we know them", record.Name)
		default:
			know(record)
			pc.met[record.ID], admitted = byID[record.ID], append(admitted, byID[record.ID])
		}
	}
	return admitted
}
