package virtual_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// With every route of two members cut, no way round is left, whatever an operator tries.
func TestCutRoutesStopACommitteeUntilTheyAreMended(t *testing.T) {
	t.Parallel()
	const halves = `{slots: 16, slots_per_epoch: 8, events: [{at: 2.9, for: 3, who: {ids: [1, 2]}, do: cut, peers: {ids: [3, 4]}}]}`
	virtual.Run(t, virtual.Options{Scenario: halves}, func(n *virtual.Network) {
		n.ExpectAllLanded(0, 3)
		n.ExpectNoneLanded(3, 6)
		n.ExpectAllLanded(7, 16)
	})
}

func TestSlowAndFrozenNodesHoldRequests(t *testing.T) {
	t.Parallel()
	const nodes = `{slots: 8, slots_per_epoch: 8, events: [{at: 1, for: 1, who: {ids: [1]}, do: slow_node, delay_ms: 600},
		{at: 3, for: 2, who: {ids: [1]}, do: frozen_node, freeze_ms: 3500}]}`
	virtual.Run(t, virtual.Options{Scenario: nodes}, func(n *virtual.Network) {
		for _, c := range []struct {
			at     float64
			wantMS int64
		}{{0.5, 0}, {1.5, 600}, {2.1, 0}, {3.125, 2000}, {3.5, 0}, {4, 3500}, {5, 0}} {
			n.RunTo(c.at)
			began := time.Now()
			askNode(n, 1, http.MethodGet, "/eth/v1/node/health", "", nil)
			if took := time.Since(began).Milliseconds(); took != c.wantMS {
				n.T.Errorf("at slot %v the node took %d ms, want %d", c.at, took, c.wantMS)
			}
		}
	})
}

func TestOnlyANodeWithLateGossipGainsByAHandedBlock(t *testing.T) {
	t.Parallel()
	for fork, keys := range map[string]string{
		"fulu": "", "gloas": "gloas_epoch: 0,", "heze": "gloas_epoch: 0, heze_epoch: 0,", "izar": "gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0,",
	} {
		t.Run(fork, func(t *testing.T) {
			t.Parallel()
			text := `{` + keys + `validators: 4, slots: 4, slots_per_epoch: 4, proposal_share: 0, events: [
				{at: 1.9, for: 1, who: {ids: [2]}, do: isolate, direction: both},
				{at: 2, for: 1, who: {ids: [2, 3]}, do: late_gossip, lag_ms: 5000}, {at: 2, for: 1, who: {ids: [3]}, do: late_block, lag_ms: 2000}]}`
			imported := map[uint32]record.Import{}
			var dir string
			var start time.Time
			virtual.Run(t, virtual.Options{Scenario: text}, func(n *virtual.Network) {
				n.RunTo(2)
				dir, start = n.Dir, time.Now()
				block := askNode(n, 1, http.MethodGet, "/eth/v2/beacon/blocks/head", fork, nil)
				if fork == "fulu" { // the contents: the block, no proofs and no blobs
					end := uint32(12 + len(block))
					offsets, _ := binary.Append(nil, binary.LittleEndian, []uint32{12, end, end})
					block = append(offsets, block...)
				}
				askNode(n, 3, http.MethodPost, "/eth/v2/beacon/blocks", fork, block)
				askNode(n, 2, http.MethodPost, "/eth/v2/beacon/blocks", fork, block)
			})
			err := record.Imports.Each(dir, func(i record.Import) {
				if after := i.AtMS - start.UnixMilli(); after >= 0 && after < 12_000 {
					imported[i.Operator] = record.Import{AtMS: after, GossipMS: i.GossipMS - start.UnixMilli()}
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			// Node 3 answers after 100 ms, but keeps its other lag. Node 2 is handed the block then.
			if two, three := imported[2], imported[3]; two.AtMS/10 != 20 || two.GossipMS != 5000 || three.AtMS != 2000 || three.GossipMS != 7000 {
				t.Errorf("the nodes imported the block at %+v", imported)
			}
		})
	}
}

// askNode sends and accepts SSZ.
func askNode(n *virtual.Network, id uint32, method, path, fork string, body []byte) []byte {
	n.T.Helper()
	request, err := http.NewRequestWithContext(n.T.Context(), method, n.Operator(id).Nodes[0].URL+path, bytes.NewReader(body))
	if err != nil {
		n.T.Fatal(err)
	}
	const ssz = "application/octet-stream"
	request.Header = http.Header{"Accept": {ssz}, "Content-Type": {ssz}, "Eth-Consensus-Version": {fork}}
	answer, err := (&http.Client{Transport: sockets.Transport(n.Pool.Seams().Sockets)}).Do(request)
	if err != nil {
		n.T.Fatal(err)
	}
	defer func() { _ = answer.Body.Close() }()
	text, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode != http.StatusOK {
		n.T.Fatalf("%s %s at node %d: %s %.200s, %v", method, path, id, answer.Status, text, err)
	}
	return text
}

// Two members are dead for the second of two epochs, and a third one's node is frozen for each slot's first 5 s in both.
func TestTheReportSetsThePoolsIncomeBesidePlainClients(t *testing.T) {
	t.Parallel()
	const text = `{slots: 16, slots_per_epoch: 8, proposal_share: 1, events: [{at: 8, who: {ids: [1, 2]}, do: kill},
		{at: 0, who: {ids: [3]}, do: frozen_node, freeze_ms: 5000}]}`
	income := virtual.Run(t, virtual.Options{Scenario: text}, nil).Report.Income
	const fine = 40.0 / 54
	for name, c := range map[string][2]float64{
		"the pool's blocks":           {income.Blocks.Pool.Earned, 8},
		"plain clients' blocks":       {income.Blocks.Plain.Earned, 8*0.75 + 8*0.25},
		"the pool's attestations":     {income.Attestations.Pool.Earned, 8 - 8*fine},
		"plain clients' attestations": {income.Attestations.Plain.Earned, 8 + 8*(0.5-0.5*fine)},
		"the pool's share":            {income.PoolShare, 0.19*0.5 + 0.81*(0.5-0.5*fine)},
	} {
		if math.Abs(c[0]-c[1]) > 1e-9 {
			t.Errorf("%s: %v, want %v", name, c[0], c[1])
		}
	}
}
