package logkeeper

import (
	"reflect"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Directory is who a pool's operators are, and where its log says that they are, as of our node's head. It never changes.
type Directory struct {
	Operators map[manifest.Key]Listing
}

// Listing is as much of an operator record as it takes to call the operator.
type Listing struct {
	ID        cluster.OperatorID // in the pool
	Name      string
	Addresses []string
	MovedAt   uint64
	Retired   bool
	Arrival   int // see poolstate.State.Arrival
}

// updated returns the directory of a state. That is d itself, which may be nil, if nothing has changed.
func (d *Directory) updated(state *poolstate.State) *Directory {
	next := &Directory{Operators: make(map[manifest.Key]Listing, len(state.Operators))}
	for id, record := range state.Operators {
		next.Operators[record.Identity] = Listing{
			ID: id, Name: record.Name, Addresses: record.Addresses(), MovedAt: record.MovedAt, Retired: !state.Admitted(id),
			Arrival: state.Arrival(id),
		}
	}
	if reflect.DeepEqual(d, next) {
		return d
	}
	return next
}

func (d *Directory) lists(identity manifest.Key) bool {
	_, listed := d.Operators[identity]
	return listed
}

// Directories returns the directory of each pool that we serve, or still do duties for.
// A pool keeps its Directory until its operators change.
func (k *Keeper) Directories() map[manifest.Digest]*Directory {
	directories := map[manifest.Digest]*Directory{}
	for id, p := range k.linkedPools() {
		if r := p.brief(); r != nil {
			directories[id] = r.directory
		}
	}
	return directories
}

// DirectoriesChanged returns a channel, for one receiver, that is signalled when Directories has changed.
func (k *Keeper) DirectoriesChanged() <-chan struct{} { return k.directoriesChanged }

// Lists reports whether one of our pools has ever admitted an operator.
func (k *Keeper) Lists(identity manifest.Key) bool {
	for _, p := range k.linkedPools() {
		if r := p.brief(); r != nil && r.directory.lists(identity) {
			return true
		}
	}
	return false
}
