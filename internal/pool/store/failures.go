package store

import (
	"errors"
	"fmt"
	"strings"
)

var (
	// ErrDisconnected marks a query that failed because the server is gone.
	ErrDisconnected = errors.New("the connection is lost")
	// ErrUnavailable marks a failure of a store's disk, server or set-up. The store's contents are whole.
	ErrUnavailable = errors.New("the store is unavailable")
)

// unavailableError gives an error the mark ErrUnavailable, and adds no words.
type unavailableError struct{ error }

func (e unavailableError) Unwrap() []error { return []error{e.error, ErrUnavailable} }

// Failed reports whether the store's disk or server has failed, so that the store must be opened anew. A snapshot
// connects anew for each copy, so its source does not make it fail.
func (s *Store) Failed() bool { return s.failed }

// Unread returns the last error of the store, even one that its caller has passed over. A snapshot forgets that of its
// source at the next copy that succeeds.
func (s *Store) Unread() error { return s.unread }

// Damaged returns the error for a store whose contents cannot be used.
func (s *Store) Damaged(why error) error {
	remedy := "move it away"
	if s.remote {
		remedy = "rename the schema"
	}
	return fmt.Errorf("%s cannot be used: %w. It is only a cache: %s, "+
		"and the next command fetches the pool's log again", s.name, why, remedy)
}

// fail notes a failure to do something with the store, and returns its error. Only damage gets the advice to drop the store.
func (s *Store) fail(action string, why error) error {
	if isDiskFault(why) {
		why = unavailableError{why}
	}
	isUnavailable := errors.Is(why, ErrUnavailable)
	s.failed = s.failed || isUnavailable && s.copyAgain == nil
	switch {
	case !isUnavailable:
		s.unread = s.Damaged(why)
	case s.remote:
		s.unread = fmt.Errorf("cannot %s %s; check the server: %w", action, s.name, why)
	default:
		s.unread = fmt.Errorf("cannot %s %s; check the disk: %w", action, s.name, why)
	}
	return s.unread
}

// showsDamage reports whether a code of PostgreSQL's says that the tables or their rows are not as we have written them.
func showsDamage(sqlState string) bool {
	const insufficientPrivilege = "42501"
	for _, class := range []string{"22", "23", "42", "XX"} { // data, constraints, names and types, corruption
		if strings.HasPrefix(sqlState, class) {
			return sqlState != insufficientPrivilege
		}
	}
	return false
}
