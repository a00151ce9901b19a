package logcopy

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// This file reads the records themselves. That costs as much as the log is long, so few commands do it.

// Records returns all records up to a state, which is Final's or Head's. One that its header voids may lack its body.
func (c *Copy) Records(upTo *poolstate.State) (records []lane.Record, _ error) {
	for record, err := range c.EachRecord(upTo) {
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// EachRecord is Records for one record at a time.
func (c *Copy) EachRecord(upTo *poolstate.State) iter.Seq2[lane.Record, error] {
	return func(yield func(lane.Record, error) bool) {
		for i := 0; i < int(upTo.Records) && yield(c.record(i)); i++ {
		}
	}
}

func (c *Copy) record(i int) (record lane.Record, err error) {
	if ahead := i - int(c.final.Records); ahead >= 0 {
		return c.ahead[ahead].record, nil
	}
	record.Header = c.list.Header(i)
	if _, isBodiless := slices.BinarySearch(c.bodiless, uint64(i+1)); isBodiless {
		return record, nil
	}
	if record.Body, err = c.folder.Store.Body(record.Header); err != nil {
		return record, err
	}
	if record.Body == nil {
		record.Body, err = c.fetchAgain(record.Header, i+1)
	}
	return record, err
}

// fetchAgain replaces a body that the store has lost or spoiled.
func (c *Copy) fetchAgain(h anchor.Header, record int) ([]byte, error) {
	const patience = time.Minute
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	body, err := lane.FetchBody(ctx, c.final.Lane.ID, h, c.ownSources()...)
	if err != nil {
		return nil, c.refold(record)
	}
	return body, c.folder.Store.SaveBody(h, body)
}

// refold drops the snapshot, so that the next command asks the operators too for a body.
func (c *Copy) refold(record int) error {
	c.snapshotAt = c.final.Records
	err := fmt.Errorf("the store lacks the true body of record %d: run this again, to fetch it", record)
	if c.folder.ReadOnly() {
		return err
	}
	return errors.Join(err, os.RemoveAll(c.folder.Path(folder.StateFile)))
}

// Mandates returns the chained mandates that count at the head, oldest first.
func (c *Copy) Mandates() (chain []*mandate.Mandate, _ error) {
	head := c.Head()
	records, err := c.Records(head)
	if err != nil {
		return nil, err
	}
	byDigest := map[manifest.Digest]*mandate.Mandate{}
	for _, record := range records {
		if entry, err := poolstate.ReadEntry(head.Lane, record.Body); err == nil && entry.Mandate != nil {
			byDigest[entry.Mandate.Digest()] = entry.Mandate
		}
	}
	for m := byDigest[head.LastMandate]; m != nil; m = byDigest[m.Previous] {
		chain = append(chain, m)
	}
	slices.Reverse(chain)
	return chain, nil
}

// Portable returns the log up to a state, as a file carries it to a reader with no network.
func (c *Copy) Portable(upTo *poolstate.State) (*clusterfile.Log, error) {
	old, err := c.OldLog()
	if err != nil {
		return nil, err
	}
	records, err := c.Records(upTo)
	return &clusterfile.Log{Definition: c.folder.Definition, Genesis: upTo.Genesis(), Old: old, Records: records}, err
}
