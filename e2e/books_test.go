package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/reconcile"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

// bookkeeping is a run with `pool serve` beside it.
type bookkeeping struct {
	*run
	flags   []string
	service *exec.Cmd
}

func (b *bookkeeping) pool(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(b.Context(), filepath.Join(bin, "splitkey"), append(append([]string{"pool"}, args...), b.flags...)...)
	cmd.Stderr = b.Output()
	return cmd
}

func (b *bookkeeping) serve() {
	b.service = b.pool("serve", "--listen", "127.0.0.1:0")
	b.must(b.service.Start())
}

func (b *bookkeeping) end(signal syscall.Signal) {
	b.must(b.service.Process.Signal(signal))
	if err := b.service.Wait(); err != nil && signal != syscall.SIGKILL {
		b.Errorf("pool serve: %v", err)
	}
}

func TestPoolReportEqualsTheChainsBooksThoughTheServiceIsKilled(t *testing.T) {
	t.Parallel()
	const file = "testdata/books.yaml"
	b := &bookkeeping{run: start(t, file, "--keys", "dkg")}
	b.awaitKeys(file)
	cluster := b.cluster()
	sleepTo := func(slot float64) {
		time.Sleep(time.Until(time.UnixMilli(cluster.StartMS(cluster.FirstSlot) + int64(slot*float64(cluster.SlotMS)))))
	}
	config := must(operator.LoadConfig(filepath.Join(record.OperatorDir(b.dir, 2), operator.ConfigFile)))
	host := must(url.Parse(config.Beacon[0])).Host
	lab := chain.NewClient(host)
	b.flags = []string{"--dir", filepath.Join(b.dir, "pool"), "--beacon", "http://" + host}

	sleepTo(1)
	b.serve()
	if output, code := splitkey(t, "", append([]string{"pool", "replace", "operator-1"}, b.poolFlags("http://"+host)...)...); code != 0 {
		t.Errorf("pool replace: %s", output)
	}
	// The node follows a branch over the edge of an epoch. The service dies with its drafts, and is away until they are final.
	sleepTo(41.9)
	b.must(lab.Diverge(t.Context(), true))
	sleepTo(47.5)
	b.end(syscall.SIGKILL)
	b.must(lab.Diverge(t.Context(), false))
	sleepTo(56.5)
	for range 12 { // it dies again and again while it catches up
		b.serve()
		time.Sleep(rand.N(300 * time.Millisecond))
		b.end(syscall.SIGKILL)
	}
	b.serve()
	sleepTo(61.3)
	b.end(syscall.SIGTERM)
	b.serve()
	sleepTo(69)
	b.end(syscall.SIGKILL)

	// With no old states, a report can hold only what the service has saved.
	b.must(lab.Prune(t.Context(), true))
	first := cluster.Chain().EpochOf(cluster.FirstSlot)
	books := must(lab.Books(t.Context(), first, first+12))
	for _, by := range accounts.Groupings {
		var report accounts.Report
		text, err := b.pool("report", "--json", "--by", string(by), "--from", fmt.Sprint(first), "--to", fmt.Sprint(first+12)).Output()
		if err != nil || json.Unmarshal(text, &report) != nil {
			t.Fatalf("pool report: %v\n%s", err, text)
		}
		b.must(reconcile.Check(&report, books))
		for _, source := range accounts.BlockSources {
			if report.Total.Figures[source.Value] == 0 {
				t.Errorf("no %s block has paid anything", source.Source)
			}
		}
		if by == accounts.ByOperator && len(report.Rows) != 5 {
			t.Errorf("%d operators have a row, and the one that left must keep its own", len(report.Rows))
		}
		t.Logf("by %s: %d rows, %d gwei", by, len(report.Rows), report.Total.Figures.Total())
	}
	b.held()
}
