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
	checkStep(t, Standing)
	checkStep(t, Fetch)
	checkStep(t, Offer)
	checkStep(t, FetchNotice)
	checkStep(t, Notify)
	checkStep(t, Endorse)
	checkStep(t, AnswerChallenge)
	checkStep(t, CatchUp)
	checkStep(t, TellVote)
	checkStep(t, ListDropped)
	checkStep(t, FetchDropped)
	checkStep(t, PrepareEntry)
	checkStep(t, CommitEntry)
	checkStep(t, PrepareAfter)
	checkStep(t, Open)
	checkStep(t, Deal)
	checkStep(t, Receive)
	checkStep(t, Store)
	checkStep(t, Prove)
	checkStep(t, Handover)
	checkStep(t, RehearseStop)
	checkStep(t, Commit)
	checkStep(t, Meet)
	checkStep(t, Survey)
	checkStep(t, Show)
	checkStep(t, ListPeerStats)
	checkStep(t, ShowCondition)
	checkStep(t, ListNodes)
	checkStep(t, CheckLink)
	checkStep(t, ShowExits)
	checkStep(t, Exit)
	checkStep(t, TopUp)
	checkStep(t, LastWord)
	checkStep(t, ListSuspects)
	checkStep(t, Accuse)
}
