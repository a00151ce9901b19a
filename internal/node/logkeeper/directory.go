package logkeeper

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Directory is who a pool's operators are, and where its log says that they are. It never changes.
type Directory struct {
	Operators             map[manifest.Key]Listing
	witnesses, bystanders []manifest.OperatorRecord
}

// Listing is as much of an operator record as it takes to call the operator.
type Listing struct {
	ID        cluster.OperatorID // in the pool
	Name      string
	Addresses []string
	MovedAt   uint64
	Retired   bool
	Arrival   int // see poollog.State.Arrival
}

func newDirectory(state *poollog.State) *Directory {
	d := &Directory{Operators: make(map[manifest.Key]Listing, len(state.Operators)), bystanders: bystandersOf(state)}
	for id, record := range state.Operators {
		d.Operators[record.Identity] = Listing{
			ID: id, Name: record.Name, Addresses: record.Addresses(), MovedAt: record.MovedAt, Retired: !state.Admitted(id),
			Arrival: state.Arrival(id),
		}
	}
	for _, witness := range state.Witnesses {
		d.witnesses = append(d.witnesses, state.Operators[witness.ID])
	}
	return d
}

func (d *Directory) lists(identity manifest.Key) bool {
	_, listed := d.Operators[identity]
	return listed
}

// Directories returns the directory of each pool that we serve. A pool keeps its Directory until its log grows.
func (k *Keeper) Directories() map[manifest.Digest]*Directory {
	directories := map[manifest.Digest]*Directory{}
	for id, p := range k.pools() {
		if ours := p.brief(); ours != nil {
			directories[id] = ours.directory
		}
	}
	return directories
}

// DirectoriesChanged is Changed, for one more receiver.
func (k *Keeper) DirectoriesChanged() <-chan struct{} { return k.directoriesChanged }

// PoolsChanged is Changed, for a third receiver.
func (k *Keeper) PoolsChanged() <-chan struct{} { return k.poolsChanged }

// Witnesses returns the witnesses of a pool's log, as far as our copy knows.
func (k *Keeper) Witnesses(id manifest.Digest) []manifest.OperatorRecord {
	if p := k.pools()[id]; p != nil && p.brief() != nil {
		return slices.Clone(p.brief().directory.witnesses)
	}
	return nil
}

// Head returns how far our copy of a pool's log has come. It is zero for a log that we cannot read.
func (k *Keeper) Head(id manifest.Digest) poollog.Head {
	if p := k.pools()[id]; p != nil && p.brief() != nil {
		return p.brief().head
	}
	return poollog.Head{}
}

// Lists reports whether one of our pools has ever admitted an operator.
func (k *Keeper) Lists(identity manifest.Key) bool {
	for _, p := range k.pools() {
		if ours := p.brief(); ours != nil && ours.directory.lists(identity) {
			return true
		}
	}
	return false
}
