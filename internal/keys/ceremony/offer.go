package ceremony

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/mpc"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A member that has signed takes part in no other run. So one that is back from a disk without the table cannot have it made
// again, and gets a copy instead. The table is public, and that member's secrets are all in its charter.
// It takes only a table that f+1 members show, of whom one is honest.

// offering returns what a member announces in the place of its order, to offer its table. A member on v0.3.0 ends such a
// meeting, so no two in a row have an offer.
func offering(order manifest.Digest) manifest.Digest {
	return sha256.Sum256(append([]byte("splitkey ceremony: we offer our table"), order[:]...))
}

// tableOffer is a table that one seat sends to those that lack it.
type tableOffer struct {
	whole manifest.Digest // see chartered.whole
	from  txmss.Seat
	to    []txmss.Seat
}

// takeOffer puts the order back into the announcements that offer a table. It returns the first offer that counts, or nil.
func takeOffer(heard *[txmss.Members][]byte, order manifest.Digest) (first *tableOffer) {
	mark := offering(order)
	for seat := range txmss.Seat(txmss.Members) {
		rest, offers := bytes.CutPrefix(heard[seat], mark[:])
		if !offers {
			continue
		}
		heard[seat] = slices.Concat(order[:], rest)
		offer := &tableOffer{whole: manifest.Digest(heard[seat][len(rest):]), from: seat}
		for other := range txmss.Seat(txmss.Members) {
			if !bytes.HasSuffix(heard[other], offer.whole[:]) {
				offer.to = append(offer.to, other)
			}
		}
		const fewestShowing = 2
		if first == nil && offer.whole != (manifest.Digest{}) && txmss.Members-len(offer.to) >= fewestShowing {
			first = offer
		}
	}
	return first
}

// passTable does our part of an offer, if we have one.
func (g *meeting) passTable(offer *tableOffer) error {
	pieces := int(g.order.Leaves)*txmss.EntrySize/pieceSize + 1
	g.stall.Reset(stallLimit + time.Duration(len(offer.to)*pieces)*pieceTime)
	for _, seat := range offer.to {
		if g.seat == seat {
			return g.takeTable(offer)
		}
		if g.seat == offer.from {
			if err := g.giveTable(seat); err != nil {
				return err
			}
		}
	}
	return nil
}

func (g *meeting) giveTable(to txmss.Seat) error {
	table, err := os.Open(g.TablePath())
	if err != nil {
		return err
	}
	hash := g.stored().Charter.Draft.Table
	_, err = io.Copy(g.conns[to].Stream(0), io.MultiReader(bytes.NewReader(hash[:]), table))
	return cmp.Or(err, table.Close())
}

// takeTable keeps our own batches until it has checked the whole copy.
func (g *meeting) takeTable(offer *tableOffer) error {
	conn, charter, partial := g.conns[offer.from], g.stored().Charter, g.TablePath()+partSuffix
	named := charter.Draft
	if _, err := io.ReadFull(conn.Stream(0), named.Table[:]); err != nil {
		return err
	}
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = cmp.Or(receiveTable(conn, &named, file, 0, nil), file.Close()); err == nil {
		charter, err = g.withTableAt(charter, partial)
	}
	if err == nil && charter.whole() != offer.whole {
		err = fmt.Errorf("%w: %s has sent another table than it has shown", mpc.ErrLie, g.Names[offer.from])
	}
	if err != nil {
		return errors.Join(err, os.Remove(partial))
	}
	if err := os.Rename(partial, g.TablePath()); err != nil {
		return err
	}
	return g.update(func(r *record) { r.Charter = charter }) // which syncs the folder too
}
