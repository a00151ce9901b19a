package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestAByzantineMemberPutsNoCertificateInTheRegistry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	first := w.create(four, four)[0]
	w.done(w.pool.Refresh(t.Context(), nil))
	ours, other, registry := w.pool.Validators()[0], w.pool.Validators()[1], w.registry()
	later, unknown := *ours, *first
	later.Generation++
	unknown.PublicKey, unknown.Ticket = tbls.PublicKey{1}, manifest.Digest{1}
	for name, c := range map[string]struct {
		about tbls.PublicKey
		shown *manifest.Certificate
	}{
		"a forged one":        {ours.PublicKey, &later},
		"an older one":        {ours.PublicKey, first},
		"another validator's": {ours.PublicKey, other},
		"of a made-up key":    {unknown.PublicKey, &unknown},
	} {
		w.reopen(registry)
		w.claim(c.about, keyapi.Holding{Newer: c.shown}, 4)
		must(w.pool.Summary(t.Context()))
		if got := w.pool.Validators(); len(got) != 2 || got[0].Digest() != ours.Digest() {
			t.Errorf("it took %s", name)
		}
	}
}

func TestAByzantineMemberPutsNoPendingReshareInTheRegistry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	c := w.create(four)[0]
	reshare := &manifest.PendingReshare{Sharing: c.Sharing, Receipts: c.Receipts}
	reshare.Sharing.Generation, reshare.Sharing.Former = 1, c.Members
	w.claim(c.PublicKey, keyapi.Holding{PendingReshare: reshare}, 4)
	w.done(w.pool.Refresh(t.Context(), nil)) // a pending reshare is never dropped, and nobody would hand over to this one
}

func TestDiscardKeepsWhatMayStillSign(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	funded := w.create(four)[0]
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	w.cut(keyapi.Commit.Name, four...)
	must(w.pool.Create(t.Context()))
	w.hooks(nil, nil)
	w.claim(funded.PublicKey, keyapi.Holding{}, four...)
	w.claim(w.pool.Validators()[1].PublicKey, keyapi.Holding{}, 4)
	if count := must(w.pool.Discard(t.Context())); count > 0 {
		t.Errorf("it gave up %d: one is funded, and only a Byzantine operator denies the other", count)
	}
}

func TestMembersKeepAFewFailedResharings(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.create(four)
	old := w.registry()
	failTwice := func() {
		w.cut(keyapi.Store.Name, 3, 4, 5)
		must(w.pool.Refresh(t.Context(), nil))
		w.hooks(nil, nil)
	}
	w.failHandover()
	withPendingReshare := w.registry()
	w.reopen(old)
	failTwice()
	w.reopen(withPendingReshare)
	w.done(w.pool.Replace(t.Context(), 4, 5))
	if got := w.signers(w.pool.Validators()[0]); len(got) != 4 {
		t.Errorf("only %v kept their share of the pending reshare that the first registry had", got)
	}

	w.epoch.Add(1)
	for range 5 {
		failTwice()
	}
	if pending := len(w.nodes[1].stored().Pending); pending != 8 {
		t.Errorf("after ten attempts a member keeps %d shares", pending)
	}
}

func TestMembersKeepTheRecordOfOneThatMissedItsReplacement(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.create(four)
	w.nodes[4].kill()
	w.done(w.pool.Replace(t.Context(), 4, 5))
	for _, m := range []id{1, 2, 3} {
		w.ok(ask(w.connect(m, w.pool.Definition().Key, nil), keyapi.Discard, manifest.Digest{})) // any later change drops the records that are unused
		if _, kept := w.nodes[m].stored().Peers[4]; !kept {
			t.Errorf("operator %d would not link to 4, and so never tell it to erase its share", m)
		}
	}
}
