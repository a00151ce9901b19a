// Package status is how a running operator is seen and spoken to from its own machine:
// an HTTP service with its health, metrics and outcomes, and the client that finds it through the operator's folder.
package status

import (
	"github.com/splitkey/splitkey/internal/beacon"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/engine"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/mesh"
	"github.com/splitkey/splitkey/internal/outcome"
)

// Status is how an operator is doing.
type Status struct {
	Operator cluster.OperatorID `json:"operator"`
	ledger.Count
	Ready     bool            `json:"ready"` // it knows its chain, and the engine runs
	Links     mesh.Stats      `json:"links"`
	Beacons   []beacon.Health `json:"beacon_nodes"`
	SetAside  string          `json:"store_set_aside,omitempty"` // the corrupt store found at this start
	Total     outcome.Tally   `json:"total"`                     // of duties, since the start
	FileLimit uint64          `json:"file_limit"`
	engine.State
}

// contact is the file that leads to the service. Whoever can read it may vouch for the disk.
type contact struct {
	URL   string `json:"url"`
	Token string `json:"token"`
}

const (
	statusPath   = "/v1/status"
	overviewPath = "/v1/overview"
	dutiesPath   = "/v1/duties"
	vouchPath    = "/v1/vouch"
)
