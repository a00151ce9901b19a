package poollog_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestCancellingOneMandateAgainAndAgainDoesNotSwellTheNotes(t *testing.T) {
	disk := &oldlog.Disk{}
	log := disk.Open(oldlog.Definition(4), time.Now)
	hear := func(mandates ...manifest.Digest) {
		if err := log.Hear(*oldlog.Mandate(log.State(), poollog.Order{Cancel: mandates})); err != nil {
			t.Fatal(err)
		}
	}
	if err := oldlog.Order(log, poollog.Order{Admit: []manifest.OperatorRecord{testpool.Record(5)}}); err != nil {
		t.Fatal(err)
	}
	again := log.State().LastMandate
	hear(again)
	if err := oldlog.Order(log, poollog.Order{Admit: []manifest.OperatorRecord{testpool.Record(6)}}); err != nil {
		t.Fatal(err)
	}
	hear(again, log.State().LastMandate) // the only one of the second mandate
	for i := range byte(60) {
		hear(again, manifest.Digest{i})
	}
	if kept := len(disk.Notes.Cancellations); kept > 2+32 {
		t.Errorf("the notes have %d cancellations of two mandates", kept)
	}
	for _, wait := range log.Waits() {
		if !wait.Cancelled {
			t.Errorf("%v is no longer cancelled", wait.Mandate)
		}
	}
}
