package report

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// Scorecard ranks the pool's operators by what their peers report.
type Scorecard struct {
	Replace   string  `json:"replace,omitempty"` // the name of the worst operator, if it is bad enough to replace
	Operators []Score `json:"operators"`         // worst first
}

// Score is how an operator has done recently. Each figure is backed by f+1 members of a committee, and so by at least
// one honest member.
type Score struct {
	ID        cluster.OperatorID `json:"id"`
	Name      string             `json:"name"`
	Seats     int                `json:"seats"`
	Witnessed int                `json:"seats_witnessed"` // the seats for which f+1 other members reported on it
	// the fraction of attestations in which it was absent or late
	Failed    float64 `json:"failed"`
	Byzantine bool    `json:"byzantine"`
	Silent    bool    `json:"silent"` // it did not answer the pool
}

// SharedCauses says where more than f members of a committee can fail together.
type SharedCauses struct {
	Causes []placement.SharedCause `json:"causes"` // the worst first
	// Unknown are the members that have named no beacon client. They may share more than Causes shows.
	Unknown []cluster.OperatorID `json:"unknown"`
}

// Waves are those in which a pool's operators can upgrade.
type Waves struct {
	Waves   []Wave              `json:"waves"`
	Colours placement.Colouring `json:"colours"`
	// Moving counts the validators whose former and next members the waves both bear.
	Moving int `json:"moving,omitempty"`
}

// Wave is operators that can stop together.
type Wave struct {
	Colour    placement.Colour `json:"colour,omitempty"`
	Operators []Upgrader       `json:"operators"` // by name
}

// Upgrader is an operator in a wave.
type Upgrader struct {
	ID      cluster.OperatorID `json:"id"`
	Name    string             `json:"name"`
	Release string             `json:"release"` // empty if it did not answer
}
