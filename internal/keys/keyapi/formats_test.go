package keyapi

import (
	"fmt"
	"reflect"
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

// checkStep holds a step's name, question and answer to a sample, under the version of the steps.
func checkStep[Q, A any](t *testing.T, s Step[Q, A]) {
	t.Helper()
	samples.CheckFilled(t, codec.Format[exchange[Q, A]]{Schema: codec.Schema{Kind: fmt.Sprint("step ", s.Name), Version: Version, Type: reflect.TypeFor[exchange[Q, A]]()}})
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
	checkStep(t, CheckSeat)
	checkStep(t, FetchSeat)
}

// A pool and an operator of the release before still greet and survey each other, as a migration needs.
func TestStepsOfVersion4AreStillRead(t *testing.T) {
	readsVersion4(t, Greet, "")
	readsVersion4(t, Survey, "")
	readsVersion4(t, Show, "+certificate.v2+sharing.v2")
	readsVersion4(t, ListPeerStats, "")
	readsVersion4(t, ShowCondition, "")
	readsVersion4(t, ListNodes, "")
	readsVersion4(t, ListSuspects, "")
}

func readsVersion4[Q, A any](t *testing.T, s Step[Q, A], inside string) {
	t.Helper()
	schema := codec.Schema{Kind: "step " + s.Name, Version: 4, Type: reflect.TypeFor[exchange[Q, A]]()}
	stored := samples.Stored(t, "step-"+s.Name+".v4"+inside+".cbor", nil)
	if _, err := (codec.Format[exchange[Q, A]]{Schema: schema}).Decode(stored); err != nil {
		t.Errorf("%s: %v", s.Name, err)
	}
}
