package latenode

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// largeBlocks is a node whose blocks have 1,500 KiB.
type largeBlocks struct{ Node }

func (largeBlocks) BlockToHandOn(_ context.Context, _ duty.Slot, _ duty.Root, most int64) ([]byte, error) {
	const size = 1500 << 10
	if most < size {
		return nil, errors.New("the answer is too long")
	}
	return make([]byte, size), nil
}

func TestALargeBlockIsHandedOn(t *testing.T) {
	known.Bug(t, "M3113", "the fellow has got nothing")
	synctest.Test(t, func(t *testing.T) {
		frames := 0
		c := New(t.Context(), Config{Node: largeBlocks{}, Log: slog.New(slog.DiscardHandler), Send: func(id, []byte) { frames++ }})
		c.Head(2, rootOf(2))
		c.Frame(1, message{Slot: 2}.frame())
		if synctest.Wait(); frames == 0 {
			t.Error("the fellow has got nothing")
		}
	})
}
