package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/released"
)

const apiToken = "a-token-that-is-only-for-this-test"

// Each order has a size of its own, so a file's length says whose it is.
func TestScriptAPoolFinishesWhatTheThirdReleaseHasLeft(t *testing.T) {
	old := released.Third
	f := newFleetWithNoKeys(t, old)
	ports := must(machine.ReservePorts(1))
	defer ports.Close()
	api := "http://" + ports.Addresses[0] + "/v1/"
	serve := []string{"serve", "--listen", ports.Addresses[0], "--api-token-file", "api.token"}
	f.ok(disk.Save(f.path("api.token"), []byte(apiToken)))
	f.pool(old, "plan", "--validators", "1")
	f.guarded(old, "create")
	f.devnet("deposit", f.path("tidewell", "deposits", "1", "deposit_data.json"))
	f.guarded(old, "delegate", "--validators", "9", "--for", "1h")

	f.pool(old, "plan", "--validators", "2", "--batch", "dealt")
	f.launchPool(old, "create", "--batch", "dealt")
	f.killPoolAt("the switches of 2 validators")
	f.pool(old, "plan", "--validators", "3", "--batch", "ordered")
	f.launchPool(old, "create", "--batch", "ordered")
	f.killPoolAt("a mandate to create 3 validators")
	f.launchPool(old, serve...)
	var job struct{ ID, State string }
	f.eventually("the job is queued", func() bool { return askAPI(api+"validators", `{"count": 4}`, &job) })
	f.killPoolAt("a mandate to create 4 validators")
	f.pool(old, "plan", "--validators", "5", "--batch", "drafted")
	f.signDraft(old, "create.json", "create")
	f.signDraft(old, "exit.json", "exit", f.overview().Validators[0].PublicKey.String(), "--save", "exits.json")

	f.restart(released.Fourth, released.Operators...)
	f.pool(thisRelease, "apply", "create.json")
	f.expectDepositFiles(1, 5)
	f.restart(thisRelease, "alice", "bob")
	f.pool(thisRelease, "create", "--batch", "ordered")
	f.expectDepositFiles(1, 5, 3)
	f.launchPool(thisRelease, serve...)
	f.eventually("the job is done", func() bool { return askAPI(api+"jobs/"+job.ID, "", &job) && job.State == "done" })
	var handedOut []deposit.Data
	if askAPI(api+"jobs/"+job.ID+"/deposits", "", &handedOut); len(handedOut) != 4 {
		f.Errorf("the job hands out %d deposits", len(handedOut))
	}
	f.kill("pool")
	for _, batch := range []string{"dealt", "ordered", "drafted"} {
		f.pool(thisRelease, "create", "--batch", batch)
	}
	f.pool(thisRelease, "resume")
	f.expectDepositFiles(1, 5, 3, 4, 2)

	if out, err := f.try(thisRelease, "splitkey", "pool", "apply", "exit.json", "--yes", "--dir", "tidewell"); err == nil || !strings.Contains(out, "--send") {
		f.Errorf("a draft that does not say what becomes of its exits gives %v:\n%s", err, out)
	}
	f.pool(thisRelease, "apply", "exit.json", "--save", "exits.json")
	must(os.Stat(f.path("exits.json")))
}

func (f *fleet) launchPool(release string, args ...string) {
	f.launch(release, "pool", slices.Concat([]string{"splitkey", "pool"}, args, []string{"--dir", "tidewell"})...)
}

func (f *fleet) killPoolAt(entry string) {
	f.Helper()
	f.awaitLine("alice", entry)
	f.kill("pool")
}

func (f *fleet) signDraft(release, file string, args ...string) {
	f.Helper()
	if out, _ := f.try(release, slices.Concat([]string{"splitkey", "pool"}, args, []string{"--dir", "tidewell", "--draft", file})...); !strings.Contains(out, "pool sign") {
		f.Fatalf("there is no draft:\n%s", out)
	}
	f.do(release, slices.Concat([]string{"splitkey", "pool", "sign", file, "--yes"}, guardianFlags)...)
}

// expectDepositFiles takes the lengths of all files of fresh deposits, in their order.
func (f *fleet) expectDepositFiles(want ...int) {
	f.Helper()
	var lengths []int
	seen := map[tbls.PublicKey]bool{}
	for _, path := range must(filepath.Glob(f.path("tidewell", "deposits", "*", "*.json"))) {
		var all []deposit.Data
		f.ok(json.Unmarshal(must(os.ReadFile(path)), &all))
		for _, d := range all {
			if f.ok(d.Verify()); seen[d.PublicKey] || filepath.Base(path) != "deposit_data.json" {
				f.Errorf("%s has a deposit that is not fresh", path)
			}
			seen[d.PublicKey] = true
		}
		lengths = append(lengths, len(all))
	}
	if !slices.Equal(lengths, want) {
		f.Fatalf("the files have %v deposits, want %v", lengths, want)
	}
}

// askAPI posts the body if there is one, and reports whether the service has answered well.
func askAPI(url, body string, answer any) bool {
	request := must(http.NewRequest(map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""], url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+apiToken)
	request.Header.Set("Idempotency-Key", "the-job")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	return err == nil && response.StatusCode < http.StatusMultipleChoices && json.Unmarshal(text, answer) == nil
}
