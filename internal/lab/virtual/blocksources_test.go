package virtual_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Each node says that its payload pays as many gwei as its operator's number, which shows whose word was recorded.
func TestEachProposalsSourceAndValueAreRecorded(t *testing.T) {
	t.Parallel()
	for settings, source := range map[string]duty.PayloadSource{
		"build_ms: 0":                      duty.SourceLocal,
		"builder_share: 1":                 duty.SourceBuilder,
		"gloas_epoch: 0":                   duty.SourceLocal,
		"gloas_epoch: 0, builder_share: 1": duty.SourceBid,
	} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			scenario := "{slots: 14, slots_per_epoch: 8, proposal_share: 1, own_blocks: true, " + settings + "}"
			var dir string
			values := map[uint64]bool{}
			virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
				dir = n.Dir
				for _, o := range n.Operators(1, 2, 3, 4) {
					o.Nodes[0].Use(onBlocks(func(header http.Header, body []byte) []byte {
						header.Set("Eth-Execution-Payload-Value", fmt.Sprint(o.ID, "000000000"))
						return body
					}))
				}
				n.RunTo(13.95)
				for _, o := range n.Operators(1, 2, 3, 4) {
					for _, gwei := range checkBlockSources(t, o, source) {
						values[gwei] = true
						if source != duty.SourceBid && gwei != uint64(o.ID) {
							t.Errorf("operator %d has the value %d", o.ID, gwei)
						}
					}
				}
			})
			if len(values) < 4 { // each member has led once
				t.Errorf("the only values are %v", values)
			}
			for _, block := range must(record.Blocks.Load(dir)) {
				if source == duty.SourceBid {
					delete(values, block.Bid.Gwei+block.Bid.PaymentGwei)
				}
			}
			if source == duty.SourceBid && len(values) > 0 {
				t.Errorf("the chain has no bids of %v", values)
			}
		})
	}
}

// checkBlockSources holds an operator's totals and metrics to its list, and returns the known values of included blocks.
func checkBlockSources(t *testing.T, o *virtual.Operator, source duty.PayloadSource) (values []uint64) {
	var want tracker.SourceTotal
	status := o.Status()
	for _, p := range status.LatestProposals {
		if p.Fate != tracker.FateIncluded || p.Source != source {
			continue
		}
		want.Blocks++
		if p.Gwei != nil {
			values = append(values, *p.Gwei)
			want.Valued++
			want.Gwei += *p.Gwei
		}
	}
	if got := status.BlockSources; got[source] != want || want.Blocks < 4 {
		t.Errorf("operator %d counts %+v, and lists %+v", o.ID, got, status.LatestProposals)
	}
	for _, text := range []string{
		fmt.Sprintf("splitkey_blocks_total{source=%q} %d\n", source, want.Blocks),
		fmt.Sprintf("splitkey_blocks_valued_total{source=%q} %d\n", source, want.Valued),
		fmt.Sprintf("splitkey_block_value_gwei_total{source=%q} %d\n", source, want.Gwei),
	} {
		if !strings.Contains(o.Metrics(), text) {
			t.Errorf("operator %d does not say: %s", o.ID, text)
		}
	}
	return values
}
