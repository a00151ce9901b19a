package duty

import "github.com/attestantio/go-eth2-client/spec/electra"

// The forks before Gloas, by the Beacon API's names.
const (
	Electra = "electra"
	Fulu    = "fulu"
)

var electraRules = Rules{
	Name:          Electra,
	deadlineShare: wholeSlot,
	ownKinds:      []Kind{KindRegistration},
	aggregateRoot: (*electra.AggregateAndProof).HashTreeRoot,
}

var fuluRules = Rules{
	Name:              Fulu,
	deadlineShare:     wholeSlot,
	ProposerLookahead: true,
	ownKinds:          []Kind{KindRegistration},
	aggregateRoot:     (*electra.AggregateAndProof).HashTreeRoot,
}
