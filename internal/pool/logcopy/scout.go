package logcopy

import (
	"context"

	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Scout reads the lane of a pool with an old log, also beyond a record at which the fold has stopped.
// With an error it returns what it has found so far, or nil.
func (c *Copy) Scout(ctx context.Context) (*poollog.Scout, error) {
	first, err := c.origin()
	if err != nil {
		return nil, err
	}
	scout, sources := poollog.NewScout(first), c.ownSources()
	for i := range c.list.Len() {
		record := lane.Record{Header: c.list.Header(i)}
		switch {
		case !scout.Wants(record.Header):
			continue
		case c.Head().Opened && uint64(i) < c.Head().Records:
			record, err = c.record(i)
		default:
			record.Body, err = lane.FetchBody(ctx, first.Lane.ID, record.Header, sources...)
		}
		if err != nil {
			return scout, err
		}
		scout.Read(record.Body)
	}
	return scout, nil
}
