package income

import (
	"context"
	"encoding/binary"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var loadsAPastState = regexp.MustCompile(`/states/\d|/rewards/|/duties/`)

// BenchmarkAnEpochOf40000Validators reads an epoch from the simulated chain, whose own work counts too, and saves its draft.
func BenchmarkAnEpochOf40000Validators(b *testing.B) {
	ctx, stop := context.WithCancel(b.Context())
	plan := &scenario.Plan{Scenario: *scenario.Default()}
	plan.Validators, plan.Slots, plan.SlotMS, plan.DeadlineMS, plan.SlotsPerEpoch = 0, 1<<20, 100, 60, 32
	plan.BlockMS, plan.SyncCommittee, plan.SyncPeriodEpochs = [2]int64{1, 2}, 20, 1
	cfg := chain.Config{Plan: plan, Cluster: new(cluster.Cluster), Dir: b.TempDir()}
	cfg.Cluster.Network = duty.Network{GenesisValidatorsRoot: duty.Root{1}, GenesisForkVersion: ethspec.GenesisVersion}
	listener, ended := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	go func() { ended <- chain.Serve(ctx, listener, cfg) }()
	defer func() { stop(); must(0, <-ended) }()
	lab := chain.NewClient(listener.Addr().String())
	must(lab.Start(ctx, time.Now().Add(-time.Second)))
	keys := make([]tbls.PublicKey, 40_000)
	for i := range keys {
		binary.BigEndian.PutUint64(keys[i][:], 1<<63|uint64(i))
	}
	indices := must(lab.Add(ctx, keys))

	var loads atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listener.Addr().String()})
	counting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if loadsAPastState.MatchString(r.URL.Path) {
			loads.Add(1)
		}
		proxy.ServeHTTP(w, r)
	}))
	defer counting.Close()
	r := &Reader{Node: must(beacon.New(counting.URL)), Drafts: must(disk.OS(b.TempDir()))}
	claim := must(r.Node.ReadClaims(ctx))
	r.Node.Require(claim.Network, claim.Spec)
	epoch := must(lab.Overview(ctx)).Epoch + chain.Lookahead + 1 // the first with seats in the sync committee
	must(lab.Finish(ctx))
	for must(r.Unsettled(ctx)) <= epoch {
		time.Sleep(time.Second)
	}
	for b.Loop() {
		income := must(r.Read(ctx, epoch, indices))
		if len(income.Validators) != len(indices) {
			b.Fatalf("%d validators", len(income.Validators))
		}
		must(0, r.save(&draft{Income: *income, Asked: indices}))
		b.ReportMetric(float64(len(must(r.Drafts.ReadFile(draftName(epoch, false))))), "draft-bytes")
		r.Forget(epoch)
	}
	b.ReportMetric(float64(loads.Load())/float64(b.N), "states/op")
}
