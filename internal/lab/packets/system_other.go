//go:build !linux

package packets

import (
	"errors"
	"net/netip"
	"os"
)

// Only Linux has network namespaces.

func newNamespace() (namespace, device *os.File, err error) { return nil, nil, errors.ErrUnsupported }
func enter(*os.File, func() error) error                    { return errors.ErrUnsupported }
func setAddress(netip.Addr) error                           { return errors.ErrUnsupported }
