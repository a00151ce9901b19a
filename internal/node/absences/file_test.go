package absences

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleReservation(t *testing.T) { samples.CheckFilled(t, FileFormat) }

func bookIn(path string, now func() time.Time) (*Book, error) {
	b := committee(4, func(_, _ id, frame []byte, deliver func([]byte)) { deliver(frame) })[0]
	return b, b.KeepIn(path, now)
}

func TestWhatTheNextWorkerFindsOfAReservation(t *testing.T) {
	pause := func(span time.Duration) func(*Book) error {
		return func(*Book) error { time.Sleep(span); return nil }
	}
	for name, test := range map[string]struct {
		then        func(*Book) error
		clock, want time.Duration
	}{
		"a crash":                {then: pause(time.Minute), want: 9 * time.Minute},
		"a crash after its end":  {then: pause(time.Hour)},
		"a clock that went back": {then: pause(0), clock: -time.Hour, want: LongestHold},
		"a stop":                 {then: (*Book).Redeem},
		"a cancellation":         {then: (*Book).Release},
	} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "reservation")
			first, errFirst := bookIn(path, time.Now)
			_, errYes := first.Reserve(t.Context(), 10*time.Minute, fewerThan(1))
			errThen := test.then(first)
			next, errNext := bookIn(path, func() time.Time { return time.Now().Add(test.clock) })
			if left, _ := next.Reserved(); left != test.want || errors.Join(errFirst, errYes, errThen, errNext) != nil {
				t.Errorf("after %s, %v are left: %v", name, left, errors.Join(errFirst, errYes, errThen, errNext))
			}
		})
	}
}

func TestAReservationThatCannotBeSavedHoldsAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := filepath.Join(t.TempDir(), "run")
		b, _ := bookIn(filepath.Join(run, "reservation"), time.Now)
		if err := os.WriteFile(run, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if held, err := b.Reserve(t.Context(), time.Hour, fewerThan(1)); held != LongestHold || !errors.Is(err, ErrUnsaved) {
			t.Errorf("held for %v, with the error %v", held, err)
		}
	})
}
