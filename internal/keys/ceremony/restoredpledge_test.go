package ceremony

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/mpc"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The fourth member's signature is lost on its way, and its disk is then restored to just before the table.
func TestACeremonyBearsARestoreAtThePledge(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 1)
	c.makeAllButForget()
	restore := c.backUp()
	c.meet(func(from, _ txmss.Seat, stream, _ int, payload []byte) bool {
		if from == 3 && stream == parties && c.members[3].stored().Pledged {
			clear(payload)
		}
		return true
	})
	signed := c.members[0].stored().Charter.whole()
	restore(3)
	c.meet(nil) // in which the others learn what it lacks
	if c.finish(nil).Digest() != signed {
		t.Error("another certificate was signed")
	}
}

func TestOnlyATableThatTwoMembersShowIsTaken(t *testing.T) {
	order, whole, none := manifest.Digest{1}, manifest.Digest{2}, manifest.Digest{}
	mark := offering(order)
	offers, shows, lacks := slices.Concat(mark[:], whole[:]), slices.Concat(order[:], whole[:]), slices.Concat(order[:], none[:])
	if offer := takeOffer(&mpc.Messages{offers, lacks, lacks, lacks}, order); offer != nil {
		t.Errorf("one member's word makes the offer %+v", offer)
	}
	if offer := takeOffer(&mpc.Messages{lacks, offers, lacks, shows}, order); offer == nil || offer.from != 1 || !slices.Equal(offer.to, []txmss.Seat{0, 2}) {
		t.Errorf("the offer is %+v", offer)
	}
}
