package coordinator

import (
	"iter"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

// Events yields what has become of each record of the log, as that was last read.
func (p *Pool) Events() iter.Seq2[logcopy.Event, error] { return p.log.Events() }

// OldEntries returns the entries that witnesses have decided, if the pool is older than the chain's log.
func (p *Pool) OldEntries() ([]poollog.Decided, error) {
	entries, err := p.log.OldLog()
	if err == nil && len(entries) > 0 {
		_, err = poollog.Verify(p.Definition(), entries)
	}
	return entries, err
}
