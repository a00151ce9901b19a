package e2e

import (
	"encoding/base64"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

var poolPictures = flag.String("pool-pictures", "", "a `folder` for pictures of the pool's page, such as docs/pool-page.png")

// shownPool is a pool's service whose report a test sets.
type shownPool struct {
	*httptest.Server
	report  atomic.Pointer[watch.Report]
	history atomic.Pointer[[]watch.Epoch]
	books   atomic.Pointer[accounts.Keeper]
}

func showPool(t *testing.T) *shownPool {
	s := new(shownPool)
	s.books.Store(new(accounts.Keeper))
	s.Server = httptest.NewServer(dashboard.Handler(dashboard.Config{
		Report: func() *watch.Report {
			if s.report.Load() == nil {
				return nil
			}
			fresh := *s.report.Load()
			fresh.Time = time.Now()
			return &fresh
		},
		Accounts: func(epochs, bars int) accounts.Overview { return s.books.Load().Overview(epochs, bars) },
		History: func(most int) []watch.Epoch {
			all := *s.history.Load()
			return all[max(0, len(all)-most):]
		},
	}))
	t.Cleanup(s.Close)
	return s
}

func (s *shownPool) set(report *watch.Report, history []watch.Epoch) {
	s.history.Store(&history)
	s.report.Store(report)
}

func download(t *testing.T, url string) string {
	response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	return string(must(io.ReadAll(response.Body)))
}

// picture saves the top of the page, if pictures were asked for.
func (b *browser) picture(name string, width, height int, scheme string) {
	if *poolPictures == "" {
		return
	}
	b.call("Emulation.setDeviceMetricsOverride",
		fmt.Sprintf(`{"width":%d,"height":%d,"deviceScaleFactor":1.5,"mobile":false}`, width, height), nil)
	b.call("Emulation.setEmulatedMedia", fmt.Sprintf(`{"features":[{"name":"prefers-color-scheme","value":%q}]}`, scheme), nil)
	b.call("Emulation.setScrollbarsHidden", `{"hidden":true}`, nil)
	defer b.call("Emulation.setScrollbarsHidden", `{"hidden":false}`, nil)
	b.eval("scrollTo(0, 0)")
	var shot struct{ Data string }
	b.call("Page.captureScreenshot", "{}", &shot)
	b.must(os.WriteFile(filepath.Join(*poolPictures, name+".png"), must(base64.StdEncoding.DecodeString(shot.Data)), 0o600))
}

// The reports are those that whole operators gave rise to, two slots after each fault.
func TestPoolPageShowsEachCase(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	s := showPool(t)
	var shown []func()
	playPoolCases(t, func(name string, want sight, report *watch.Report, history []watch.Epoch) {
		if len(shown) > 0 && want.signing == allSafe && want.status == allActive && want.causes == "" && want.says == nil {
			return // each case begins so
		}
		shown = append(shown, func() {
			s.set(report, history)
			b.open(s.URL)
			tone := map[watch.Verdict]string{"bad": "bad", "unknown": "idle", "look": "warn", "well": "good"}[want.verdict]
			b.see("#verdict."+tone, report.Headline)
			b.eval(`document.querySelector("#findings .more")?.click()`)
			b.see("#findings", want.says...)
			words := strings.NewReplacer("stopped", "cannot sign", "brink", "one failure from stopping", "1 ended", "", "1 new", "1 not yet needed",
				"unknown", "status unknown", "_", " ", "pending", "waiting to start")
			b.see("#filters", strings.Split(words.Replace(want.signing+", "+want.status), ", ")...)
			b.inspect()
			b.picture(fmt.Sprint("case ", name, " ", report.Clock.Slot), 1280, 1100, "light")
		})
	})
	for _, show := range shown {
		show()
	}
}

// largePool makes up the facts of a pool of 600 operators and 40,000 validators, with a bad hour behind it.
func largePool(nameOf func(cluster.OperatorID) string) (watch.Facts, []watch.Epoch) {
	const operators, validators, now = 600, 40_000, 412_305
	random := rand.New(rand.NewPCG(1, 2))
	spec := duty.ChainSpec{SlotMS: 12_000, SlotsPerEpoch: 32, GenesisTime: uint32(time.Now().Unix() - now*384 - 100)}
	roster := &watch.Roster{Name: "tidewell", Names: map[cluster.OperatorID]string{}, Clock: duty.NewChain(duty.Network{}, spec)}
	facts := watch.Facts{
		Now: time.Now(), Roster: roster, Words: map[cluster.OperatorID]*watch.Word{},
		Registry: &watch.Registry{Accounts: map[tbls.PublicKey]*watch.Account{}},
		Earnings: &watch.Earnings{Epoch: now - 2, Votes: map[duty.ValidatorIndex]watch.Vote{}},
	}
	for id := cluster.OperatorID(1); id <= operators; id++ {
		roster.Names[id] = nameOf(id)
		roster.Operators = append(roster.Operators, manifest.OperatorRecord{ID: id, Name: nameOf(id)})
		facts.Words[id] = &watch.Word{Release: buildinfo.Version(), Condition: new(keyapi.Condition)}
	}
	for i := range validators {
		var v report.ValidatorSummary
		binary.BigEndian.PutUint64(v.PublicKey[:], random.Uint64()>>3|1<<63)
		binary.BigEndian.PutUint64(v.Sharing[:], uint64(i))
		for size := 4 + 3*(i%5/4); len(v.Members) < size; {
			v.Members = cluster.Union(v.Members, []cluster.OperatorID{cluster.OperatorID(1 + random.IntN(operators))})
		}
		v.Seats = slices.Repeat([]report.Seat{{State: report.SeatSigning}}, len(v.Members))
		roster.Validators = append(roster.Validators, v)
		account := &watch.Account{Index: 2_000_000 + duty.ValidatorIndex(i), Status: "active_ongoing"}
		account.Gwei = 32e9 + random.Uint64N(2e7)
		facts.Registry.Accounts[v.PublicKey] = account
		facts.Earnings.Votes[account.Index] = watch.VoteHead
	}

	var history []watch.Epoch
	for epoch := duty.Epoch(now - watch.KeptEpochs + 1); epoch <= now; epoch++ {
		e := watch.Epoch{Epoch: epoch, Worst: new(watch.Moment), Blocks: &watch.Blocks{Proposed: random.IntN(3)}}
		missed := 0
		if ago := now - epoch; 19 <= ago && ago <= 21 {
			missed = 2600 + 3000*int(ago%2)
			e.Worst = &watch.Moment{Stopped: missed, Brink: 14_000, Why: nameOf(9) + " has no beacon node that is up and in sync"}
		} else if ago < 2 || ago < 24 && ago > 15 {
			e.Worst.Brink = 900
		}
		if heads := validators - missed - 200 - random.IntN(1800); epoch <= now-2 {
			included := validators - missed
			e.Votes = &watch.Votes{Owed: validators, Included: included, Target: included - random.IntN(40), Head: heads}
			e.Votes.Gwei = int64(6800*(included-missed) + 2300*heads)
			facts.Earnings.Total = e.Votes
		}
		history = append(history, e)
	}
	return facts, history
}

func pleasantName(id cluster.OperatorID) string {
	first := strings.Fields("alder birch cedar delta ember fjord glade heron iris juniper kestrel larch maple north otter " +
		"pine quartz raven sage tern umber vale willow yarrow zephyr")
	second := strings.Fields("node stake labs works ops host cloud rack forge guild point ridge bay field gate house " +
		"line mill peak port rock side stone watch")
	return first[int(id)%len(first)] + "-" + second[int(id)/len(first)%len(second)]
}

// takeDown has some operators die, and every other one say so.
func takeDown(facts watch.Facts, ids ...cluster.OperatorID) {
	for _, id := range ids {
		delete(facts.Words, id)
	}
	for _, word := range facts.Words {
		word.Condition.Unlinked = append(word.Condition.Unlinked, ids...)
	}
}

func TestPoolPageWith40000Validators(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	s := showPool(t)
	b.open(s.URL)
	b.see("#verdict.idle", "Nothing is known now", "The first look")

	facts, history := largePool(pleasantName)
	s.set(watch.Judge(facts), history)
	b.see("#verdict.good", "All is well: 40,000 of 40,000 validators can sign")
	b.see("#operators-legend", "600 ready")
	b.inspect()
	b.picture("well", 1280, 900, "light")

	takeDown(facts, 77, 412)
	facts.Words[230].Condition.Halts = []string{"no_beacon_node"}
	facts.Words[55].Release = "v0.9.2"
	report := watch.Judge(facts)
	stopped := report.Signing[watch.Stopped]
	history = append(slices.Clone(history[:len(history)-1]), watch.Epoch{
		Epoch: report.Clock.Epoch, Worst: &watch.Moment{Stopped: stopped}, Blocks: new(watch.Blocks),
	})
	s.set(report, history)
	b.see("#verdict.bad", fmt.Sprint(stopped, " of 40,000 validators cannot sign"))
	b.see("#findings", pleasantName(77)+" answers neither", pleasantName(230)+" has no beacon node", "pool replace")
	b.see("#validators", "stopped", "2 of 4 ready", "1 to 12 of 40,000")
	b.inspect()
	b.picture("pool-page", 1280, 872, "light")
	b.picture("whole", 1280, 1560, "dark")
	b.picture("phone", 360, 2900, "light")

	// All of it works from the keyboard.
	b.press("#figures a", "Enter", enter)
	b.see("#validators-panel:focus", fmt.Sprintf("1 to %d of %[1]d", stopped))
	b.eval(`document.querySelector("#query").value = "2039999"`)
	b.press("#query", "Enter", enter)
	b.see("#validators", facts.Roster.Validators[39_999].PublicKey.String(), "1 to 1 of 1")
	b.inspect()
	b.eval(fmt.Sprintf(`document.querySelector("#query").value = %q`, pleasantName(230)))
	b.press("#query", "Enter", enter)
	b.see("#filters [aria-current]", pleasantName(230))
	b.press("#validators .pages a", "Enter", enter)
	b.see("#validators", "13 to 24 of", pleasantName(230)+" (no beacon node)")
	b.press("#history", "ArrowLeft", leftArrow)
	b.see("#history:has(.chosen) + p", "Epoch 412,302", "100% of 40,000 votes")
	b.eval(`document.querySelector("#span").value = 6750`)
	b.see("#history", "30 days ago")
	b.press("#operators button", "Enter", enter)
	b.see("#operators", pleasantName(600))
	if row := b.eval(`document.querySelector("#operators tbody tr").textContent`); strings.Contains(row, "%") {
		t.Errorf("a dead operator is credited with its committees' votes: %s", row)
	}

	// What one poll costs must not grow with the validators.
	if elements := b.eval(`document.querySelectorAll("#validators *, #findings *").length < 500`); elements != "true" {
		t.Error("the page draws too many validators")
	}
	for path, most := range map[string]int{"/v1/pool": 10 << 10, "/v1/operators": 120 << 10, "/metrics": 80 << 10} {
		if size := len(download(t, s.URL+path)); size > most {
			t.Errorf("%s has %d bytes", path, size)
		}
	}

	s.CloseClientConnections()
	s.Close()
	b.see("#verdict.bad", "The service does not answer")
	b.see("#live.stale", "Operators")
	b.inspect()
}

// A third of the pool is down, and every operator has the worst name that it could choose.
func TestPoolPageInAnOutageWithHostileNames(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	s := showPool(t)
	markup := `<img src="//elsewhere.invalid/` + strings.Repeat("W", 60) + `">`
	facts, history := largePool(func(cluster.OperatorID) string { return markup })
	for id := range cluster.OperatorID(200) {
		takeDown(facts, 3*id+1)
	}
	facts.Roster.Name = markup
	facts.Roster.Rule = []string{markup}
	facts.Registry.Problem = markup
	s.set(watch.Judge(facts), history)
	b.open(s.URL)
	for _, part := range []string{"h1", "#verdict", "#findings", "#operators", "#validators", "#rule"} {
		b.see(part, markup)
	}
	b.see("#verdict", "(and 197 more)")
	b.press("#findings button", "Enter", enter)
	b.see("#findings", "and 150 more")
	b.inspect()
	b.picture("hostile", 360, 2400, "light")
}

func TestPoolsAlertsFireAndAskForWhatIsServed(t *testing.T) {
	t.Parallel()
	s := showPool(t)
	facts, history := largePool(func(id cluster.OperatorID) string { return fmt.Sprint("\"\\\n", id) })
	s.set(watch.Judge(facts), history)
	s.book(t, 2)
	served := download(t, s.URL+"/metrics")
	asked := regexp.MustCompile(`(splitkey_\w+)(?:\{(\w+)=~?"([\w|]+)"[,}])?`)
	for _, series := range asked.FindAllStringSubmatch(deployFile("alerts-pool.yaml")+strings.ReplaceAll(deployFile("dashboard-pool.json"), `\"`, `"`), -1) {
		for value := range strings.SplitSeq(series[3], "|") {
			want := "\n" + series[1]
			if value != "" {
				want += fmt.Sprintf("{%s=%q}", series[2], value)
			}
			if !strings.Contains(served, want+" ") && !strings.Contains(served, want+"{") {
				t.Errorf("an alert or a panel asks for %s, which is not served", want)
			}
		}
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("skipped: install promtool to run the rest of this test")
	}
	for _, args := range [][]string{{"check", "metrics"}, {"test", "rules", "../deploy/alerts-pool_test.yaml"}} {
		promtool := exec.CommandContext(t.Context(), "promtool", args...)
		promtool.Stdin = strings.NewReader(served)
		if output, err := promtool.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, output)
		}
	}
}

// The real programs, from a new pool to the loss of every beacon node.
func TestPoolServeAndStatus(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	s := newStage(t, "")
	s.withPool(func(p *coordinator.Pool) error {
		return p.Plan(slices.Repeat([][]cluster.OperatorID{{1, 2, 3, 4}}, 4), planner.ValidatorOptions{})
	})
	s.succeed("pool", s.command("create"))
	flags := []string{"--dir", s.path("pool"), "--beacon", "http://" + s.address}
	run := func(args ...string) (string, error) {
		program := filepath.Join(bin, "splitkey")
		output, err := exec.CommandContext(t.Context(), program, append(args, flags...)...).CombinedOutput()
		return string(output), err
	}
	if output, err := run("pool", "serve", "--listen", "0.0.0.0:0"); err == nil || !strings.Contains(output, "--token-file") {
		t.Errorf("it serves other machines with no token: %s", output)
	}

	const token = "a-secret-of-some-length"
	s.ok(os.WriteFile(s.path("token"), []byte(token+"\n"), 0o600))
	service := s.spawn("serve", "splitkey",
		append([]string{"pool", "serve", "--listen", "127.0.0.1:0", "--token-file", s.path("token")}, flags...)...)
	var address []byte
	s.eventually("the service names its address", func() bool {
		address = regexp.MustCompile(`127\.0\.0\.1:\d+`).Find(must(os.ReadFile(s.path("serve.log"))))
		return address != nil
	})
	b.open(fmt.Sprintf("http://me:%s@%s/", token, address))
	b.home = "http://"
	b.see("#filters", "4 safe", "4 not deposited")
	s.devnet("deposit", depositFiles(s.path("pool"))[0])
	b.see("#verdict.good", "All is well: 4 of 4 validators can sign")
	if output, err := run("pool", "status", "--read-only"); err != nil || !strings.Contains(output, "On the chain: 4 active") {
		t.Errorf("%v\n%s", err, output)
	}
	b.see("#income-sums", "to the validators")
	reported, err := run("pool", "report", "--by", "operator")
	rows := strings.Split(reported, "\n")
	if err != nil || len(rows) != 6 || !strings.HasPrefix(rows[0], "operator_id,operator,from_epoch,to_epoch,") {
		t.Fatalf("%v\n%s", err, reported)
	}

	s.kill("chain")
	if again, err := run("pool", "report", "--by", "operator", "--to", strings.Split(rows[1], ",")[3]); err != nil || again != reported {
		t.Errorf("with no node, the same report gives %v\n%s", err, again)
	}
	b.see("#verdict.bad", "4 of 4 validators cannot sign", "no beacon node")
	b.see("#filters", "4 status unknown")
	b.inspect()
	if output, err := run("pool", "status", "--read-only"); err == nil || !strings.Contains(output, "0 of 4 validators can sign") {
		t.Errorf("with no beacon node: %v\n%s", err, output)
	}
	service.Signal(syscall.SIGTERM)
	s.succeed("serve", service)
	if history := must(os.ReadFile(s.path("pool", "history.json"))); !strings.Contains(string(history), `"stopped":4`) {
		t.Errorf("the history lacks the outage: %s", history)
	}
}
