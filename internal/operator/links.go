package operator

import (
	"io"
	"slices"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/engine"
	"github.com/splitkey/splitkey/internal/mesh"
	"github.com/splitkey/splitkey/internal/wire"
)

func (o *operator) openLinks(string) (_ io.Closer, err error) {
	seats := map[cluster.OperatorID]int{}
	for _, v := range o.cluster.Validators() {
		for _, id := range v.Operators {
			seats[id]++
		}
	}
	cfg := mesh.Config{
		Self:     mesh.ID(o.config.ID),
		Identity: o.identity,
		Network:  o.cluster.Network.GenesisValidatorsRoot,
		Listen:   o.config.Listen,
		Patience: o.config.pace() / 2,
		Log:      o.log,
	}
	for _, p := range o.cluster.Operators() {
		if p.ID != o.config.ID {
			cfg.Peers = append(cfg.Peers, mesh.Peer{ID: mesh.ID(p.ID), Address: p.Address, Identity: p.Identity, Budget: o.budget(seats[p.ID])})
		}
	}
	o.links, err = o.seams.Links(cfg, o)
	return o.links, err
}

// budget is a peer's fair share of our work. It would cover every seat that we share having
// a duty in every slot, round changes included, so it holds back only a flood.
func (o *operator) budget(seats int) mesh.Budget {
	frames := 64 + 16*seats
	bytes := 2*wire.BlockFrame + 4096*seats
	window := o.config.pace().Seconds()
	return mesh.Budget{
		FrameBurst: frames, FramesPerSecond: float64(frames) / window,
		ByteBurst: bytes, BytesPerSecond: float64(bytes) / window / 4,
	}
}

// Frame implements mesh.Handler.
func (o *operator) Frame(from mesh.ID, frame []byte) {
	if o.running.Load() {
		o.post(engine.Received{From: cluster.OperatorID(from), Frame: frame})
	}
}

// MaxFrame implements mesh.Handler.
func (o *operator) MaxFrame(from mesh.ID) int {
	if expected := o.blockSenders.Load(); expected != nil && slices.Contains(expected.From, cluster.OperatorID(from)) {
		return wire.BlockFrame
	}
	return wire.SmallFrame
}

// Linked implements mesh.Handler.
func (o *operator) Linked(peer mesh.ID) { o.log.Debug("linked", "peer", peer) }
