package sharedb

import (
	"math"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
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

// DealtBefore returns the generations of a pool that a takeover puts in doubt after a start, and that have no limit.
func (c *Contents) DealtBefore(pool manifest.Digest, takeover poollog.Moment) (older []cluster.Validator) {
	if takeover == 0 {
		return nil
	}
	for _, v := range c.Validators {
		for i := range v.Generations {
			if s := &v.Generations[i]; s.Pool == pool && c.isDealtBefore(s, takeover) {
				older = append(older, c.Describe(v, s.Generation))
			}
		}
	}
	return older
}

func (c *Contents) isDealtBefore(s *CertifiedShare, takeover poollog.Moment) bool {
	if s.Share == nil || s.Superseded || s.DealtUnder >= takeover {
		return false
	}
	_, limited := c.Limit(NameOf(&s.Sharing))
	return !limited
}

// NoteCleared takes generations that were cleared while our log had a takeover, and reports whether that changed anything.
// Those that still have no limit count from now on as dealt under that takeover.
func (c *Contents) NoteCleared(cleared []cluster.GenerationID, takeover poollog.Moment) (changed bool) {
	for _, id := range cleared {
		c.Change(id.PublicKey, func(v *ValidatorShares) {
			for i := range v.Generations {
				if s := &v.Generations[i]; s.Generation == id.Generation && c.isDealtBefore(s, takeover) {
					s.DealtUnder = takeover
					changed = true
				}
			}
		})
	}
	return changed
}

// IsAheadOf reports whether we have had a later copy of a log than this one.
func (c *Contents) IsAheadOf(log *poollog.State) bool {
	mark := c.Pools[log.Pool]
	return PositionOf(log).before(mark.Copied) || log.Takeover < max(mark.Authority.Takeover, mark.Takeover.Number)
}
