package keymanager_test

import (
	"encoding/binary"
	"testing"
	"testing/synctest"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// Each operator of a pool may call, and a pool can make up any number of them.
func TestRequestsThatNeverEndHoldLittleMemoryTogether(t *testing.T) {
	const size, callsEach = 2 << 20, 15
	inWorld(t, func(p *pool) {
		honest := p.readFrom(1)
		unfinished := append(binary.BigEndian.AppendUint32(nil, size+1), make([]byte, size)...)
		var calls []*call
		for _, liar := range []id{2, 3, 4} {
			for range callsEach {
				c := p.callAs(p.op[liar].manager.ShareDB.Contents().Identity, 1)
				must(0, c.err)
				_, _ = c.Write(unfinished)
				calls = append(calls, c)
			}
		}
		synctest.Wait()
		must(ask(honest, keyapi.Standing, keyapi.None{}))
		held := 0
		for _, c := range calls {
			if _, err := c.Write([]byte{0}); err == nil {
				held += size
			}
		}
		if held > 32<<20 {
			p.Errorf("the operator holds %d MiB of requests", held>>20)
		}
	})
}
