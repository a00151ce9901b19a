package beacon

import (
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// omissions finds the validators that a list of attesters leaves out, although the registry has them as active.
// Such a validator has no duty to miss, so nothing else shows that it does not vote.
type omissions struct {
	mu          sync.Mutex
	lists       map[duty.Epoch]heardList
	activeSince map[duty.ValidatorIndex]duty.Epoch // of unlisted validators: when a look-up first found each so
}

type heardList struct {
	empty    bool
	unlisted []duty.ValidatorIndex // in order
}

// hear takes an epoch's list of the attesters among a set of validators.
func (o *omissions) hear(epoch duty.Epoch, set *validatorSet, list dutyList) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.lists == nil {
		o.lists = map[duty.Epoch]heardList{}
	}
	o.lists[epoch] = heardList{len(list.duties) == 0, set.unlistedIn(list)}
	maps.DeleteFunc(o.lists, func(e duty.Epoch, _ heardList) bool { return e+2 < epoch || e > epoch+1 })
	maps.DeleteFunc(o.activeSince, func(index duty.ValidatorIndex, _ duty.Epoch) bool {
		for _, heard := range o.lists {
			if _, unlisted := slices.BinarySearch(heard.unlisted, index); unlisted {
				return false
			}
		}
		return true
	})
}

// lookedUp takes what the registry says of an unlisted validator in an epoch. One that is exiting may be gone by the next.
func (o *omissions) lookedUp(index duty.ValidatorIndex, status ValidatorStatus, epoch duty.Epoch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.activeSince == nil {
		o.activeSince = map[duty.ValidatorIndex]duty.Epoch{}
	}
	if status != ongoing {
		delete(o.activeSince, index)
	} else if _, known := o.activeSince[index]; !known {
		o.activeSince[index] = epoch
	}
}

// Omitted counts our active validators that the lists of attesters leave out in an epoch and in the one before. So each has
// gone without a duty for a whole epoch, which no passing reorg explains. It also reports whether this epoch's list is empty.
func (c *Client) Omitted(epoch duty.Epoch) (count int, empty bool) {
	o := &c.omissions
	o.mu.Lock()
	defer o.mu.Unlock()
	for index, since := range o.activeSince {
		_, now := slices.BinarySearch(o.lists[epoch].unlisted, index)
		if _, before := slices.BinarySearch(o.lists[epoch-1].unlisted, index); now && before && since < epoch {
			count++
		}
	}
	return count, o.lists[epoch].empty
}
