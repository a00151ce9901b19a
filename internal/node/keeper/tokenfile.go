package keeper

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Layout: The peers' tokens (`peers.tokens`)
//
// For each peer the file has its local id (4), its last token (48), its last from another keeper (48), and the time (8) of
// its first token from the last one's place.
// The file is overwritten in place and has no checksum, since only a token's maker can check it, and ignores a damaged one.

const (
	heldSize = 4 + 2*len(token{}) + 8
	// saveGap keeps a peer that sends many tokens from wearing out the disk.
	saveGap = time.Second
)

// Load takes the tokens that Keep has saved in a file. Call it before the first frame.
func (t *Tokens) Load(path string) error {
	saved, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; len(saved) >= heldSize; saved = saved[heldSize:] {
		t.peers[cluster.OperatorID(binary.BigEndian.Uint32(saved))] = heldTokens{
			token(saved[4:]), token(saved[4+len(token{}):]), int64(binary.BigEndian.Uint64(saved[heldSize-8:])),
		}
	}
	return err
}

// Keep saves the peers' tokens in a file whenever they have changed, until ctx ends.
func (t *Tokens) Keep(ctx context.Context, path string, failed func(error)) {
	var saved []byte
	for running := true; running; wait.Sleep(ctx, saveGap) {
		running = wait.ForSignal(ctx, t.changed) && ctx.Err() == nil
		held := t.encode()
		if slices.Equal(held, saved) {
			continue
		}
		if err := overwrite(path, held); err != nil {
			failed(err)
			continue
		}
		saved = held
	}
}

func (t *Tokens) encode() (all []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, peer := range slices.Sorted(maps.Keys(t.peers)) {
		held := t.peers[peer]
		all = append(append(binary.BigEndian.AppendUint32(all, uint32(peer)), held.last[:]...), held.other[:]...)
		all = binary.BigEndian.AppendUint64(all, uint64(held.movedAt))
	}
	return all
}

// overwrite makes no temporary file, since one that vanishes fails a copy of the running operator's folder.
func overwrite(path string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(disk.WriteSynced(file, contents), file.Close())
}
