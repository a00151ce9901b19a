package chain

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/memnet"
)

func TestExecutionAPIFollowsTheScenario(t *testing.T) {
	const text = `validators: 4, operators: 4, committee_sizes: {4: 1}, slots: 40, slots_per_epoch: 4, slot_ms: 500, deadline_ms: 400,
		proposal_share: 0, empty_share: 0.2, events: [
		{at: 0, who: {ids: [2]}, do: late_block, lag_ms: 2000}, {at: 2, who: {ids: [3]}, do: fork},
		{at: 20, for: 4, who: {ids: [4]}, do: execution_down}, {at: 26, do: no_finality}]`
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		host := new(memnet.Network).Host(netip.MustParseAddr("10.0.0.1"))
		t.Cleanup(host.Close) // after the chain has ended, or it would find its listener closed
		b := newTestbedOn(t, text, ok(host.Listen("10.0.0.1:5052")))
		b.Client = b.Over(host)
		var nodes []*execution.Client
		for id := range uint32(5) {
			consensus := ok(beacon.NewWith(beacon.Seams{Sockets: host, Monotonic: func() time.Duration { return 0 }}, b.BeaconURL(id)))
			nodes = append(nodes, ok(execution.New(b.BeaconURL(id), execution.Config{Network: b.Cluster.Network, ChainID: consensus.ChainID, Sockets: host})))
		}
		payer := wallet.New(nodes[1], wallet.DeriveKey(nil, "payer"), wallet.Options{Poll: 100 * time.Millisecond})
		record := anchor.Append{Lane: anchor.Lane{1}}
		count := func(node int, at execution.Block) uint64 { return ok(nodes[node].Read(ctx, record.Lane, at)).Tip.Count }

		ok(payer.Land(ctx, record.Call()))
		if final := ok(nodes[1].Finalized(ctx)); final.Time != 0 || count(1, final) != 1 {
			t.Errorf("before genesis, the finalised block is %+v", final)
		}

		b.startNow(t)
		spec := SpecOf(b.Plan)
		spec.GenesisTime = uint32(b.chain.Genesis.Unix())
		clock := anchor.NewClock(spec)
		runTo := func(s duty.Slot) { time.Sleep(time.Until(b.chain.Start(b.world.first+s+1)) - ms(50)) }
		runTo(4)
		ok(payer.Land(ctx, record.Call()))

		runTo(20)
		head, final := ok(nodes[1].Head(ctx)), ok(nodes[1].Finalized(ctx))
		if want := b.world.canonicalAt(b.world.first + 20).slot; clock.Slot(head.Time) != want {
			t.Errorf("the head is of slot %d, want %d", clock.Slot(head.Time), want)
		}
		if want := b.world.canonicalAt(b.chain.FirstSlot(clock.Epoch(head.Time) - 2)).slot; clock.Slot(final.Time) != want || count(1, final) != 2 {
			t.Errorf("the finalised block is of slot %d, want %d with both records", clock.Slot(final.Time), want)
		}
		if late := ok(nodes[2].Head(ctx)); late.Number >= head.Number {
			t.Errorf("the late node has block %d of %d", late.Number, head.Number)
		}
		if forked := ok(nodes[3].Head(ctx)); forked.Hash == head.Hash || count(3, forked) != 1 {
			t.Errorf("the forked node has the head %+v", forked)
		}
		if ok(nodes[4].Head(ctx)); time.Since(b.chain.Start(b.world.first+24)).Truncate(ms(100)) != 0 {
			t.Errorf("the node that was down answered %v off its return", time.Since(b.chain.Start(b.world.first+24)))
		}

		runTo(31)
		stalled := ok(nodes[1].Finalized(ctx))
		if runTo(39); ok(nodes[1].Finalized(ctx)) != stalled {
			t.Error("a block was finalised under no_finality")
		}
	})
}
