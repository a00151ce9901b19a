package profiles

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleProfile(t *testing.T) { samples.CheckFilled(t, Format) }

func TestAPeerLearnsOurProfileAndEachChange(t *testing.T) {
	var ours, theirs *Exchange
	ours = NewExchange(Profile{Release: "v1.0.0", BeaconNodes: 1}, func(_ cluster.OperatorID, frame []byte) {
		theirs.Frame(1, frame)
	})
	theirs = NewExchange(Profile{Release: "v1.1.0"}, func(_ cluster.OperatorID, frame []byte) { ours.Frame(2, frame) })
	ours.Linked(2)
	theirs.Linked(1)
	if got := theirs.Peers()[1]; got.Release != "v1.0.0" || got.BeaconNodes != 1 {
		t.Errorf("after the link, the peer knows %+v", got)
	}
	ours.Change(Profile{Release: "v1.0.0", BeaconNodes: 2})
	if got := theirs.Peers()[1]; got.BeaconNodes != 2 {
		t.Errorf("after the change, the peer knows %+v", got)
	}
}

func TestAHostileProfileIsNotShown(t *testing.T) {
	e := NewExchange(Profile{}, nil)
	e.Frame(2, Format.Append([]byte{Tag}, &Profile{Release: "\x1b[2J all is well"}))
	if got := e.Peers()[2].Release; got != "unknown" {
		t.Errorf("the release is shown as %q", got)
	}
	for _, frame := range [][]byte{{Tag}, Format.Append([]byte{Tag}, &Profile{Release: strings.Repeat("1", maxFrame)})} {
		e.Frame(2, Format.Append([]byte{Tag}, &Profile{Release: "v1"}))
		e.Frame(2, frame)
		if got, known := e.Peers()[2]; known {
			t.Errorf("after a frame of %d bytes we show %+v", len(frame), got)
		}
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(Format.Append([]byte{Tag}, &Profile{Release: "v1.0.0", DeadlineMS: 4000}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if profile, _ := decode(frame); len(profile.Release) > 64 {
			t.Errorf("a release of %d bytes is kept", len(profile.Release))
		}
	})
}
