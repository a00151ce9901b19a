package profiles

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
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

// underWay returns our exchange, and the frames that it has sent to any peer.
func underWay() (ours *Exchange, sent *[][]byte) {
	sent = new([][]byte)
	return NewExchange(Profile{}, func(_ cluster.OperatorID, frame []byte) { *sent = append(*sent, frame) }), sent
}

// lastHeard returns what a peer knows of us once some frames have come.
func lastHeard(frames [][]byte) Profile {
	theirs := NewExchange(Profile{}, nil)
	for _, frame := range frames {
		theirs.Frame(1, frame)
	}
	return theirs.Peers()[1]
}

func TestAChangeReachesAPeerWhoseOwnProfileIsStillOnItsWay(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*Exchange)
		arrived func(Profile) bool
	}{
		"fitness":  {func(e *Exchange) { e.SetFitness(Fitness{Sound: true}) }, func(p Profile) bool { return p.Sound }},
		"settings": {func(e *Exchange) { e.Change(Profile{BeaconNodes: 2}) }, func(p Profile) bool { return p.BeaconNodes == 2 }},
		"pools": {
			func(e *Exchange) { e.SetPools(map[cluster.OperatorID][]manifest.Digest{2: {{1}}}) },
			func(p Profile) bool { return len(p.Pools) == 1 },
		},
	} {
		ours, sent := underWay()
		ours.Linked(2)
		if c.change(ours); !c.arrived(lastHeard(*sent)) {
			t.Errorf("the peer never hears of our %s", name)
		}
	}
}

func TestNewsThatOvertakesTheProfileBeforeItIsRepeatedOnce(t *testing.T) {
	for _, isSound := range []bool{true, false} {
		ours, sent := underWay()
		ours.SetFitness(Fitness{Sound: !isSound})
		ours.Frame(2, Format.Append([]byte{Tag}, &Profile{}))
		ours.Linked(2)
		ours.SetFitness(Fitness{Sound: isSound})
		slices.Reverse(*sent)
		for range 3 {
			ours.SetFitness(Fitness{Sound: isSound})
		}
		if got := lastHeard(*sent).Sound; got != isSound || len(*sent) != 3 {
			t.Errorf("after %d frames the peer has sound=%v, want %v after 3", len(*sent), got, isSound)
		}
		*sent = nil
		for range 3 {
			ours.SetFitness(Fitness{Sound: !isSound})
		}
		if len(*sent) != 1 {
			t.Errorf("news after a quiet time takes %d frames", len(*sent))
		}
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
