package survey

import (
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Tenure says from which epoch a generation's members answer for a validator's duties. It ends where the next begins.
type Tenure struct {
	Generation uint32     `codec:"1,generation"` // its number
	From       duty.Epoch `codec:"2,from_epoch"` // the first for which its members answer
}

// FirstTenure returns that of generation 0. A generated key is the pool's from its switch on, and an imported one from the
// epoch in which the pool may first sign with it.
func FirstTenure(v *poolstate.Validator) Tenure {
	first := v.Generation(0)
	if first.Kind == poolstate.Import {
		return Tenure{From: SignsFrom(first, 0, 0)}
	}
	return Tenure{From: max(first.FirstEpoch, poolstate.Lead) - poolstate.Lead}
}

// Tenures returns those of the generations that have begun, oldest first. Where no certificate is at hand it goes by the
// members' word, and without that by the earliest epoch that the log allows.
func (k *Key) Tenures() []Tenure {
	tenures := []Tenure{FirstTenure(k.Validator)}
	for number, begun := uint32(1), k.begun(); number <= begun; number++ {
		tenures = append(tenures, Tenure{number, max(k.firstEpochOf(number), tenures[0].From)})
	}
	return tenures
}
