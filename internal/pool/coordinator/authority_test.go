package coordinator_test

import (
	"crypto/ed25519"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestAStolenPoolKeyMovesNoShare(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	c, key := w.create(four)[0], w.pool.Definition().Key
	stolen, guardian := w.secret("pool/"+coordinator.KeyFile, "pool"), w.secret("pool.guardian", "guardian")
	thieves := w.committee(5, 6, 7, 8)
	move := keyapi.Opening{Session: dkg.Session{ValidatorParameters: c.ValidatorParameters, Ticket: c.Ticket, Members: thieves, Previous: c}}

	var overheard manifest.Signature
	honest := w.greet(key, func(conn *keyapi.Conn) manifest.Signature {
		overheard = manifest.Sign(guardian, conn.Binding)
		return overheard
	})
	w.ok(ask(honest, keyapi.Open, move))
	move.Attempt[0]++

	// The thieves sign a made-up pending reshare, which would stop the real members and have them erase their shares.
	next := manifest.Certificate{Sharing: c.Sharing}
	next.Generation, next.Members, next.Former = 1, thieves, thieves
	for _, m := range thieves {
		identity := w.nodes[m.ID].stored().Identity
		handover := manifest.Handover{From: m.ID}
		handover.Signature = manifest.Sign(identity, handover.Digest(next.Digest()))
		next.Receipts, next.Handovers = append(next.Receipts, manifest.Sign(identity, next.Digest())), append(next.Handovers, handover)
	}
	next.Sign(stolen, stolen)

	for _, shown := range []consent{nil, func(*keyapi.Conn) manifest.Signature { return overheard }, consentOf(stolen)} {
		conn := w.greet(key, shown)
		w.refused("guardian", ask(conn, keyapi.Open, move))
		w.refused("guardian", ask(conn, keyapi.Handover, keyapi.HandoverRequest{PendingReshare: *manifest.NewPendingReshare(next.Sharing, next.Receipts, stolen)}))
		w.refused("guardian", ask(conn, keyapi.Commit, next))
	}
	if generations := w.nodes[1].stored().Validators[c.PublicKey].Generations; len(generations) != 1 || generations[0].SigningLimit != nil {
		t.Errorf("operator 1 now has %+v", generations)
	}
}

func TestAnOperatorKeepsToItsOwnConditions(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 2)
	c := w.create(four)[0]
	conn := w.greet(w.pool.Definition().Key, nil)

	session := dkg.Session{ValidatorParameters: c.ValidatorParameters, Ticket: manifest.Digest{1}, Members: c.Members}
	elsewhere := session
	elsewhere.Credentials = must(deposit.NewCredentials(deposit.Execution, duty.Address{9}))
	w.refused("the address in the pool's definition", ask(conn, keyapi.Open, keyapi.Opening{Session: elsewhere}))

	_, impostor, _ := ed25519.GenerateKey(nil)
	w.refused("another operator's", ask(conn, keyapi.Meet, must(w.nodes[2].record.Sign(impostor))))

	// An operator does not answer a pool that it does not serve, and tells no pool about another pool's validators.
	other := w.initPool("other")
	_, err := w.nodes[1].call(other.Key)
	w.refused("refused", err)
	w.ok(manifest.Save(filepath.Join(w.dir, "served", "other.json"), other))
	theirs := w.greet(other.Key, nil)
	w.refused("no share", ask(theirs, keyapi.Exit, keyapi.ExitOrder{PublicKey: c.PublicKey}))
	w.refused("another pool", ask(theirs, keyapi.Open, keyapi.Opening{Session: session}))

	w.ok(w.pool.Plan([][]id{four, four}, coordinator.ValidatorOptions{}))
	if o := must(w.pool.Create(t.Context())); o.Done != 1 || !strings.Contains(o.String(), "capacity of 2") {
		t.Errorf("%d done\n%v", o.Done, o)
	}
}

func TestAMemberHandsOverToOnePendingReshareOnly(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	c, guardian := w.create(four)[0], w.secret("pool.guardian", "guardian")
	handOver := func(transcript byte) error {
		h := keyapi.HandoverRequest{PendingReshare: manifest.PendingReshare{Sharing: c.Sharing}}
		h.Sharing.Generation, h.Sharing.Former, h.Sharing.Transcript = 1, c.Members, manifest.Digest{transcript}
		for _, m := range c.Members {
			h.Receipts = append(h.Receipts, manifest.Sign(w.nodes[m.ID].stored().Identity, h.Sharing.Digest()))
		}
		h.PendingReshare, h.SigningLimit.Target = *manifest.NewPendingReshare(h.Sharing, h.Receipts, guardian), 11
		return ask(w.greet(c.Pool, consentOf(guardian)), keyapi.Handover, h)
	}
	w.ok(handOver(1))
	w.nodes[1].kill()
	w.nodes[1].start()
	w.refused("handed it over to other members", handOver(2))
	w.ok(handOver(1))
}
