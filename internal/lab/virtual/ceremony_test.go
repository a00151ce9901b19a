package virtual_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// makeIzarKeys is `pool izar create`, interrupted after so long.
func makeIzarKeys(leaves uint32, limit time.Duration, keys ...tbls.PublicKey) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return p.MakeIzarKeys(ctx, keys, coordinator.CeremonyOptions{Leaves: leaves, Width: 1})
	}
}

func abandonCeremonies(keys ...tbls.PublicKey) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.AbandonCeremonies(ctx, keys)
	}
}

func expectCeremonyToFail(n *virtual.Network, command virtual.Command, want string) {
	n.T.Helper()
	if outcome, err := n.Pool.Try(command); !strings.Contains(fmt.Sprint(outcome, err), want) {
		n.T.Fatalf("got %v and %v, want %q", outcome, err, want)
	}
}

// expectIzarKeys checks that the pool and each operator have so many keys and their tables, and nothing unfinished.
func expectIzarKeys(n *virtual.Network, count int, ids ...uint32) []izarkeys.Key {
	n.T.Helper()
	keys, err := izarkeys.Load(n.Pool.Dir)
	for _, key := range keys {
		err = errors.Join(err, ceremony.CheckTable(&key.Certificate, key.TablePath(n.Pool.Dir)))
		for _, o := range n.Operators(ids...) {
			err = errors.Join(err, ceremony.CheckTable(&key.Certificate, izarkey.TablesIn(o.Dir).TablePath(key.Certificate.Key)))
			if held := o.Shares().Validators.Get(key.Validator()).Izar; held == nil || string(held.Possession) != string(key.Possession) {
				n.T.Errorf("operator %d lacks a key, or has another proof of possession", o.ID)
			}
		}
	}
	for _, o := range n.Operators(ids...) {
		if left, _ := filepath.Glob(filepath.Join(o.Dir, "izar", "ceremonies", "*")); len(left)+len(o.Status().Ceremonies) > 0 {
			n.T.Errorf("operator %d still has %v, and shows %v", o.ID, left, o.Status().Ceremonies)
		}
	}
	if err != nil || len(keys) != count {
		n.T.Fatalf("the pool has %d keys, want %d: %v", len(keys), count, err)
	}
	return keys
}

// meetingStream is the stream of a meeting that carries no batch.
const meetingStream = 16

type editedCall struct {
	net.Conn
	edit func(stream *byte, payload []byte)
}

func (c editedCall) Write(frame []byte) (int, error) {
	const header = 5
	if len(frame) > header && frame[1] == 0 && int(frame[3])<<8|int(frame[4]) == len(frame)-header && frame[0] <= meetingStream {
		c.edit(&frame[0], frame[header:])
	}
	return c.Conn.Write(frame)
}

// editCeremonies lets edit change all that an operator sends in its meetings.
func editCeremonies(o *virtual.Operator, edit func(conn net.Conn, to cluster.OperatorID, stream *byte, payload []byte)) {
	o.Seams = func(s *operator.Seams) {
		s.Call = func(_ context.Context, conn net.Conn, other cluster.OperatorID) net.Conn {
			return editedCall{conn, func(stream *byte, payload []byte) { edit(conn, other, stream, payload) }}
		}
	}
}

// stallParty has an operator send one party's messages on a stream that nobody reads.
func stallParty(o *virtual.Operator, party byte) {
	editCeremonies(o, func(_ net.Conn, _ cluster.OperatorID, stream *byte, _ []byte) {
		if *stream == party {
			*stream = meetingStream - 1
		}
	})
}

// withholdSignature has an operator give its signature on the certificate to one member only.
func withholdSignature(o *virtual.Operator, but cluster.OperatorID, withheld chan<- struct{}) {
	var signatures [5]atomic.Int32
	editCeremonies(o, func(_ net.Conn, to cluster.OperatorID, stream *byte, payload []byte) {
		const onCertificate = 5 // before it come the contributions to coin, veil and run keys, and the charter's signature
		if *stream == meetingStream && len(payload) == ed25519.SignatureSize && signatures[to].Add(1) == onCertificate && to != but {
			time.Sleep(10 * time.Millisecond)
			clear(payload)
			withheld <- struct{}{}
		}
	})
}

// backUpIzar returns a function that puts an operator's present tables and ceremonies back.
func backUpIzar(n *virtual.Network, o *virtual.Operator) (restore func()) {
	dir, saved := string(izarkey.TablesIn(o.Dir)), n.T.TempDir()
	err := os.CopyFS(saved, os.DirFS(dir))
	return func() {
		if err := errors.Join(err, os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(saved))); err != nil {
			n.T.Fatal(err)
		}
	}
}

func TestACeremonyGivesEachValidatorItsKey(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 16"}, func(n *virtual.Network) {
		n.RunTo(1)
		create := makeIzarKeys(16, time.Minute, n.Pool.Keys()[:3]...)
		n.Pool.Do(create)
		keys := expectIzarKeys(n, 3)

		// A second run fixes the pool's copies, from a member whose own is sound.
		err := errors.Join(
			os.Truncate(keys[0].TablePath(n.Pool.Dir), 100),
			os.WriteFile(izarkey.TablesIn(n.Operator(1).Dir).TablePath(keys[0].Certificate.Key), make([]byte, 16*6432), 0o600),
			os.Truncate(filepath.Join(n.Pool.Dir, "izar", keys[1].Validator().String()+".certificate"), 100))
		if _, damage := izarkeys.Load(n.Pool.Dir); err != nil || damage == nil {
			n.T.Fatal(err, damage)
		}
		n.Pool.Do(create)
		n.Pool.Do(abandonCeremonies(n.Pool.Keys()...))
		if again := expectIzarKeys(n, 3, 2, 3, 4); again[1].Certificate.Key != keys[1].Certificate.Key {
			n.T.Error("a key was replaced")
		}
		n.ExpectAllLanded(0, 16)
	})
}

func TestACeremonyGoesThroughRelaysOnlyBetweenHiddenMembers(t *testing.T) {
	t.Parallel()
	var relayed atomic.Int64
	options := virtual.Options{Scenario: "slots: 32", Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.SetNAT(o.ID == 1 || o.ID == 4)
			editCeremonies(o, func(conn net.Conn, to cluster.OperatorID, _ *byte, payload []byte) {
				if ceremony.IsRelayed(conn) != (o.ID*uint32(to) == 4) {
					n.T.Errorf("from %d to %d by way of %v", o.ID, to, conn.RemoteAddr())
				} else if ceremony.IsRelayed(conn) {
					relayed.Add(int64(len(payload)))
				}
			})
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0)
		n.Pool.Do(makeIzarKeys(64, 3*time.Minute, n.Pool.Keys()[0]))
		expectIzarKeys(n, 1)
		n.T.Logf("%d bytes were forwarded in %.1f slots", relayed.Load(), n.Now())
		n.ExpectAllLanded(0, 32)
	})
}

func TestACeremonyGoesOnAfterRestartsAndRestoredDisks(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "slots: 32", Before: func(n *virtual.Network) {
		stallParty(n.Operator(3), 1) // so that one batch is finished, and one is not
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		key, restored := n.Pool.Keys()[0], n.Operator(2)
		expectCeremonyToFail(n, makeIzarKeys(32, 5*time.Second, key), "The members go on")
		if shown := restored.Status().Ceremonies; len(shown) != 1 || !strings.HasPrefix(shown[0].String(), "16 of 32 leaves") {
			n.T.Fatalf("the status shows %v", shown)
		}
		expectCeremonyToFail(n, makeIzarKeys(16, time.Minute, key), "on other terms")
		ofFirstCharter := backUpIzar(n, restored)

		// An empty disk needs the pool's order again.
		restored.Kill()
		if err := os.RemoveAll(string(izarkey.TablesIn(restored.Dir))); err != nil {
			n.T.Fatal(err)
		}
		restored.Start()
		expectCeremonyToFail(n, makeIzarKeys(32, 30*time.Second, key), "The members go on")

		// An old disk, and a restart of all, need no pool.
		for _, o := range n.Operators() {
			o.Kill()
			o.Seams = nil
		}
		ofFirstCharter()
		for _, o := range n.Operators() {
			n.RunFor(7 * time.Second)
			o.Start()
		}
		n.RunFor(time.Minute)
		n.Pool.Do(makeIzarKeys(32, time.Second, key))
		expectIzarKeys(n, 1)
	})
}

func TestAMemberThatIsRestoredAfterTheCeremonyFetchesItsTable(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "slots: 16", Before: func(n *virtual.Network) {
		stallParty(n.Operator(3), 0)
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		key, restored := n.Pool.Keys()[0], n.Operator(2)
		expectCeremonyToFail(n, makeIzarKeys(16, 4*time.Second, key), "The members go on")
		backup, restoreIzar := restored.BackUp(), backUpIzar(n, restored)
		n.Operator(3).Seams = nil
		n.Operator(3).Restart(time.Second)
		n.Pool.Do(makeIzarKeys(16, time.Minute, key))
		restored.Kill()
		restored.RestoreAll(backup)
		restoreIzar()
		restored.Start()
		n.RunFor(30 * time.Second)
		expectIzarKeys(n, 1)
	})
}

func TestThePoolAbandonsACeremonyThatALiarBlocks(t *testing.T) {
	t.Parallel()
	var isHonest atomic.Bool
	options := virtual.Options{Scenario: "slots: 96", Before: func(n *virtual.Network) {
		editCeremonies(n.Operator(3), func(_ net.Conn, to cluster.OperatorID, _ *byte, payload []byte) {
			if to == 1 && len(payload) == ed25519.SignatureSize && !isHonest.Load() {
				payload[0] ^= 1
			}
		})
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0)
		create := makeIzarKeys(16, 18*time.Minute, n.Pool.Keys()[0])
		expectCeremonyToFail(n, create, "was blocked, and is abandoned")
		expectIzarKeys(n, 0)
		isHonest.Store(true)
		n.Pool.Do(create)
		expectIzarKeys(n, 1)
		n.ExpectAllLanded(0, 96)
	})
}

func TestACeremonyEndsWithThreeIfOneMemberHasTheCertificate(t *testing.T) {
	t.Parallel()
	withheld := make(chan struct{}, 2)
	options := virtual.Options{Scenario: "slots: 48", Before: func(n *virtual.Network) { withholdSignature(n.Operator(4), 1, withheld) }}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		key := n.Pool.Keys()[0]
		expectCeremonyToFail(n, makeIzarKeys(16, 300*time.Millisecond, key), "The members go on")
		if len(withheld) != 2 || n.Operator(1).Shares().Validators.Get(key).Izar == nil || n.Operator(2).Shares().Validators.Get(key).Izar != nil {
			n.T.Fatal("the certificate has not reached just one honest member")
		}
		n.Operator(4).Kill()
		expectCeremonyToFail(n, abandonCeremonies(key), "all members must answer")
		expectCeremonyToFail(n, makeIzarKeys(16, 6*time.Minute, key), "its key is made and saved here, but")
		expectIzarKeys(n, 1, 1, 2, 3)
	})
}

func TestNoCeremonyIsAbandonedOnceAnHonestMemberHasItsKey(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "slots: 16", Before: func(n *virtual.Network) {
		withholdSignature(n.Operator(4), 1, make(chan struct{}, 2))
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		key, liar := n.Pool.Keys()[0], n.Operator(4)
		keyless := liar.BackUp()
		expectCeremonyToFail(n, makeIzarKeys(16, 300*time.Millisecond, key), "The members go on")
		liar.Kill()
		liar.RestoreAll(keyless)
		if err := os.RemoveAll(string(izarkey.TablesIn(liar.Dir))); err != nil {
			n.T.Fatal(err)
		}
		liar.Start()
		if n.RunFor(300 * time.Millisecond); n.Operator(2).Shares().Validators.Get(key).Izar != nil {
			n.T.Fatal("a second member has the key too soon for this test")
		}
		expectCeremonyToFail(n, abandonCeremonies(key), "cannot be abandoned")
		n.RunFor(10 * time.Second)
		for _, o := range n.Operators(1, 2, 3) {
			if held := o.Shares().Validators.Get(key).Izar; held == nil || len(held.Possession) == 0 {
				n.T.Errorf("operator %d has not finished", o.ID)
			}
		}
	})
}

func TestAStalledCeremonyIsAConcernUntilItIsAbandoned(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 1, slots: 310}", Before: func(n *virtual.Network) { stallParty(n.Operator(4), 0) }}
	virtual.Run(t, options, func(n *virtual.Network) {
		expectWarning := func(want bool) {
			n.T.Helper()
			if got := fmt.Sprint(n.Operator(1).Status().Warnings); strings.Contains(got, "ceremony_stalled") != want ||
				strings.Contains(got, "operator-4 has not joined") != want {
				n.T.Errorf("the warnings are %s", got)
			}
		}
		n.RunTo(1)
		expectCeremonyToFail(n, makeIzarKeys(16, 3*time.Second, n.Pool.Keys()...), "The members go on")
		n.Operator(4).Kill()
		n.RunTo(295)
		expectWarning(false)
		n.RunTo(305)
		expectWarning(true)
		n.Pool.Do(abandonCeremonies(n.Pool.Keys()...))
		expectWarning(false)
	})
}

func TestAThiefOfTheHotKeyErasesNoCeremonyWhoseKeyExists(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "slots: 16", Before: func(n *virtual.Network) {
		withholdSignature(n.Operator(4), 1, make(chan struct{}, 2))
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		key := n.Pool.Keys()[0]
		expectCeremonyToFail(n, makeIzarKeys(16, 300*time.Millisecond, key), "The members go on")
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			ask := func(step keyapi.Step[tbls.PublicKey, keyapi.None], id cluster.OperatorID) error {
				conn, _, err := p.Caller().Call(ctx, p.Caller().Operators[id])
				return must(step.AskOne(must(conn, err), key, time.Minute)).Err()
			}
			must(0, errors.Join(ask(keyapi.HaltCeremony, 2), ask(keyapi.HaltCeremony, 3)))
			killAll(n, 1, 4)
			whileDown := ask(keyapi.EraseCeremony, 2)
			startAll(n, 1, 4)
			n.RunFor(10 * time.Second)
			if whileDown == nil || ask(keyapi.EraseCeremony, 2) == nil || ask(keyapi.EraseCeremony, 3) == nil {
				n.T.Error("a member has erased the secrets of a certified key")
			}
			return nil, nil
		})
		n.Pool.Do(makeIzarKeys(16, time.Minute, key))
		expectIzarKeys(n, 1)
	})
}

func TestAReplacementEndsACeremony(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, slots_per_epoch: 4}", Committee: []uint32{1, 2, 3, 4}, Before: func(n *virtual.Network) {
		stallParty(n.Operator(4), 0)
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		key := n.Pool.Keys()[0]
		expectCeremonyToFail(n, makeIzarKeys(16, 3*time.Second, key), "The members go on")
		n.Operator(4).Kill()
		expectCeremonyToFail(n, makeIzarKeys(16, 2*time.Minute, n.Pool.Keys()[1]), "4: ")
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Replace(ctx, 4, 5) })
		n.Pool.Do(makeIzarKeys(16, time.Minute, key))
		expectIzarKeys(n, 1, 1, 2, 3, 5)
	})
}

func TestACeremonyOnAPrivateNetworkMakesLeavesForEveryBlock(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots: 2, slots_per_epoch: 2}"}, func(n *virtual.Network) {
		create := func(leaves uint32) virtual.Command {
			return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				return p.MakeIzarKeys(ctx, n.Pool.Keys()[:1], coordinator.CeremonyOptions{Leaves: leaves})
			}
		}
		expectCeremonyToFail(n, create(128), "do not last eight epochs")
		n.Pool.Do(create(256))
		if layout := expectIzarKeys(n, 1)[0].Certificate.Charter.Layout; layout.Width < 16 {
			n.T.Errorf("the layout is %+v", layout)
		}
	})
}

func TestACommitteeOfSevenGetsNoCeremony(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 7, validators: 1, slots: 2, committee_sizes: {7: 1}}"}
	virtual.Run(t, options, func(n *virtual.Network) {
		expectCeremonyToFail(n, makeIzarKeys(16, time.Minute, n.Pool.Keys()...), "has 7 members, and only one of 4")
	})
}

func TestACeremonyTakesTheGuardiansMandateAndItsOwnMembers(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, slots: 4}", Committee: []uint32{1, 2, 3, 4}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		validators := n.Pool.Log().InOrder()
		n.Pool.Do(makeIzarKeys(16, time.Minute, validators[2].PublicKey))
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			hotKey, spare := p.Folder().HotKey(), n.Operator(5).Shares().Identity
			call := func(key ed25519.PrivateKey, to cluster.OperatorID) *keyapi.Conn {
				caller := p.Caller()
				caller.Key = key
				conn, _, err := caller.Call(ctx, caller.Operators[to])
				if err != nil {
					n.T.Fatal(err)
				}
				return conn
			}
			refused := func(want string) func(keyapi.Result[keyapi.None], error) {
				return func(result keyapi.Result[keyapi.None], err error) {
					if got := fmt.Sprint(cmp.Or(err, result.Err())); !strings.Contains(got, want) {
						n.T.Errorf("got %s, want %s", got, want)
					}
				}
			}
			begin := func(want string, to cluster.OperatorID, signer ed25519.PrivateKey, v int, edit func(*mandate.Ceremony)) {
				terms := &mandate.Ceremony{
					Validators: []mandate.Named{validators[0].Named(), validators[2].Named()}, Leaves: 16,
					HotKey: mandate.Ed25519(manifest.KeyOf(hotKey)), Until: mandate.MomentOf(time.Now().Add(time.Hour)),
				}
				edit(terms)
				m := mandate.Mandate{Pool: p.State().Pool, Order: mandate.Order{Ceremony: terms}}
				m.Sign(signer)
				refused(want)(keyapi.BeginCeremony.AskOne(call(hotKey, to), keyapi.CeremonyOrder{Mandate: m, ValidatorID: validators[v].ValidatorID}, time.Minute))
			}
			password := must(vault.ReadPassword(filepath.Join(n.Pool.Dir, "password"), "password"))
			guardian := must(folder.LoadGuardianKey(filepath.Join(n.Pool.Dir, "guardian.vault"), password))
			asIs := func(*mandate.Ceremony) {}
			begin("quorum has not signed", 1, hotKey, 0, asIs)
			begin("does not name", 1, guardian, 1, asIs)
			begin("already", 1, guardian, 2, asIs)
			begin("no certified share", 5, guardian, 0, asIs)
			begin("expired", 1, guardian, 0, func(c *mandate.Ceremony) { c.Until = 1 })
			begin("another hot key", 1, guardian, 0, func(c *mandate.Ceremony) { c.HotKey.Ed25519[0]++ })
			begin("power of two", 1, guardian, 0, func(c *mandate.Ceremony) { c.Leaves = 1 << 30 })
			begin("<nil>", 1, guardian, 0, asIs)

			listed, _ := keyapi.ListCeremonies.AskOne(call(hotKey, 1), keyapi.None{}, time.Minute)
			join := keyapi.CeremonyCall{Validator: validators[0].PublicKey, Order: listed.Answer[0].Order}
			refused("no member")(keyapi.JoinCeremony.AskOne(call(hotKey, 1), join, time.Minute))
			refused("no member")(keyapi.JoinCeremony.AskOne(call(spare, 1), join, time.Minute))
			refused("only to the pool")(keyapi.FetchTable.AskOne(call(spare, 1), validators[2].PublicKey, time.Minute))
			refused("not halted")(keyapi.EraseCeremony.AskOne(call(hotKey, 1), validators[0].PublicKey, time.Minute))
			return p.AbandonCeremonies(ctx, []tbls.PublicKey{validators[0].PublicKey})
		})
		expectIzarKeys(n, 1, 1, 2, 3, 4)
	})
}
