package devnet

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// The chain starts with its validators, and the operators make those only by a pool's log. So a ledger that has not begun
// stands at the chain's address meanwhile, and the chain later begins with that ledger's records.

// createKeysBeforeGenesis is createKeys on the chain's machine, while no chain runs.
func createKeysBeforeGenesis(ctx context.Context, job Job, chainAddress string, over sockets.Network) error {
	listener, err := net.Listen("tcp", sockets.ListenFor(chainAddress))
	if err != nil {
		return err
	}
	early := ledger.New(ledger.Config{})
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
	first := ledger.New(ledger.Config{})
	if !s.DKG {
		return first, nil
	}
	public, err := clusterfile.Load(filepath.Join(dir, poolDir, folder.ClusterFile))
	if err != nil {
		return nil, err
	}
	for _, record := range public.Records {
		first.Submit(anchor.Append{Lane: lane.Of(public.Definition.ID()).ID, Seal: record.Header.Seal, Body: record.Body}.Call())
	}
	return first, nil
}
