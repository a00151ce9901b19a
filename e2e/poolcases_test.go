package e2e

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// The cases below befall whole operators in virtual time, with Ethereum's slots. So "within two slots" is exact.
// They are in this package because TestPoolPageShowsEachCase also plays them, and has a browser.

// watched is a network whose pool is served.
type watched struct {
	*virtual.Network
	watcher  *watch.Watcher
	service  http.Handler
	links    map[uint32]*cuttableLinks
	isOld    atomic.Bool // operator 2 answers the pool as a release from before the step "condition" does
	snapshot func(sight, *watch.Report, []watch.Epoch)
}

// sight is what every view must show.
type sight struct {
	verdict         watch.Verdict
	signing, status string   // each count that is not zero
	causes          string   // of the findings that are no notes, in order
	says            []string // cases' texts
}

const (
	allSafe   = "8 safe"
	allActive = "8 active"
)

var allWell = sight{verdict: watch.VerdictWell, signing: allSafe, status: allActive}

// The chain has paid for votes by slot 18, and each case begins after that.
var poolCases = []struct {
	name, events string
	play         func(*watched)
}{
	{"all beacon nodes stop", "", func(w *watched) {
		for _, o := range w.Operators() {
			o.Nodes[0].Stop()
		}
		w.Pool.Node.Stop()
		w.expect(sight{watch.VerdictBad, "8 stopped", "8 unknown", "no_beacon_node no_chain",
			[]string{"operator-1 has no beacon node", "operator-4 has no beacon node"}})
		w.RunTo(32)
		for _, o := range w.Operators() {
			o.Nodes[0].Start()
		}
		w.Pool.Node.Start()
		w.RunTo(42) // epoch 3 is now the last that was paid for
		w.expect(sight{watch.VerdictLook, allSafe, allActive, "votes_missed", []string{"the chain has no vote of epoch"}})
		w.checkHistoryAgainstChain()
	}},
	{"all beacon nodes hang", "{at: 20.01, for: 30, who: {ids: [1, 2, 3, 4]}, do: beacon_down}", func(w *watched) {
		w.expect(sight{watch.VerdictBad, "8 stopped", allActive, "no_beacon_node", nil})
	}},
	{"only the pool's node stops", "", func(w *watched) {
		w.Pool.Node.Stop()
		w.expect(sight{watch.VerdictUnknown, allSafe, "8 unknown", "no_chain", nil})
		w.Pool.Node.Start()
		w.expect(allWell)
	}},
	{"operators die and hang", "", func(w *watched) {
		w.Operator(4).Kill()
		w.expect(sight{watch.VerdictLook, "8 brink", allActive, "down", []string{"operator-4 answers neither"}})
		w.Operator(3).Pause()
		w.RunFor(2 * w.Chain.SlotLength)
		if report := w.watcher.Report(); report.Err() == nil {
			w.T.Errorf("with one member dead and one frozen: %s", report.Headline)
		}
		w.Operator(1).Kill()
		w.Operator(2).Kill()
		w.RunFor(2 * w.Chain.SlotLength)
		if report := w.watcher.Report(); report.Signing[watch.Unknown] != 8 || w.look().Err() == nil {
			w.T.Errorf("with nobody to ask: %s", report.Headline)
		}
	}},
	{"not deposited", "", func(w *watched) {
		key := w.importKey().PublicKey()
		w.expect(sight{watch.VerdictLook, "8 safe, 1 new", "8 active, 1 not_deposited", "import_not_on_chain",
			[]string{"the chain has no account or deposit for"}})
		must(w.Lab.Add(w.T.Context(), []tbls.PublicKey{key}))
		w.expect(sight{watch.VerdictWell, "8 safe, 1 new", "8 active, 1 pending", "", []string{"still running the doppelganger check"}})
	}},
	{"exited", "", func(w *watched) {
		w.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			exits, outcome, err := p.SignExits(ctx, w.Pool.Keys()[:1])
			for _, exit := range exits {
				check(p.Beacon.(*beacon.Client).SubmitExit(ctx, exit.Message.Epoch, exit.Message.Index, exit.Signature))
			}
			return outcome, err
		})
		w.expect(sight{watch.VerdictWell, allSafe, "7 active, 1 exiting", "", nil})
		w.RunTo(32)
		w.expect(sight{watch.VerdictWell, "7 safe, 1 ended", "7 active, 1 exited", "", nil})
		w.RunTo(52)
		if votes := w.watcher.Report().Votes; votes.Owed != 7 || votes.Included != 7 || votes.Leak {
			w.T.Errorf("an epoch after the exit has the votes %+v", votes)
		}
	}},
	{"slashed", "", func(w *watched) {
		// It joins the chain first, since the import waits for finality, and only an active validator can be slashed.
		secret := must(tbls.GenerateKey(rand.Reader))
		index := must(w.Lab.Add(w.T.Context(), []tbls.PublicKey{secret.PublicKey()}))[0]
		w.importSecret(secret)
		w.RunTo(42)
		w.voteTwice(secret, index)
		w.RunTo(43) // the chain judges a slot's votes after its deadline
		w.expect(sight{watch.VerdictBad, "8 safe, 1 ended", "8 active, 1 slashed", "slashed",
			[]string{"validator 8 is SLASHED"}})
	}},
	{"two members cannot link", "", func(w *watched) {
		w.links[1].cut(2)
		w.expect(sight{watch.VerdictLook, "8 brink", allActive, "broken_link",
			[]string{"operator-1 and operator-2 cannot link"}})
		w.ExpectAllLanded(23, 26)
		// "One failure from stopping" is true, though three members are left.
		w.Operator(3).Kill()
		w.expect(sight{watch.VerdictBad, "8 stopped", allActive, "down broken_link", nil})
		w.ExpectNoneLanded(28, 31)
	}},
	{"a member lacks shares", "", func(w *watched) {
		o := w.Operator(2)
		backup := o.BackUp()
		w.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Refresh(ctx, w.Pool.Keys()[:3])
		})
		w.RunTo(44)
		o.Kill()
		o.RestoreAll(backup)
		o.Start()
		w.RunFor(2 * w.Chain.SlotLength)
		lacks := func(v watch.Validator) bool { return slices.Contains(v.Causes, "no_share") }
		if at := slices.IndexFunc(w.watcher.Report().Validators, lacks); at < 0 {
			w.T.Error("two slots after the restore, no validator lacks a share")
		}
		w.RunTo(57) // the member has caught up, and has attested with the shares that it has
		w.expect(sight{watch.VerdictLook, "3 brink, 5 safe", allActive, "no_share", []string{"operator-2 has no share"}})
	}},
	{"an old version", "", func(w *watched) {
		w.isOld.Store(true)
		w.expect(sight{watch.VerdictWell, allSafe, allActive, "", []string{"operator-2 runs release " + oldRelease}})
		// It cannot say that it has lost its node. Its peers see that it no longer attests.
		w.Operator(2).Nodes[0].Stop()
		w.RunFor(w.Chain.SlotLength)
		w.expect(sight{watch.VerdictLook, "8 brink", allActive, "absent", []string{"operator-2 was absent"}})
	}},
	// The scenario's silent liar would not do here: it does not answer the pool either.
	{"a liar says that it is ready", "", func(w *watched) {
		w.RunTo(20.9)
		w.links[3].muted.Store(true)
		w.expect(sight{watch.VerdictLook, "8 brink", allActive, "absent", []string{"operator-3 was absent"}})
	}},
}

func TestThePoolSeesEachCase(t *testing.T) {
	tier.Quick(t, "nodes_stop", "link")
	tier.Alone(t)
	playPoolCases(t, func(string, sight, *watch.Report, []watch.Epoch) {})
}

func playPoolCases(t *testing.T, snapshot func(name string, _ sight, _ *watch.Report, _ []watch.Epoch)) {
	for _, c := range poolCases {
		t.Run(c.name, func(t *testing.T) {
			w := &watched{links: map[uint32]*cuttableLinks{}}
			w.snapshot = func(s sight, r *watch.Report, past []watch.Epoch) { snapshot(c.name, s, r, past) }
			options := virtual.Options{
				Scenario: "{slots_per_epoch: 8, slots: 60, proposal_share: 0, events: [" + c.events + "]}",
				Allow:    []audit.Rule{audit.Liveness},
				Before:   w.makeLinksCuttable,
			}
			if c.name == "exited" {
				options.Allow = append(options.Allow, audit.KeysAndRecord) // a scenario's audit knows of no exits
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				w.Network = n
				defer w.serve()()
				w.seeNoFalseAlarm()
				c.play(w)
			})
		})
	}
}

// serve starts what `splitkey pool serve` does.
func (w *watched) serve() (stop func()) {
	p, node := w.Pool.Onlooker()
	w.ageOperatorTwo(p)
	w.watcher = &watch.Watcher{
		ReadRoster: func(ctx context.Context) (*watch.Roster, error) { return watch.ReadRoster(ctx, p) },
		Node:       node, History: new(watch.History), Log: slog.New(slog.DiscardHandler),
	}
	w.service = dashboard.Handler(dashboard.Config{Report: w.watcher.Report, History: w.watcher.History.Last})
	ctx, cancel := context.WithCancel(w.T.Context())
	var running sync.WaitGroup
	running.Go(func() { check(w.watcher.Run(ctx)) })
	return func() {
		cancel()
		running.Wait()
		check(p.Close())
	}
}

// look does what `splitkey pool status` does.
func (w *watched) look() *watch.Report {
	p, node := w.Pool.Onlooker()
	w.ageOperatorTwo(p)
	defer func() { check(p.Close()) }()
	return must(watch.Look(w.T.Context(), must(watch.ReadRoster(w.T.Context(), p)), node, p.Timeout))
}

// seeNoFalseAlarm looks every second, over two epochs' edges, up to slot 20.
func (w *watched) seeNoFalseAlarm() {
	for w.RunTo(2); w.Now() < 18; w.RunFor(time.Second) {
		r := w.watcher.Report()
		if r.Signing[watch.Safe] != 8 || (r.Verdict == watch.VerdictWell) != (r.Votes != nil) {
			w.T.Fatalf("in slot %.1f of a quiet run: %s: %+v", w.Now(), r.Headline, r.Findings)
		}
	}
	w.expect(allWell)
}

// expect lets two slots pass, and holds the API, the metrics and the status to a sight.
func (w *watched) expect(want sight) {
	w.T.Helper()
	w.RunFor(2 * w.Chain.SlotLength)
	served := new(watch.Report)
	check(json.Unmarshal([]byte(w.get("/v1/pool")), served))
	var listed dashboard.Validators
	check(json.Unmarshal([]byte(w.get("/v1/validators?signing=stopped")), &listed))
	metric := fmt.Sprintf("\nsplitkey_pool_validators{signing=\"stopped\"} %d\n", served.Signing[watch.Stopped])
	if listed.Matches != served.Signing[watch.Stopped] || !strings.Contains(w.get("/metrics"), metric) {
		w.T.Errorf("the list has %d stopped validators, and the metrics may lack %q", listed.Matches, metric)
	}
	w.snapshot(want, w.watcher.Report(), w.watcher.History.Last(watch.KeptEpochs))
	status := w.look()
	if (status.Err() != nil) != strings.Contains(want.signing, "stopped") {
		w.T.Errorf("in slot %.1f the status ends in %v", w.Now(), status.Err())
	}
	for view, r := range map[string]*watch.Report{"API": served, "status": status} {
		got, texts := sightOf(r)
		unsaid := slices.ContainsFunc(want.says, func(text string) bool { return !strings.Contains(texts, text) })
		got.says = want.says
		if unsaid || fmt.Sprint(got) != fmt.Sprint(want) {
			w.T.Errorf("in slot %.1f the %s shows %q, want %q; its cases:\n%s", w.Now(), view, got, want, texts)
		}
	}
}

func sightOf(r *watch.Report) (_ sight, texts string) {
	var causes []string
	for _, f := range r.Findings {
		if f.Severity != watch.Note {
			causes = append(causes, string(f.Cause))
		}
		for _, c := range f.Cases {
			texts += c.Text + "\n"
		}
	}
	signing := nonZero(watch.Signings, r.Signing)
	return sight{r.Verdict, signing, nonZero(watch.Statuses, r.Status), strings.Join(causes, " "), nil}, texts
}

func nonZero[T ~string](order []T, counts map[T]int) string {
	var parts []string
	for _, name := range order {
		if counts[name] > 0 {
			parts = append(parts, fmt.Sprint(counts[name], " ", string(name)))
		}
	}
	return strings.Join(parts, ", ")
}

func (w *watched) get(path string) string {
	answer := httptest.NewRecorder()
	w.service.ServeHTTP(answer, httptest.NewRequestWithContext(w.T.Context(), http.MethodGet, "http://127.0.0.1"+path, nil))
	if answer.Code != http.StatusOK {
		w.T.Fatalf("%s: %d %s", path, answer.Code, answer.Body)
	}
	return answer.Body.String()
}

// checkHistoryAgainstChain compares each epoch's votes with the simulated chain's own count.
func (w *watched) checkHistoryAgainstChain() {
	compared, stopped := 0, 0
	for _, e := range w.watcher.History.Last(watch.KeptEpochs) {
		if e.Worst != nil && e.Worst.Stopped == 8 && strings.Contains(e.Worst.Why, "no beacon node") {
			stopped++
		}
		if e.Votes == nil {
			continue
		}
		compared++
		first := int(w.Chain.FirstSlot(e.Epoch) - w.Slot(0))
		if tally := w.Landed(first, first+8); tally.Owed != e.Votes.Owed || tally.Landed != e.Votes.Included {
			w.T.Errorf("epoch %d has %+v on the chain, and %+v in the history", e.Epoch, tally, e.Votes)
		}
	}
	if compared < 3 || stopped < 2 {
		w.T.Errorf("the history has the votes of %d epochs, and the outage in %d", compared, stopped)
	}
}

func (w *watched) importKey() *tbls.SecretKey {
	secret := must(tbls.GenerateKey(rand.Reader))
	w.importSecret(secret)
	return secret
}

func (w *watched) importSecret(secret *tbls.SecretKey) {
	w.Pool.GiveClaim(secret)
	w.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Import(ctx, []coordinator.WholeKey{{Secret: secret}}, 4, 0, planner.ValidatorOptions{})
	})
}

// voteTwice is a client that has kept the whole key.
func (w *watched) voteTwice(secret *tbls.SecretKey, index duty.ValidatorIndex) {
	p, node := w.Pool.Onlooker()
	w.ageOperatorTwo(p)
	defer func() { check(p.Close()) }()
	chain := must(node.Chain(w.T.Context()))
	slot, _ := chain.SlotAt(time.Now())
	for head := range byte(2) {
		vote := duty.Attestation{Slot: slot, Head: duty.Root{head}}
		vote.Source.Epoch = w.Epoch() - 1
		vote.Target.Epoch = w.Epoch()
		root := chain.SigningRoot(vote)
		signed := duty.Signed{
			Duty:    duty.Duty{Kind: duty.KindAttestation, Slot: slot, Validator: index},
			Message: vote, Value: vote, Signature: secret.Sign(tbls.Hash(root[:])),
		}
		check(node.Submit(w.T.Context(), []duty.Signed{signed}))
	}
}

// cuttableLinks are an operator's real links.
type cuttableLinks struct {
	p2p.Links
	mu    sync.Mutex
	peers []p2p.Peer
	from  p2p.ID      // the peer that is cut off
	muted atomic.Bool // the links stay up, and carry nothing of the operator's
}

func (l *cuttableLinks) Send(to p2p.ID, frame []byte) {
	if !l.muted.Load() {
		l.Links.Send(to, frame)
	}
}

func (w *watched) makeLinksCuttable(n *virtual.Network) {
	for _, o := range n.Operators() {
		o.Seams = func(seams *operator.Seams) {
			open := seams.Links
			seams.Links = func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
				links, err := open(cfg, handler)
				w.links[o.ID] = &cuttableLinks{Links: links, peers: cfg.Peers}
				return w.links[o.ID], err
			}
		}
	}
}

// cut gives a peer a wrong identity, so that no forwarder can help either.
func (l *cuttableLinks) cut(peer p2p.ID) {
	l.mu.Lock()
	l.from = peer
	peers := l.peers
	l.mu.Unlock()
	check(l.SetPeers(peers))
}

func (l *cuttableLinks) SetPeers(peers []p2p.Peer) error {
	l.mu.Lock()
	l.peers = peers
	peers = slices.Clone(peers)
	for i := range peers {
		if peers[i].ID == l.from {
			peers[i].Identity = slices.Repeat([]byte{7}, len(peers[i].Identity))
		}
	}
	l.mu.Unlock()
	return l.Links.SetPeers(peers)
}

// ageOperatorTwo has each of the pool's connections to operator 2 go by isOld.
func (w *watched) ageOperatorTwo(p *coordinator.Pool) {
	dial := p.Dial
	p.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
		conn, err := dial(ctx, to, key)
		if err == nil && to.ID == cluster.OperatorID(2) {
			conn.Conn = oldConn{conn.Conn, &w.isOld}
		}
		return conn, err
	}
}

// oldRelease is as long as this build's name, so that it can take its place in an answer.
var oldRelease = strings.Repeat("0", len(buildinfo.Version()))

// oldConn names an old release, and ends at a request for the operator's condition, as an operator does that does not
// know a step.
type oldConn struct {
	net.Conn
	isOld *atomic.Bool
}

func (c oldConn) Write(request []byte) (int, error) {
	if c.isOld.Load() && strings.Contains(string(request), keyapi.ShowCondition.Name) {
		return 0, io.EOF
	}
	return c.Conn.Write(request)
}

func (c oldConn) Read(answer []byte) (int, error) {
	n, err := c.Conn.Read(answer)
	if c.isOld.Load() {
		copy(answer, bytes.ReplaceAll(answer[:n], []byte(buildinfo.Version()), []byte(oldRelease)))
	}
	return n, err
}
