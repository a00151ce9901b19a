package ceremony

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var histories = flag.Uint64("histories", 8, "how many histories TestNoLiesAndRestoresSpoilAKey draws")

// history is a committee with a liar, whose files go back and forth between all states that they have had.
type history struct {
	*committee
	random *rand.Rand
	liar   txmss.Seat
	images [4][]map[string][]byte

	masks       map[xmss.Value]txmss.Keys   // by each charter's parameter
	entries     map[maskUse]string          // that any member has kept
	firstLeaves map[string]manifest.Digest  // the table that has each
	pledged     [4]map[manifest.Digest]bool // by any image
}

// maskUse names one leaf's masks.
type maskUse struct {
	salt [32]byte
	leaf int
}

func TestNoLiesAndRestoresSpoilAKey(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Hour) // a bubble must end with no timer's goroutine left
				h := &history{
					committee: newCommittee(t, 2*batchLeaves), random: rand.New(rand.NewPCG(seed, 0)), liar: txmss.Seat(seed % 4),
					masks: map[xmss.Value]txmss.Keys{}, entries: map[maskUse]string{}, firstLeaves: map[string]manifest.Digest{},
					pledged: [4]map[manifest.Digest]bool{{}, {}, {}, {}},
				}
				h.play(seed%3 > 0)
			})
		})
	}
}

func (h *history) play(restoresHonest bool) {
	h.look()
	for range 10 {
		h.meet(h.drawLie())
		h.look()
		for seat := range txmss.Seat(4) {
			if (restoresHonest || seat == h.liar) && h.random.IntN(4) == 0 {
				h.restore(seat, h.random.IntN(len(h.images[seat])), h.random.IntN(3) == 0)
			}
		}
		if age := h.random.IntN(len(h.images[0])); restoresHonest && h.random.IntN(3) == 0 {
			h.restoreAll(age)
		}
		if h.restart(); restoresHonest && h.random.IntN(3) == 0 {
			h.tearBeforePledges()
		}
	}
	signed := map[manifest.Digest]bool{}
	for seat, digests := range h.pledged {
		if txmss.Seat(seat) != h.liar {
			maps.Copy(signed, digests)
		}
	}
	if len(signed) > 1 && !restoresHonest {
		h.Errorf("honest members with intact disks have signed %d certificates", len(signed))
	}
	h.Logf("%d charters, %d whole tables, %d signed", len(h.masks), len(h.firstLeaves), len(signed))
	h.restoreAll(0)
	h.restart()
	h.finish(nil)
}

// drawLie has the liar change or withhold one message, towards some of the others. Most come late in a meeting, or never.
func (h *history) drawLie() tamper {
	victims, withholds, bit := txmss.Seats(1+h.random.IntN(15)), h.random.IntN(2) == 0, h.random.Int()
	onStream, wrong := parties, h.random.IntN(1+h.random.IntN(60))
	if h.random.IntN(3) == 0 {
		onStream, wrong = h.random.IntN(2), []int{0, 1, 2, 71, 72, 73, 74}[h.random.IntN(7)]
	}
	return func(from, to txmss.Seat, stream, nth int, payload []byte) bool {
		if from != h.liar || !victims.Has(to) || stream != onStream || nth != wrong {
			return true
		}
		payload[bit/8%len(payload)] ^= 1 << (bit % 8)
		return !withholds
	}
}

func (h *history) restoreAll(age int) {
	for seat := range txmss.Seat(4) {
		h.restore(seat, age, false)
	}
}

// tearBeforePledges takes all members back to just before they signed, and cuts the end off one table.
func (h *history) tearBeforePledges() {
	for _, m := range h.members {
		must(0, m.update(func(r *record) { r.Pledged = false }))
	}
	if err := os.Truncate(h.members[h.random.IntN(4)].TablePath(), (batchLeaves+1)*txmss.EntrySize); !errors.Is(err, fs.ErrNotExist) {
		must(0, err)
	}
}

// restore puts an image back. A mixed one has each file from another time, as a copy of a running member may.
func (h *history) restore(seat txmss.Seat, age int, mixed bool) {
	for _, name := range []string{recordFile, tableFile, marksFile} {
		if mixed {
			age = h.random.IntN(len(h.images[seat]))
		}
		must(0, os.WriteFile(filepath.Join(h.members[seat].Dir, name), h.images[seat][age][name], 0o600))
	}
}

// look takes an image of each member, and checks all that the members would go on from.
func (h *history) look() {
	for seat, m := range h.members {
		image := map[string][]byte{}
		for _, name := range []string{recordFile, tableFile, marksFile} {
			var err error
			if image[name], err = os.ReadFile(filepath.Join(m.Dir, name)); !errors.Is(err, fs.ErrNotExist) {
				must(0, err)
			}
		}
		h.images[seat] = append(h.images[seat], image)
		if r := m.stored(); r.Charter != nil {
			masks := maps.Clone(r.Charter.Masks)
			maps.Copy(masks, h.masks[r.Charter.parameter()])
			if h.masks[r.Charter.parameter()] = masks; r.Pledged {
				h.pledged[seat][r.Charter.whole()] = true
			}
		}
	}
	for _, m := range h.members {
		if c := m.stored().Charter; c != nil {
			h.checkBatches(m, c)
		}
	}
}

// checkBatches wants sound chains in each batch that a member counts as its own, and no mask on two rows.
func (h *history) checkBatches(m *Member, c *chartered) {
	b := must(m.openBatches(c))
	hashes, table := must(b.hashes(h.Context())), h.table(int(m.seat))
	must(0, b.close())
	for leaf, entry := range slices.Collect(slices.Chunk(table, txmss.EntrySize)) {
		if hashes[leaf/batchLeaves] == (batchHash{}) {
			continue
		}
		use := maskUse{[32]byte(entry), leaf}
		if earlier, seen := h.entries[use]; seen && earlier != string(entry) {
			h.Fatalf("two rows of leaf %d have the same masks", leaf)
		} else if !seen {
			h.entries[use] = string(entry)
			h.unmask(slices.Clone(entry), h.masks[c.parameter()], c.parameter(), leaf)
		}
	}
	if c.whole() == (manifest.Digest{}) || CheckTable(&c.Draft, m.TablePath()) != nil {
		return
	}
	first := string(table[:txmss.EntrySize])
	if other, seen := h.firstLeaves[first]; seen && other != c.whole() {
		h.Fatal("two keys share the leaf of the proof of possession")
	}
	h.firstLeaves[first] = c.whole()
}

// A member that has signed takes part in no other run, so all leaves would be lost.
func TestNobodySignsForATableThatItHasLost(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 1)
	c.finish(nil)
	for _, m := range c.members {
		must(0, errors.Join(m.update(func(r *record) { r.Pledged = false }), os.Remove(m.TablePath())))
	}
	c.restart()
	c.finish(nil)
}
