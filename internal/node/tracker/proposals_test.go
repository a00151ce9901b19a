package tracker

import (
	"maps"
	"testing"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestOnlyIncludedBlocksOfKnownValueAddUp(t *testing.T) {
	tracker := New(1, chain)
	for i, earnings := range []duty.Earnings{
		{Source: duty.SourceBid, Gwei: 100}, // is orphaned
		{Source: duty.SourceBid, Gwei: 7},
		{Source: duty.SourceLocal, Gwei: duty.UnknownGwei},
		{},
		{Source: duty.SourceBid, Gwei: 50}, // has not settled
	} {
		proposal := duty.Duty{Kind: duty.KindProposal, Slot: duty.Slot(32 + i), Validator: duty.ValidatorIndex(32 + i)}
		tracker.Settle([]engine.DutyTrace{{Duty: proposal, Done: true, Trace: &engine.TaskTrace{Earnings: earnings}}})
	}
	tracker.JudgeByChain(blocksIn(37, 36, 35, 34, 33, 31))

	want := map[duty.PayloadSource]SourceTotal{duty.SourceBid: {1, 1, 7}, duty.SourceLocal: {Blocks: 1}, duty.SourceUnknown: {Blocks: 1}}
	if got := tracker.Totals().Sources; !maps.Equal(got, want) {
		t.Errorf("the totals are %+v", got)
	}
	if latest := tracker.LatestProposals(); latest[0].Fate != FatePending || latest[4].Fate != FateMissed || *latest[4].Gwei != 100 {
		t.Errorf("the latest proposals are %+v", latest)
	}
	history := tracker.Duties(1, func(d duty.Duty, _ Outcome) bool { return d.Slot == 33 })
	if got := history[0].Payload.String(); got != "source bid, value 7 gwei" {
		t.Errorf("the duty's history says: %s", got)
	}
}
