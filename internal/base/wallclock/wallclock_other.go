//go:build !linux

package wallclock

import (
	"context"
	"errors"
)

// Watch fails, since only Linux tells us when its clock is set.
func Watch(context.Context, func()) error { return errors.ErrUnsupported }
