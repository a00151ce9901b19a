package status

import (
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/outcome"
)

// Overview is all that the status page shows at once. Its size does not grow with the seats.
type Overview struct {
	Report
	Name     string   `json:"name"`
	Problems []string `json:"problems"` // why it cannot sign now; /readyz says the same

	// These are zero until it knows its chain.
	NowMS         int64  `json:"now_ms"` // Unix, by its own clock
	GenesisMS     int64  `json:"genesis_ms"`
	SlotMS        int64  `json:"slot_ms"`
	DeadlineMS    int64  `json:"deadline_ms"`
	SlotsPerEpoch uint64 `json:"slots_per_epoch"`

	Total   outcome.Tally     `json:"total"`   // since the start
	Slots   []outcome.Slot    `json:"slots"`   // the last 64 that had a duty, oldest first
	Latency []outcome.Latency `json:"latency"` // in the order of outcome.Phases
	Misses  []outcome.Duty    `json:"misses"`  // the last 20, newest first
	Peers   []Peer            `json:"peers"`   // the worst 200, worst first
	Risk    Risk              `json:"risk"`
}

// Peer is how another operator is doing, as seen from here.
type Peer struct {
	ID      cluster.OperatorID `json:"id"`
	Name    string             `json:"name"`
	Address string             `json:"address"`
	Seats   int                `json:"seats"` // shared with us
	Linked  bool               `json:"linked"`
	Conduct outcome.Conduct    `json:"conduct"` // in its last attestation with us; lying, if it has lied of late
	outcome.Record
}

// Risk counts the validators that have members failing: unlinked, absent, late or lying, or we ourselves.
type Risk struct {
	Stopped    int         `json:"stopped"`    // more than f members
	Brink      int         `json:"brink"`      // just f, so one failure from stopping
	Validators []Validator `json:"validators"` // the worst 100 of those and of the fenced, worst first
}

// Validator is a validator at risk.
type Validator struct {
	Index   duty.ValidatorIndex  `json:"index"`
	Members int                  `json:"members"`
	Failing []cluster.OperatorID `json:"failing"`
	Spare   int                  `json:"spare"`  // how many more may fail; below 0 it has stopped
	Fenced  bool                 `json:"fenced"` // we may not sign for it yet, and so are among the failing
}
