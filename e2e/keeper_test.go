package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestScriptARestartNeedsNoPerson(t *testing.T) {
	s := awaitScript(t, "restart-without-a-person.sh")
	s.run()
}

// Without finality, each of these absences over an epoch's start would lock the committee out for good.
func TestKeepersAndTPMsProveTheStartsOfAWholeCommittee(t *testing.T) {
	t.Parallel()
	r := committee(t, `
validators: 8
slots: 22
tpm_share: 1
events:
  - {at: 0, do: no_finality}
  - {at: 3.5, for: 1, who: all, do: kill, only: worker}
  - {at: 7.2, for: 2.3, who: all, do: pause, only: worker}
  - {at: 15.5, for: 1, who: all, do: kill, disk: power_loss}
`)
	r.await("operators/1/keeper-pid")
	if report := r.held(); report.LandedPossible != report.Possible {
		t.Errorf("%d of %d possible duties landed", report.LandedPossible, report.Possible)
	}
	if log := r.log(1); strings.Count(log, "(tpm)") < 3 {
		t.Errorf("want three starts that the TPM proves:\n%s", log)
	}
}

// With no TPM, that holds for a gap of under two seconds over an epoch's start, and for any that begins after it.
func TestKeepersAloneProveTheStartsOfAWholeCommittee(t *testing.T) {
	t.Parallel()
	r := committee(t, `
validators: 8
slots: 16
events:
  - {at: 0, do: no_finality}
  - {at: 3.8, for: 0.3, who: all, do: kill, only: worker}
  - {at: 8.25, for: 2, who: all, do: pause, only: worker}
`)
	r.await("operators/1/keeper-pid")
	if report := r.held(); report.LandedPossible != report.Possible {
		t.Errorf("%d of %d possible duties landed", report.LandedPossible, report.Possible)
	}
	if log := r.log(1); strings.Count(log, "(keeper)") < 2 {
		t.Errorf("want two starts that the keeper proves:\n%s", log)
	}
}

func TestARestartOfAWholeCommitteeMissesASlotAtMost(t *testing.T) {
	t.Parallel()
	const dutiesInASlot = 3
	r := plain(t, "validators: 8\nslots: 16\nevents: [{at: 0, do: no_finality}]\n")
	r.await("cluster.json")
	clock := r.cluster()
	for _, slot := range []int64{3, 9} { // the first of them waits for the next epoch
		time.Sleep(time.Until(time.UnixMilli(clock.StartMS(clock.FirstSlot) + slot*clock.SlotMS)))
		var commands sync.WaitGroup
		for id := uint32(1); id <= 4; id++ {
			commands.Go(func() {
				output, code := splitkey(t, "", "restart", "--dir", record.OperatorDir(r.dir, id))
				if code != 0 || strings.Contains(output, "not proven") {
					t.Errorf("splitkey restart, exit %d:\n%s\nThe operator's log:\n%s", code, output, r.logWithStacks(id))
				}
			})
		}
		commands.Wait()
	}
	_ = r.cmd.Wait() // the audit knows nothing of the restarts, and would not excuse a slot
	report, err := record.ReportFile.Load(r.dir)
	r.must(err)
	t.Logf("%d of %d duties landed", report.Landed, report.Duties)
	if report.Duties-report.Landed > 2*dutiesInASlot || report.Slashable > 0 || strings.Contains(r.output.String(), "FAILURE") {
		t.Errorf("two restarts have cost more than two slots:\n%s", &r.output)
	}
}

// logWithStacks ends an operator's worker, which first writes to its log where each goroutine stands.
func (r *run) logWithStacks(id uint32) string {
	text, _ := os.ReadFile(filepath.Join(record.OperatorDir(r.dir, id), operator.RunDir, keeper.PIDFile)) // it may have no worker
	if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && syscall.Kill(pid, syscall.SIGQUIT) == nil {
		time.Sleep(time.Second)
	}
	return r.log(id)
}

// workerOf returns the id of the process that runs an operator.
func (s *stage) workerOf(name string) int {
	return must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(s.path(name, operator.RunDir, keeper.PIDFile)))))))
}
