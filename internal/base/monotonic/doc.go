// Package monotonic reads the clock that no time service sets or slews. Go's own monotonic clock can be made to run a twelfth fast.
package monotonic
