package virtual_test

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// Each member's table has damage of its own. In the fourth, the others' damaged entries are false, with the right checksums.
func TestTablesThatAreAllDamagedMendEachOther(t *testing.T) {
	t.Parallel()
	virtual.Run(t, keyChange{"move", 4, true}.options(24), func(n *virtual.Network) {
		n.RunTo(2)
		sound := must(os.ReadFile(tablesOf(n.Operator(1))[0]))
		leaves := len(sound) / txmss.EntrySize
		for i, o := range n.Operators(firstFour...) {
			spoilt := bytes.Clone(sound)
			spoilt[(leaves-1-i)*txmss.EntrySize+100] ^= 1
			spoilt[i*txmss.EntrySize] ^= 1
			for other := 0; i == 3 && other < 3; other++ {
				forge(spoilt[other*txmss.EntrySize:][:txmss.EntrySize])
			}
			must(0, os.WriteFile(tablesOf(o)[0], spoilt, 0o600))
			o.Restart(time.Second)
		}
		n.RunTo(20)
		for _, o := range n.Operators(1, 2, 3) {
			if !bytes.Equal(must(os.ReadFile(tablesOf(o)[0])), sound) || slices.ContainsFunc(o.Status().IzarKeys, keymanager.IzarTrouble.IsOurLack) {
				n.T.Errorf("operator %d's table is not mended: %+v", o.ID, o.Status().IzarKeys)
			}
		}
	})
}

// forge changes an entry and keeps its checksum, by adding the checksum's polynomial.
func forge(entry []byte) {
	before := crc32.ChecksumIEEE(entry)
	binary.LittleEndian.PutUint64(entry, binary.LittleEndian.Uint64(entry)^(crc32.IEEE<<1|1))
	if crc32.ChecksumIEEE(entry) != before {
		panic("the checksum has changed")
	}
}

// The others are down, so the copy can come from nowhere else.
func TestATableThatWasFetchedBeforeAKillIsInstalled(t *testing.T) {
	t.Parallel()
	virtual.Run(t, keyChange{"move", 4, true}.options(12), func(n *virtual.Network) {
		n.RunTo(2)
		killAll(n, firstFour...)
		table := tablesOf(n.Operator(1))[0]
		must(0, os.Rename(table, table+".fetched"))
		startAll(n, 1)
		n.RunTo(8)
		expectIzarParts(n, 1, 1)
	})
}
