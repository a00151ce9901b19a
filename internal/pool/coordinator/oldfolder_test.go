package coordinator_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// cutShort leaves a folder as the earlier release does, if it logs only the first of some policies.
// It returns the record that then migrates the pool.
func (w *world) cutShort(fixture released.Fixture, policies ...poollog.PoolPolicy) anchor.Append {
	f := must(folder.Open(w.Context(), fixture.Path("pool"), folder.Access{Password: released.Password}))
	guardian := must(folder.LoadGuardianKey(fixture.Path("guardian", "guardian.vault"), released.GuardianPassword))
	entries := must(f.Store.OldEntries())
	state := must(poollog.Fold(f.Definition, entries))
	opening := &mandate.OpenLane{HotKey: mandate.Ed25519(state.HotKey.Key), Lineage: poollog.Lineage(entries)}
	decide := func(m poollog.Mandate) {
		decided := poollog.Decided{Entry: oldlog.Next(state, poollog.Change{Mandate: &m})}
		for _, witness := range state.Witnesses.IDs() {
			identity := must(operator.OpenShareDB(fixture.Path(state.Operators[witness].Name), released.Password)).Contents().Identity
			decided.Quorum.Votes = append(decided.Quorum.Votes, poollog.SignVote(witness, identity, poollog.Commit, 0, decided.Digest()))
			end := mandate.SignedEnd{Witness: witness, Signature: poollog.SignEnd(identity, decided.Digest())}
			opening.End, opening.Witnesses = decided.Digest(), append(opening.Witnesses, end)
		}
		entries = append(entries, decided)
		state = must(poollog.Fold(f.Definition, entries))
	}
	var series []poollog.Mandate
	name := hmac.New(sha256.New, f.HotKey())
	name.Write([]byte("splitkey unfinished policy"))
	for i := range policies {
		m := *oldlog.Mandate(state, poollog.Order{Policy: &policies[i]}, guardian)
		if i > 0 {
			m.Previous, m.Signatures = series[i-1].Digest(), nil
			m.Sign(guardian)
		}
		digest := m.Digest()
		name.Write(digest[:])
		series = append(series, m)
	}
	w.ok(manifest.Save(f.Path("unfinished-policy", fmt.Sprintf("%x.json", name.Sum(nil))), poollog.MandateFile{Mandates: series}))
	decide(series[0])
	w.ok(f.Store.SaveOldEntries(entries))
	w.ok(f.Close())
	return oldlog.Seal((&oldlog.Pool{State: state, Entries: entries}).Lane(), opening, guardian)
}

func TestAScheduleThatIsOwedFromBeforeTheMigrationIsBroughtBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const later = 100_000
		w, fixture, scheduled := &world{T: t}, released.Unpack(t, "943b0e31"), duty.Address{3}
		time.Sleep(time.Until(fixture.ChainStart.Add(5 * time.Minute)))
		opening := w.cutShort(fixture,
			poollog.PoolPolicy{From: fixture.Seen.Epoch, Policy: manifest.Policy{FeeRecipient: duty.Address{2}}},
			poollog.PoolPolicy{From: later, Policy: manifest.Policy{FeeRecipient: scheduled}})

		p := must(coordinator.Open(fixture.Path("pool"), released.Password))
		defer func() { w.ok(p.Close()) }()
		w.ok(p.UnlockGuardian(fixture.Path("guardian", "guardian.vault"), released.GuardianPassword))
		chain, spec := ledger.New(ledger.Config{}), must(p.ChainSpec())
		chain.Begin(spec, ledger.Steady(spec))
		chain.Submit(opening.Call())
		time.Sleep(time.Minute)
		p.Execution = chain.Connect(t.Context(), poolsNode)
		w.ok(errorOf(p.SetPolicy(t.Context(), 0, newGraffiti)))
		w.equal("the later policy", p.State().PolicyAt(manifest.Digest{}, later).FeeRecipient, scheduled)
	})
}

func TestAKeyThatOnlyAnOldNoteShowsAsDealtIsNotImportedAgain(t *testing.T) {
	text := string(must(os.ReadFile(released.Unpack(t, "943b0e31").Path("pool", "dealt-imports.json"))))
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		for field, value := range map[string]any{"pool_id": w.pool.State().Pool, "pubkey": keys[0].Secret.PublicKey()} {
			text = regexp.MustCompile(`"`+field+`": "\w+"`).ReplaceAllString(text, fmt.Sprintf(`%q: "%v"`, field, value))
		}
		for _, note := range []string{w.path("guardian.dealt-imports.json"), w.path("pool", "dealt-imports.json")} {
			w.ok(os.WriteFile(note, []byte(text), 0o600))
			w.refused(note+" says", errorOf(w.importKeys(keys)))
		}
		w.equal("records", w.laneLength(), 0)
		w.done(w.importKeys(wholeKeys(1)))
		keys[0].StuckClaim = true
		w.done(w.importKeys(keys))
	})
}
