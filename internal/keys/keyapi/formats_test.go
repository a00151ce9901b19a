package keyapi

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleRecords(t *testing.T) {
	samples.CheckFilled(t, RequestFormat)
	samples.CheckFilled(t, ResponseFormat)
}

type exchange[Q, A any] struct {
	Question Q `codec:"1,question"`
	Answer   A `codec:"2,answer"`
}

func formatOf[Q, A any](s Step[Q, A], version uint64) codec.Format[exchange[Q, A]] {
	return codec.Format[exchange[Q, A]]{Schema: codec.Schema{Kind: "step " + s.Name, Version: version, Type: reflect.TypeFor[exchange[Q, A]]()}}
}

// checkStep holds a step's name, question and answer to a sample, under the version of the steps.
// The samples of earlier versions must still be read: v0.3.1's operators work with us, and v0.2.0's greet us.
func checkStep[Q, A any](t *testing.T, s Step[Q, A]) {
	t.Helper()
	samples.CheckFilled(t, formatOf(s, Version))
	for name, stored := range samples.Every(t, formatOf(s, Version).Schema) {
		var version uint64
		_, err := fmt.Sscanf(strings.TrimPrefix(name, "step-"+s.Name), ".v%d", &version)
		if _, unread := formatOf(s, version).Decode(stored); err != nil || unread != nil {
			t.Errorf("%s: %v", name, cmp.Or(err, unread))
		}
	}
}

func TestSampleSteps(t *testing.T) {
	checkStep(t, Greet)
	checkStep(t, ReadLog)
	checkStep(t, FetchHeaders)
	checkStep(t, FetchBody)
	checkStep(t, Ending)
	checkStep(t, OfferOldLog)
	checkStep(t, Rehearse)
	checkStep(t, Open)
	checkStep(t, Deal)
	checkStep(t, Receive)
	checkStep(t, Store)
	checkStep(t, ProveSwitch)
	checkStep(t, SignDeposit)
	checkStep(t, ShowSwitch)
	checkStep(t, FinalWord)
	checkStep(t, Commit)
	checkStep(t, Meet)
	checkStep(t, Survey)
	checkStep(t, Glance)
	checkStep(t, Show)
	checkStep(t, ListPeerStats)
	checkStep(t, ShowCondition)
	checkStep(t, ListNodes)
	checkStep(t, CheckLink)
	checkStep(t, ShowExits)
	checkStep(t, Exit)
	checkStep(t, TopUp)
	checkStep(t, SignClaim)
	checkStep(t, ListSuspects)
	checkStep(t, Accuse)
	checkStep(t, ListCeremonies)
	checkStep(t, ShowIzarKey)
	checkStep(t, BeginCeremony)
	checkStep(t, HaltCeremony)
	checkStep(t, AdoptCertificate)
	checkStep(t, EraseCeremony)
	checkStep(t, JoinCeremony)
	checkStep(t, FetchTable)
	checkStep(t, FetchTableFrom)
	checkStep(t, TakeProbe)
	checkStep(t, MeasureSpeed)
	checkStep(t, CheckSeat)
	checkStep(t, FetchSeat)
}
