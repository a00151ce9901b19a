package pool_test

import (
	"crypto/ed25519"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/deposit"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/parley"
	"github.com/splitkey/splitkey/internal/pool"
)

func TestAStolenPoolKeyMovesNoShare(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	c, key := w.create(four)[0], w.pool.Definition().Key
	stolen, guardian := w.secret("pool/"+pool.KeyFile, "pool"), w.secret("pool.guardian", "guardian")
	thieves := w.committee(5, 6, 7, 8)
	move := parley.Opening{Session: ceremony.Session{ValidatorParameters: c.ValidatorParameters, Ticket: c.Ticket, Members: thieves, Previous: c}}

	var overheard deed.Signature
	honest := w.greet(key, func(conn *parley.Conn) deed.Signature {
		overheard = deed.Sign(guardian, conn.Binding)
		return overheard
	})
	w.ok(ask(honest, parley.Open, move))
	move.Attempt[0]++

	// The thieves sign for a made-up heir, which would stop the real members and have them erase their shares.
	successor := deed.Certificate{Sharing: c.Sharing}
	successor.Generation, successor.Members, successor.Former = 1, thieves, thieves
	for _, m := range thieves {
		identity := w.nodes[m.ID].stored().Identity
		handover := deed.Handover{From: m.ID}
		handover.Signature = deed.Sign(identity, handover.Digest(successor.Digest()))
		successor.Receipts, successor.Handovers = append(successor.Receipts, deed.Sign(identity, successor.Digest())), append(successor.Handovers, handover)
	}
	successor.Seal(stolen, stolen)

	for _, shown := range []consent{nil, func(*parley.Conn) deed.Signature { return overheard }, consentOf(stolen)} {
		conn := w.greet(key, shown)
		w.refused("guardian", ask(conn, parley.Open, move))
		w.refused("guardian", ask(conn, parley.Handover, parley.HandoverRequest{PendingReshare: *deed.NewPendingReshare(successor.Sharing, successor.Receipts, stolen)}))
		w.refused("guardian", ask(conn, parley.Commit, successor))
	}
	if seats := w.nodes[1].stored().Validators[c.PublicKey].Generations; len(seats) != 1 || seats[0].SigningLimit != nil {
		t.Errorf("operator 1 now has %+v", seats)
	}
}

func TestAnOperatorKeepsToItsOwnTerms(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	c := w.create(four)[0]
	conn := w.greet(w.pool.Definition().Key, nil)

	session := ceremony.Session{ValidatorParameters: c.ValidatorParameters, Ticket: deed.Digest{1}, Members: c.Members}
	elsewhere := session
	elsewhere.Credentials = must(deposit.NewCredentials(deposit.Execution, duty.Address{9}))
	w.refused("the address in the pool's charter", ask(conn, parley.Open, parley.Opening{Session: elsewhere}))

	_, impostor, _ := ed25519.GenerateKey(nil)
	w.refused("another operator's", ask(conn, parley.Meet, must(w.nodes[2].record.Sign(impostor))))

	// A pool that it does not serve gets no hearing, and one that it does gets none about another's validators.
	other := w.found("other")
	_, err := w.nodes[1].call(other.Key)
	w.refused("refused", err)
	w.ok(deed.Save(filepath.Join(w.dir, "served", "other.json"), other))
	theirs := w.greet(other.Key, nil)
	w.refused("no share", ask(theirs, parley.Exit, parley.ExitOrder{PublicKey: c.PublicKey}))
	w.refused("another pool", ask(theirs, parley.Open, parley.Opening{Session: session}))

	w.ok(w.pool.Plan([][]id{four, four}, pool.ValidatorOptions{}))
	if o := must(w.pool.Create(t.Context())); o.Done != 1 || !strings.Contains(o.String(), "capacity of 2") {
		t.Errorf("%d done\n%v", o.Done, o)
	}
}

func TestAMemberReleasesToOneSuccessorOnly(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	c, guardian := w.create(four)[0], w.secret("pool.guardian", "guardian")
	release := func(transcript byte) error {
		h := parley.HandoverRequest{PendingReshare: deed.PendingReshare{Sharing: c.Sharing}}
		h.Sharing.Generation, h.Sharing.Former, h.Sharing.Transcript = 1, c.Members, deed.Digest{transcript}
		for _, m := range c.Members {
			h.Receipts = append(h.Receipts, deed.Sign(w.nodes[m.ID].stored().Identity, h.Sharing.Digest()))
		}
		h.PendingReshare, h.SigningLimit.Target = *deed.NewPendingReshare(h.Sharing, h.Receipts, guardian), 11
		return ask(w.greet(c.Pool, consentOf(guardian)), parley.Handover, h)
	}
	w.ok(release(1))
	w.nodes[1].kill()
	w.nodes[1].start()
	w.refused("released it to other members", release(2))
	w.ok(release(1))
}
