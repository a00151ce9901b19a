package devnet

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// The chain starts with its validators, and the operators make those only by a pool's log. So a ledger that has not begun
// stands at the chain's address meanwhile, and the chain later begins with that ledger's records.

// createKeysBeforeGenesis is createKeys on the chain's machine, while no chain runs.
func createKeysBeforeGenesis(ctx context.Context, job Job, chainAddress string, over sockets.Network) error {
	early, err := ledgerOfPool(job.Dir) // an earlier try may have left records
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", sockets.ListenFor(chainAddress))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("POST /operators/{operator}", early.Node(ledger.Faultless))
	mux.Handle("POST /operators/{operator}/{$}", early.Node(ledger.Faultless))
	mux.HandleFunc("GET /operators/{operator}/eth/v1/config/deposit_contract", early.DepositContract)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: requestTimeout}
	go func() { _ = server.Serve(listener) }() // ends with Close
	return errors.Join(createKeys(ctx, job, over, chain.NewClient(chainAddress).BeaconURL(0)), server.Close())
}

// ledgerOf returns the execution chain of a run at its genesis.
func ledgerOf(dir string, s *setup) (*ledger.Ledger, error) {
	if !s.DKG {
		return ledger.New(ledger.Config{}), nil
	}
	return ledgerOfPool(dir)
}

// ledgerOfPool returns a ledger that has not begun, with the records of a run's pool.
func ledgerOfPool(dir string) (*ledger.Ledger, error) {
	first := ledger.New(ledger.Config{})
	f, err := folder.Open(context.Background(), filepath.Join(dir, poolDir), folder.Access{ReadOnly: true})
	if err != nil {
		return nil, err
	}
	headers, err := f.Store.Headers()
	for _, h := range headers {
		body, unread := f.Store.Body(h)
		err = cmp.Or(err, unread)
		first.Submit(anchor.Append{Lane: lane.Of(f.Pool).ID, Seal: h.Seal, Body: body}.Call())
	}
	return first, errors.Join(err, f.Close())
}
