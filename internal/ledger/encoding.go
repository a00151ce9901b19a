package ledger

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/deed"
)

// Version is that of the contents. Raise it with any change to their types: gob drops a field
// that it does not know, so an older release would forget it at its next save.
const Version = 1

// The contents are a stream of gobs: the version, all but the validators, and then an entry for each of those.
// As one gob, a large ledger would be copied several times over at each save.
type entry struct {
	Key       bls.PublicKey
	Validator Validator
}

// size is, as a rule, a little more than encode writes.
func (c *Contents) size() int {
	const seatSize, memberSize = 512, 160
	size := 4096 + seatSize*(len(c.Peers)+len(c.Validators)+len(c.Pending))
	for _, members := range c.SharedSeats() {
		size += memberSize * members
	}
	return size
}

func (c *Contents) encode(w io.Writer) error {
	encoder, rest := gob.NewEncoder(w), *c
	rest.Validators = nil
	if err := errors.Join(encoder.Encode(Version), encoder.Encode(&rest)); err != nil {
		return err
	}
	var e entry
	for e.Key, e.Validator = range c.Validators {
		if err := encoder.Encode(&e); err != nil {
			return err
		}
	}
	return nil
}

func decode(data []byte) (*Contents, error) {
	c, decoder := NewContents(nil, deed.Card{}), gob.NewDecoder(bytes.NewReader(data))
	var version int
	if err := decoder.Decode(&version); err != nil {
		return nil, err
	} else if version != Version {
		return nil, fmt.Errorf("its ledger has version %d, and this release reads only version %d", version, Version)
	}
	if err := decoder.Decode(c); err != nil {
		return nil, err
	}
	for {
		var e entry
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return c, nil
		} else if err != nil {
			return nil, err
		}
		c.Validators[e.Key] = e.Validator
	}
}
