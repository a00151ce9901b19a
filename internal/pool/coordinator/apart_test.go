package coordinator

import (
	"sync"
	"testing"
)

// HearEachSubjectApart gives each subject of askAll a goroutine, for a test that is not parallel.
func HearEachSubjectApart(t *testing.T) {
	usual := overSubjects
	t.Cleanup(func() { overSubjects = usual })
	overSubjects = func(count int, do func(int)) {
		var hearing sync.WaitGroup
		for i := range count {
			hearing.Go(func() { do(i) })
		}
		hearing.Wait()
	}
}
