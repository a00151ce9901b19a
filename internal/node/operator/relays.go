package operator

import (
	"context"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/addressbook"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// addressTag is the first byte of a frame between two address books.
const addressTag = 0x8a

const (
	// newPoolPause is how often we look for a new pool's definition while no pool can call us, and so make us look.
	newPoolPause = 2 * time.Second
	// newsFanout is how many peers we tell of another operator's move. They pass it on.
	newsFanout = 8
)

// openForwarders opens the address book too. It needs o.logs.
func (o *operator) openForwarders() (io.Closer, error) {
	contents := o.shareDB.Contents()
	var err error
	o.addresses, err = addressbook.Open(o.dir, o.logs.Lists)
	if err != nil {
		o.log.Warn("the address book cannot be read, so we learn again from our peers who has moved", "error", err)
	}
	o.addresses.Note(LatestRecord(o.dir, contents))
	o.forwarders = forwarder.Start(forwarder.Config{
		Caller:  p2p.Caller{Key: contents.Identity, Network: o.record.Network.GenesisValidatorsRoot},
		Sockets: o.seams.Sockets,
		Timeout: o.config.linkTimeout(),
		Peers:   len(contents.Peers),
		Linking: o.isLinking,
		Busy:    func() bool { return o.opened.Load() && o.links.Busy() },
		Notes:   o.addresses,
		Log:     o.log.Logger,
		HasLeft: o.hasLeftPools,
		Admits:  func(key forwarder.Key) bool { return o.logs.Lists(key) || o.logs.Admits(key) },
	})
	directories := o.logs.Directories()
	o.tellForwarders(directories)
	o.noteListed(directories)
	return o.forwarders, nil
}

// WithLatestAddresses returns an operator's own record with the addresses of its last move. A folder from a backup may
// have heard of that move only from the operator's peers. The result is not signed.
func WithLatestAddresses(dir string, record manifest.OperatorRecord) manifest.OperatorRecord {
	book, _ := addressbook.Open(dir, nil) // a damaged book knows of no move
	latest := book.Latest(record)
	record.Address = latest.Address
	record.MoreAddresses = latest.MoreAddresses
	record.MovedAt = latest.MovedAt
	return record
}

// tellForwarders tells the forwarders where our pools' operators are now, and where we are.
func (o *operator) tellForwarders(directories map[manifest.Digest]*logkeeper.Directory) {
	own := o.addresses.Latest(o.record)
	moved := false
	var pools []forwarder.Pool
	for id, directory := range directories {
		pool := forwarder.Pool{ID: id, Reader: manifest.KeyOf(manifest.ReaderKey(id))}
		for identity, listed := range directory.Operators {
			addresses := listed.Addresses
			if latest, held := o.addresses.Since(identity, listed.MovedAt); held {
				addresses = latest.Addresses()
				moved = moved || identity == own.Identity
			}
			operator := forwarder.Operator{Key: identity, Name: listed.Name, Addresses: addresses, Retired: listed.Retired}
			operator.Arrival = listed.Arrival
			pool.Operators = append(pool.Operators, operator)
		}
		pool.Operators = withFirstForwarders(pool.Operators, filepath.Join(o.dir, RelaysDir))
		pools = append(pools, pool)
	}
	o.forwarders.SetAddresses(own.Addresses(), moved)
	o.forwarders.SetPools(pools)
}

// withFirstForwarders adds the operators whose records are in a folder. Until a new or restored operator has its pool's
// log, it knows only the founders, at their first addresses. Behind NAT it cannot get the log if those have left.
// The folder may be old too, so what it says comes last.
func withFirstForwarders(operators []forwarder.Operator, dir string) []forwarder.Operator {
	for _, path := range manifest.Files(dir) {
		record, err := manifest.LoadOperatorRecord(path)
		if err != nil {
			continue // `splitkey serve` has checked it, and can write it again
		}
		at := slices.IndexFunc(operators, func(o forwarder.Operator) bool { return o.Key == record.Identity })
		if at < 0 {
			at = len(operators)
			operators = append(operators, forwarder.Operator{Key: record.Identity, Name: record.Name, Retired: true})
		}
		for _, address := range record.Addresses() {
			if known := operators[at].Addresses; !slices.Contains(known, address) {
				operators[at].Addresses = append(slices.Clip(known), address)
			}
		}
	}
	return operators
}

// followAddresses keeps the forwarders and the links in step with the pools' logs and the address book.
func (o *operator) followAddresses(ctx context.Context) {
	var told map[manifest.Digest]*logkeeper.Directory
	var toldFirst []string
	for {
		var look <-chan time.Time
		isNew := len(told) == 0 && o.shareDB.Contents().Validators.Len() == 0
		if isNew || o.forwarders.Hidden() {
			look = time.After(newPoolPause)
		} else if len(told) == 0 {
			look = time.After(poolFilesPause)
		}
		moved := false
		select {
		case <-o.addresses.Changed():
			moved = true
		case <-o.logs.DirectoriesChanged():
		case <-look:
		case <-ctx.Done():
			return
		}
		directories := o.logs.Directories()
		first := manifest.Files(filepath.Join(o.dir, RelaysDir))
		if moved || !maps.Equal(directories, told) || !slices.Equal(first, toldFirst) {
			o.tellForwarders(directories)
			o.noteListed(directories)
			told, toldFirst = directories, first
		}
		if moved {
			o.followMoves()
			wait.Sleep(ctx, o.config.linkTimeout()/8) // so that a burst of news costs one write
		}
	}
}

// followMoves dials the peers that have moved, passes the news on, and saves it.
func (o *operator) followMoves() {
	o.peerList.mu.Lock()
	o.peerList.load(o.shareDB.Contents(), o.addresses)
	o.relink()
	peers := slices.Collect(maps.Keys(o.peerList.records)) // in a random order
	o.peerList.mu.Unlock()

	if news := o.addresses.News(); news != nil {
		o.forwarders.Tell(news)
		unlinked := o.links.Stats().Unlinked
		peers = slices.DeleteFunc(peers, func(id cluster.OperatorID) bool {
			return slices.Contains(unlinked, p2p.ID(id))
		})
		for _, peer := range peers[:min(len(peers), newsFanout)] {
			o.sendAddresses(peer, news)
		}
	}
	if err := o.addresses.Save(); err != nil {
		o.log.Warn("the address book is not saved, so after a restart we learn again who has moved", "error", err)
	}
}

// sendAddresses sends a message of the address book, unless that is nil.
func (o *operator) sendAddresses(to cluster.OperatorID, message []byte) {
	if message != nil {
		o.Send(to, append([]byte{addressTag}, message...))
	}
}

// probe calls an operator that need not be our peer yet.
func (o *operator) probe(record manifest.OperatorRecord) error {
	const patience = 10 * time.Second // a pool waits 15 s for our answer
	ctx, cancel := context.WithTimeout(o.platform.ctx, patience)
	defer cancel()
	return o.forwarders.Probe(ctx, forwarder.Operator{Key: record.Identity, Addresses: o.addresses.Latest(record).Addresses()})
}

// CheckReach implements monitor.Operator.
func (o *operator) CheckReach(ctx context.Context) forwarder.Reach { return o.forwarders.Check(ctx) }

// acquaintances returns our fellow members in a pool, and the first forwarders. It leaves out a forwarder that another
// pool lists, since a call would tell it this pool's id.
func (o *operator) acquaintances(pool manifest.Digest) (records []manifest.OperatorRecord) {
	contents, fellows := o.shareDB.Contents(), map[manifest.Key]bool{}
	for _, v := range contents.Validators.Scan {
		if newest := v.Newest(); newest.Pool == pool {
			for _, member := range newest.Members {
				fellows[member.Identity] = true
			}
		}
	}
	for _, peer := range contents.Peers {
		if fellows[peer.Identity] {
			records = append(records, peer)
		}
	}
	for _, path := range manifest.Files(filepath.Join(o.dir, RelaysDir)) {
		if record, err := manifest.LoadOperatorRecord(path); err == nil && !o.logs.Lists(record.Identity) {
			records = append(records, record)
		}
	}
	return records
}
