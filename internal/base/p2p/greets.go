package p2p

import (
	"errors"
	"io"
)

// AwaitHello returns nil once the other side has begun a hello, of any version and network. A callee needs no prompt.
func AwaitHello(r io.Reader) error {
	var b [len(magic)]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return err
	}
	if string(b[:]) != magic {
		return errors.New("the other side is not a Splitkey operator; check the address")
	}
	return nil
}
