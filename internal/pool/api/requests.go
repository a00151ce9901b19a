package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

const (
	mostBodyBytes = 256 << 10
	// mostValidators is how many one request may create or exit.
	mostValidators = 2048
	graffitiBytes  = 32
)

var committeeSizes = []int{4, 7, 10, 13}

// CreateRequest orders new validators. The delegation fixes their fee recipient.
type CreateRequest struct {
	Count       int           `json:"count"`                        // from 1 to 2,048
	Size        int           `json:"size,omitempty"`               // of their committees: 4, 7, 10 or 13; by default the least that the delegation allows
	Withdrawal  *duty.Address `json:"withdrawal_address,omitempty"` // one that the delegation lists; by default the pool's first
	Compounding bool          `json:"compounding,omitempty"`        // credentials of type 0x02, and not 0x01
	Gwei        uint64        `json:"amount_gwei,omitempty"`        // of each deposit; 32 ETH by default
	Graffiti    string        `json:"graffiti,omitempty"`           // at most 32 bytes; by default the pool's
	Customer    string        `json:"customer,omitempty"`           // whose they are in the pool's accounts
}

func (r *CreateRequest) normalise() error {
	r.Gwei = cmp.Or(r.Gwei, deposit.EtherToActivate*deposit.GweiPerEther)
	switch {
	case r.Count < 1 || r.Count > mostValidators:
		return fmt.Errorf("count must be from 1 to %d", mostValidators)
	case r.Size != 0 && !slices.Contains(committeeSizes, r.Size):
		return fmt.Errorf("size must be one of %v", committeeSizes)
	case r.Withdrawal != nil && *r.Withdrawal == duty.Address{}:
		return errors.New("withdrawal_address is zero, which would burn the stake")
	case len(r.Graffiti) > graffitiBytes:
		return fmt.Errorf("graffiti can have at most %d bytes", graffitiBytes)
	}
	prefix := byte(deposit.Execution)
	if r.Compounding {
		prefix = deposit.Compounding
	}
	credentials, err := deposit.NewCredentials(prefix, duty.Address{1}) // only the type bounds the amount
	return cmp.Or(err, customers.CheckName(r.Customer), deposit.Message{Credentials: credentials, Gwei: r.Gwei}.Check())
}

// ExitRequest orders signed exits.
type ExitRequest struct {
	PublicKeys []tbls.PublicKey `json:"pubkeys"` // from 1 to 2,048
	// Send has the exits sent to the beacon node, which cannot be undone. Without it they are only signed.
	Send bool `json:"send,omitempty"`
	// FirstIndex is for keys that the chain does not know yet. The first key's exit is for this index, and each later key's
	// for the next. Such exits cannot be sent here.
	FirstIndex *duty.ValidatorIndex `json:"first_index,omitempty"`
}

func (r *ExitRequest) normalise() error {
	distinct := slices.Compact(slices.SortedFunc(slices.Values(r.PublicKeys), tbls.PublicKey.Compare))
	switch count := len(r.PublicKeys); {
	case count < 1 || count > mostValidators:
		return fmt.Errorf("pubkeys must list 1 to %d keys", mostValidators)
	case len(distinct) < count || distinct[0] == tbls.PublicKey{}:
		return errors.New("pubkeys lists a key twice, or an empty one")
	case r.Send && r.FirstIndex != nil:
		return errors.New("give either send or first_index")
	}
	return nil
}

// readRequest returns a body in the one form that all bodies of the same meaning have.
// It refuses an unknown field, since a mistyped one would give the stake to the default address.
func readRequest(w http.ResponseWriter, r *http.Request, into interface{ normalise() error }) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, mostBodyBytes))
	if _, isLarge := errors.AsType[*http.MaxBytesError](err); isLarge {
		return nil, TooLarge.errorf("a body can have at most %d bytes", mostBodyBytes)
	}
	if body = typed.Text(body); err == nil {
		err = typed.JSON(body, into)
	}
	if err == nil {
		strict := json.NewDecoder(bytes.NewReader(body))
		strict.DisallowUnknownFields()
		err = cmp.Or(strict.Decode(into), into.normalise())
	}
	if err != nil {
		return nil, BadRequest.errorf("the body: %.300s", err.Error())
	}
	return json.Marshal(into)
}
