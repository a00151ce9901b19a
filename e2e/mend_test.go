package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/lab/cheat"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// autoReplacement is a run whose pool has an auto-replace policy, and `pool serve --mend` with no guardian.
type autoReplacement struct {
	replacement
	flags   []string // unlock the pool, and no guardian
	service *exec.Cmd
	logFile string
}

// startAutoReplacement signs a rule of two epochs, which allows one leaver in the whole run.
func startAutoReplacement(t *testing.T, name string, firstSpare, lastSpare int) *autoReplacement {
	file := "../scenarios/" + name + ".yaml"
	m := &autoReplacement{replacement: replacement{run: start(t, file, "--keys", "dkg")}}
	m.awaitKeys(file)
	m.before = m.cluster()
	m.sleepToSlot(1)
	config, err := operator.LoadConfig(filepath.Join(record.OperatorDir(m.dir, 1), operator.ConfigFile))
	m.must(err)
	withGuardian := m.poolFlags(config.Beacon[0])
	m.flags = withGuardian[:slices.Index(withGuardian, "--guardian")]
	var spares []string
	for id := firstSpare; id <= lastSpare; id++ {
		spares = append(spares, fmt.Sprint("operator-", id))
	}
	rule := []string{"pool", "rule", "--spares", strings.Join(spares, ","), "--after", "16s", "--pause", "1h"}
	if output, code := splitkey(t, "", slices.Concat(rule, withGuardian)...); code != 0 {
		t.Fatalf("pool rule: %s", output)
	}
	m.must(os.Remove(filepath.Join(m.dir, "pool", "guardian.vault")))

	m.logFile = filepath.Join(t.TempDir(), "serve.log")
	log := must(os.Create(m.logFile))
	t.Cleanup(func() { check(log.Close()) })
	serve := slices.Concat([]string{"pool", "serve", "--mend", "--listen", "127.0.0.1:0"}, m.flags)
	m.service = exec.CommandContext(t.Context(), filepath.Join(bin, "splitkey"), serve...)
	m.service.Stdout = log
	m.service.Stderr = log
	m.must(m.service.Start())
	return m
}

func (m *autoReplacement) sleepToSlot(slot duty.Slot) {
	time.Sleep(time.Until(time.UnixMilli(m.before.StartMS(m.before.FirstSlot + slot))))
}

func (m *autoReplacement) status() string {
	output, _ := splitkey(m.T, "", slices.Concat([]string{"pool", "status", "--read-only"}, m.flags)...)
	return output
}

// page returns what the service's page is drawn from.
func (m *autoReplacement) page() string {
	address := regexp.MustCompile(`http://127\.0\.0\.1:\d+/`).Find(must(os.ReadFile(m.logFile)))
	request := must(http.NewRequestWithContext(m.Context(), http.MethodGet, string(address)+"v1/pool", nil))
	response, err := http.DefaultClient.Do(request)
	m.must(err)
	defer func() { _ = response.Body.Close() }()
	return string(must(io.ReadAll(response.Body)))
}

// end stops the service just before the operators stop, and reads the pool's log. It returns what the service said.
func (m *autoReplacement) end() string {
	m.sleepToSlot(duty.Slot(m.before.Slots - 4))
	m.must(m.service.Process.Signal(syscall.SIGTERM))
	if err := m.service.Wait(); err != nil {
		m.Errorf("pool serve: %v", err)
	}
	said := string(must(os.ReadFile(m.logFile)))
	m.Logf("pool serve said:\n%s", said)
	// With no guardian, this fetches the whole log into the cluster file, and can order nothing.
	splitkey(m.T, "", slices.Concat([]string{"pool", "resume"}, m.flags)...)

	report := m.held()
	m.Logf("%d of %d eligible duties landed, and %d lies were told",
		report.LandedEligible, report.Eligible, report.LiesTold)
	m.after = must(clusterfile.Load(filepath.Join(m.dir, "pool", folder.ClusterFile)))
	m.state = must(m.after.Verify(func() {}))
	m.byzantine = scenario.Faults(must(record.Faults.Load(m.dir))).Byzantine(m.before.SlotMS)
	for id := range m.byzantine {
		if !strings.Contains(m.log(id), cheat.Slander) {
			m.Errorf("operator %d accused nobody", id)
		}
	}
	if m.state.Rule == nil {
		m.Fatal("the log has no rule")
	}
	return said
}

// countMoved returns how many committees have lost operator 1, and fails if any other member has lost a seat.
func (m *autoReplacement) countMoved() (moved int) {
	for i, v := range m.state.InOrder() {
		first := v.Generations[0].Members
		left := slices.DeleteFunc(slices.Clone(first), func(id cluster.OperatorID) bool {
			return slices.Contains(v.Newest().Members, id)
		})
		if len(left) > 0 && !slices.Equal(left, []cluster.OperatorID{1}) {
			m.Errorf("validator %d went from %v to %v", i, first, v.Newest().Members)
		}
		if !m.after.Validators[i].Members.Has(1) && slices.Contains(first, 1) {
			moved++
		}
	}
	return moved
}

func TestMendingReplacesADeadOperatorBesideLiars(t *testing.T) {
	t.Parallel()
	m := startAutoReplacement(t, "mend-300-seats", 11, 30)
	m.sleepToSlot(10)
	if status := m.status(); !strings.Contains(status, "operator-1 seems dead") {
		t.Errorf("the status does not name the dead operator:\n%s", status)
	}
	m.sleepToSlot(80)
	status := m.status()
	t.Logf("pool status said:\n%s", status)
	for id := 4; id <= 30; id++ {
		name := fmt.Sprint("operator-", id)
		if strings.Contains(status, name+" seems dead") || strings.Contains(status, name+" was caught") {
			t.Errorf("the liars have put %s into the status", name)
		}
	}
	m.end()
	moved := m.countMoved()
	t.Logf("operator 1 was replaced in %d committees", moved)
	if moved < 300 {
		t.Errorf("that is under 300")
	}
	missed, _ := m.attendance()
	m.checkMoves(missed)
	m.checkErasure(m.vaults(len(m.state.Operators)))
}

func TestMendingReplacesNobodyWithAThirdOfThePoolDown(t *testing.T) {
	t.Parallel()
	m := startAutoReplacement(t, "mend-outage", 4, 20)
	m.sleepToSlot(32)
	status := m.status()
	t.Logf("pool status said:\n%s", status)
	if !strings.Contains(status, "10 of 30 operators do not answer. That is an outage, so NOBODY IS REPLACED") {
		t.Error("the status does not show the outage")
	}
	if page := m.page(); !strings.Contains(page, "The auto-replacer waits for the end of the outage") {
		t.Errorf("the page does not say what the auto-replacer waits for:\n%s", page)
	}
	if said := m.end(); !strings.Contains(said, "The auto-replacer waits for the end of the outage") {
		t.Error("the service did not see the outage")
	}
	if m.state.Rule.Leaver != 0 || m.countMoved() != 0 {
		t.Errorf("the log has a replacement for operator %d", m.state.Rule.Leaver)
	}
}

func TestMendingReplacesAProvedCheat(t *testing.T) {
	t.Parallel()
	m := startAutoReplacement(t, "mend-cheat", 2, 10)
	m.end()
	t.Logf("operator 1 was replaced in %d committees", m.countMoved())
	missed, _ := m.attendance()
	m.checkMoves(missed)
}
