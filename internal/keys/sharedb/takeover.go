package sharedb

import (
	"math"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// SeenTakeover says by which epoch our log had a takeover.
type SeenTakeover struct {
	Number  poollog.Moment `codec:"1,takeover"`
	Epoch   duty.Epoch     `codec:"2,epoch"`
	Unknown codec.Unknown
}

// NoteTakeover keeps the present epoch if a takeover is new to us, and reports whether it was.
func (c *Contents) NoteTakeover(pool manifest.Digest, takeover poollog.Moment, present duty.Epoch) (changed bool) {
	mark := c.Pools[pool]
	if takeover <= mark.Takeover.Number {
		return false
	}
	mark.Takeover = SeenTakeover{Number: takeover, Epoch: present}
	c.Pools[pool] = mark
	return true
}

// LastDropped returns the last epoch for which a log's takeover can have dropped a watermark.
func (c *Contents) LastDropped(log *poollog.State) duty.Epoch {
	if seen := c.Pools[log.Pool].Takeover; seen.Number >= log.Takeover {
		return seen.Epoch + 1
	}
	return math.MaxUint64
}

// IsAheadOf reports whether we have had a later copy of a log than this one.
func (c *Contents) IsAheadOf(log *poollog.State) bool {
	mark := c.Pools[log.Pool]
	return PositionOf(log).before(mark.Copied) || log.Takeover < max(mark.Authority.Takeover, mark.Takeover.Number)
}
