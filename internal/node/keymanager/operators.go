package keymanager

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// meet serves the Meet step. One of the pool's operators may have moved, and signed a later record than the log has.
func (pc *poolConnection) meet(records []manifest.OperatorRecord) ([]keyapi.None, []error) {
	nones, refusals := keyenv.InParallel(pc.Env, records, func(record manifest.OperatorRecord) (none keyapi.None, _ error) {
		if pc.log.Head.Operators[record.ID].Member() != record.Member() || record.Network != pc.log.Head.Definition.Network {
			return none, errors.New("the pool has not admitted that operator")
		}
		return none, record.Verify()
	})
	for i, record := range records {
		if refusals[i] == nil && record.Sequence > pc.recordOf(record.ID).Sequence {
			pc.met[record.ID] = record
		}
	}
	keyenv.RefuseAll(refusals, pc.ShareDB.Update(func(c *sharedb.Contents) bool {
		peers := c.LocalIDs()
		var moved []manifest.OperatorRecord
		for _, record := range pc.met {
			if peers[record.Identity] != 0 {
				moved = append(moved, record)
			}
		}
		return c.AddPeers(moved...)
	}))
	return nones, refusals
}

// recordOf returns the latest record that we know of one of the pool's operators.
func (pc *poolConnection) recordOf(id cluster.OperatorID) manifest.OperatorRecord {
	record, met := pc.met[id]
	if met && record.Member() == pc.log.Head.Operators[id].Member() {
		return record
	}
	return pc.log.Head.Operators[id]
}

// recordsOf returns the records of a sharing's members and former members.
func (pc *poolConnection) recordsOf(s *manifest.Sharing) (records []manifest.OperatorRecord) {
	for _, member := range slices.Concat(s.Members, s.Former) {
		records = append(records, pc.recordOf(member.ID))
	}
	return records
}

// checkLinks serves the CheckLink step. We call only the pool's operators, and only where they have said that they are.
func (pc *poolConnection) checkLinks(ids []cluster.OperatorID) ([]keyapi.None, []error) {
	const mostAtOnce = 64
	refusals := make([]error, len(ids))
	fanout.Over(mostAtOnce, len(ids), func(i int) {
		switch _, known := pc.log.Head.Operators[ids[i]]; {
		case !known:
			refusals[i] = errors.New("the pool has not admitted that operator")
		case i >= mostAtOnce:
			refusals[i] = errors.New("too many links were asked about at once")
		case pc.m.cfg.Probe != nil:
			refusals[i] = pc.m.cfg.Probe(pc.recordOf(ids[i]))
		}
	})
	return make([]keyapi.None, len(ids)), refusals
}

// listNodes serves the ListNodes step. A request has one question.
func (pc *poolConnection) listNodes(questions []keyapi.None) ([][]keyapi.BeaconNode, []error) {
	answers := make([][]keyapi.BeaconNode, len(questions))
	if len(questions) == 1 && pc.m.cfg.Nodes != nil {
		answers[0] = pc.m.cfg.Nodes()
	}
	return answers, make([]error, len(questions))
}

// peerStats serves the ListPeerStats step. The pool asks by its own ids, and the host answers by local ones.
func (pc *poolConnection) peerStats(ids []cluster.OperatorID) ([]keyapi.PeerStats, []error) {
	seen := pc.Host.PeerStats(pc.pool)
	local := pc.ShareDB.Contents().LocalIDs()
	return keyapi.InTurn(func(id cluster.OperatorID) (keyapi.PeerStats, error) {
		return seen[local[pc.log.Head.Operators[id].Identity]], nil
	})(ids)
}
