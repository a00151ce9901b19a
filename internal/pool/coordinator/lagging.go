package coordinator

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// lackingPolicy returns the members whose copies of the log, when it was last read, ended before the last change of
// policy. Any other entry is brought to a member by the command that needs it there.
func (p *Pool) lackingPolicy() (lacking []cluster.OperatorID) {
	var last poollog.Head
	var takeover poollog.Moment
	for _, entry := range p.log.Entries() {
		if entry.Takeover() != nil {
			takeover = entry.Takeover().Number
		}
		if mandate := entry.Mandate; mandate != nil && (mandate.Policy != nil || mandate.OwnPolicy != nil) {
			last = poollog.Head{Takeover: takeover, Height: entry.Height}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.report.Heads)) {
		if !last.AheadOf(p.report.Heads[id]) {
			continue
		}
		for range p.State().Seats(id) {
			lacking = append(lacking, id)
			break
		}
	}
	return lacking
}
