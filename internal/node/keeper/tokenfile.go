package keeper

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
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
// For each peer, in the order of their ids, the file has its local id (4), its last token (48), its last from another keeper (48),
// and the time (8) of its first token from the last one's place. Before those comes a header of the same length: the id 0,
// `splitkey tokens`, the version 2 (1), and zeros. v0.4.0 wrote no header, and v0.3.1 no times either.
// The file is overwritten in place and has no checksum, since only a token's maker can check it, and ignores a damaged one.

const (
	untimedSize = 4 + 2*len(token{})
	heldSize    = untimedSize + 8

	tokensMagic   = "\x00\x00\x00\x00splitkey tokens"
	tokensVersion = 2

	// saveGap keeps a peer that sends many tokens from wearing out the disk.
	saveGap = time.Second
)

// Load takes the tokens that Keep has saved in a file, in this release or an earlier one. Call it before the first frame.
func (t *Tokens) Load(path string) error {
	saved, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	size := heldSize
	if rest, hasHeader := bytes.CutPrefix(saved, []byte(tokensMagic)); hasHeader && len(saved) >= heldSize {
		if rest[0] != tokensVersion {
			return fmt.Errorf("%s has version %d, which only a later release reads", path, rest[0])
		}
		saved = saved[heldSize:]
	} else if idsRise(saved, untimedSize) && !idsRise(saved, heldSize) {
		size = untimedSize
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; len(saved) >= size; saved = saved[size:] {
		held := heldTokens{last: token(saved[4:]), other: token(saved[4+len(token{}):])}
		held.movedAt = held.last.time() // the latest that it can have moved, so it waits no less
		if size == heldSize {
			held.movedAt = int64(binary.BigEndian.Uint64(saved[untimedSize:]))
		}
		t.peers[cluster.OperatorID(binary.BigEndian.Uint32(saved))] = held
	}
	return err
}

// idsRise reports whether a file with no header is made of records of some size.
func idsRise(saved []byte, size int) bool {
	var last uint32
	for record := range slices.Chunk(saved, size) {
		if len(record) < size || binary.BigEndian.Uint32(record) <= last {
			return false
		}
		last = binary.BigEndian.Uint32(record)
	}
	return true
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
	if len(t.peers) == 0 {
		return nil
	}
	all = make([]byte, heldSize)
	all[copy(all, tokensMagic)] = tokensVersion
	for _, peer := range slices.Sorted(maps.Keys(t.peers)) {
		held := t.peers[peer]
		all = append(append(binary.BigEndian.AppendUint32(all, uint32(peer)), held.last[:]...), held.other[:]...)
		all = binary.BigEndian.AppendUint64(all, uint64(held.movedAt))
	}
	return all
}

// overwrite makes no temporary file, since one that vanishes fails a copy of the running operator's folder.
func overwrite(path string, contents []byte) error {
	if err := disk.CheckInPlace(path); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(disk.WriteSynced(file, contents), file.Truncate(int64(len(contents))), file.Close())
}
