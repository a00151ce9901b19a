package poolcli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// expect runs a row once. Its output must have some words.
func (t *table) expect(r row, words string) {
	t.T.Helper()
	if got := t.run(r.line, false); !t.isHealthy(r, got) || !strings.Contains(got.text, words) {
		t.T.Errorf("pool %s: want the code %q, %q and %q; got:\n%.2000s", r.line, r.code, r.want, words, got.text)
	}
}

func (t *table) stickNode() {
	slot, _ := t.Chain.SlotAt(time.Now())
	t.setFault(ledger.Fault{StuckAt: slot})
}

func TestAnUnreadLogIsNotTakenForANo(t *testing.T) {
	withTable(t, func(t *table) {
		t.stickNode()
		var id string
		t.Pool.Copy().Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			must(0, p.SetDelay(ctx, 720*time.Hour))
			must(0, p.AddWithdrawalAddress(ctx, duty.Address{6}))
			id = p.Waiting()[0].ID
			return nil, nil
		})
		t.expect(row{line: "cancel " + id + " GUARDIAN", code: cli.Behind, want: []string{"unread.#=1"}}, "execution node")
	})
}

func TestTheLoadIsReadFromTheLog(t *testing.T) {
	withTable(t, func(t *table) {
		definition := must(os.ReadFile(filepath.Join(t.Pool.Dir, folder.DefinitionFile)))
		must(0, os.WriteFile(filepath.Join(t.tmp, folder.DefinitionFile), definition, 0o600))
		t.addFlags("--dir", t.tmp)
		t.expect(row{line: "status --load --read-only", want: []string{"validators=2", "unread=<nil>"}}, "")
		t.setFault(ledger.Fault{Down: true})
		t.expect(row{line: "status --load --read-only", want: []string{"unread.#=1"}}, "These figures rest on 0 records")
	})
}

func TestANewHotKeySignsExitsThoughTheLogIsUnread(t *testing.T) {
	withTable(t, func(t *table) {
		t.stickNode()
		_, _ = t.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			ctx, interrupt := context.WithTimeout(ctx, 2*t.Chain.SlotLength) // after its block, and before finality
			defer interrupt()
			_, err := p.ReplaceHotKey(ctx, vault.Light)
			return nil, err
		})
		t.RunFor(4 * slotsPerEpoch * t.Chain.SlotLength)
		t.expect(row{line: "exit KEY1 --save TMP/1.json GUARDIAN", want: []string{"exits.0.state=saved"}}, "")
		t.setFault(ledger.Fault{Down: true})
		t.expect(row{line: "exit KEY2 --save TMP/2.json GUARDIAN", want: []string{"exits.0.state=saved"}}, "")
	})
}

func TestARebalanceNamesTheOperatorsThatItCouldNotReach(t *testing.T) {
	withTable(t, func(t *table) {
		t.Operator(5).Kill()
		t.expect(row{line: "rebalance GUARDIAN", code: cli.Incomplete, want: []string{"done=0", "unread.#=1"}}, "operator-5")
	})
}

func TestAnExitWhoseAnswerIsLostIsNotCalledRefused(t *testing.T) {
	withTable(t, func(t *table) {
		t.RunTo(slotsWithDuties)
		var isDead atomic.Bool
		t.Pool.Node.Use(virtual.On("/eth/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if strings.HasSuffix(r.URL.Path, "voluntary_exits") && r.Method == http.MethodPost {
				next.ServeHTTP(httptest.NewRecorder(), r)
				isDead.Store(true)
			}
			if isDead.Load() {
				panic(http.ErrAbortHandler)
			}
			next.ServeHTTP(w, r)
		}))
		t.expect(row{line: "exit KEY1 --yes GUARDIAN", code: cli.Incomplete, want: []string{"exits.0.state=unknown"}}, "MAY HAVE TAKEN")
	})
}

func TestReadersGoOnWhileTheStoreIsDown(t *testing.T) {
	withTable(t, func(t *table) {
		t.addFlags("--store", "postgres:///pool?host="+t.tmp)
		t.expect(row{line: "status --read-only", want: []string{"validators.#=2", "unread.#=1"}}, "WARNING: cannot reach the store")
		t.expect(row{line: "log", want: []string{"records=2", "unread.#=1"}}, "WARNING: cannot reach the store")
	})
}

func TestARequestForAllFindsValidatorsWhoseCertificatesTheFolderLacks(t *testing.T) {
	withTableIn(t, "gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0", func(t *table) {
		t.RunTo(2 * slotsPerEpoch)
		must(0, os.Rename(filepath.Join(t.Pool.Dir, izarkey.Dir), filepath.Join(t.tmp, izarkey.Dir)))
		t.expect(row{line: "request exit --all", want: []string{"transactions=2"}}, "")
		for _, member := range t.Operators(1, 2, 3) {
			member.Kill()
		}
		t.expect(row{line: "request exit --all", code: cli.Incomplete}, "LEAVES OUT 2 validators")
	})
}

func TestACreationFailsIfNoNodeSaysWhetherDepositsCount(t *testing.T) {
	withTable(t, func(t *table) {
		t.expect(row{line: "plan --validators 1"}, "")
		t.Pool.Node.Use(virtual.On("/config/spec", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(w, "down", http.StatusServiceUnavailable)
		}))
		_, err := t.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Create(ctx) })
		if _, records := t.spent(); err == nil || !strings.Contains(err.Error(), "still takes deposits") || records != 2 {
			t.T.Errorf("the log has %d records, want 2: %v", records, err)
		}
	})
}

func TestACommandSaysWhyItCouldNotConfirmWhatItNeeds(t *testing.T) {
	withTable(t, func(t *table) {
		t.expect(row{line: "delay 5m GUARDIAN"}, "")
		t.expect(row{line: "withdrawal-address ADDRESS GUARDIAN", want: []string{"waiting.#=1"}}, "")
		t.RunFor(5 * time.Minute)
		t.setFault(ledger.Fault{PoolIsFull: true})
		t.expect(row{line: "plan --validators 1 --withdrawal-address ADDRESS", code: cli.Failed}, "txpool is full")
	})
}

func TestARebalanceNeedsNoOperatorThatWasReplaced(t *testing.T) {
	withTable(t, func(t *table) {
		t.RunTo(slotsWithDuties)
		t.Operator(4).Kill()
		t.expect(row{line: "replace OP4 GUARDIAN", want: []string{"done=2"}}, "")
		t.expect(row{line: "rebalance GUARDIAN", want: []string{"done=0"}}, "")
	})
}
