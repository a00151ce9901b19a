package keyapi

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func FuzzRequestsAndResponses(f *testing.F) {
	f.Add(RequestFormat.Encode(new(samples.Fill[Request]())))
	f.Add(ResponseFormat.Encode(new(samples.Fill[Response]())))
	for _, seed := range []any{samples.Fill[Opening](), samples.Fill[Holding](), samples.Fill[SwitchProgress]()} {
		f.Add([]byte(codec.Marshal(seed)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = RequestFormat.Decode(data) })
		allocation.Check(t, data, func() { _, _ = ResponseFormat.Decode(data) })
		allocation.Check(t, data, func() { _, _ = decode[Opening](data, maxEach) })
		allocation.Check(t, data, func() { _, _ = decode[Holding](data, maxEach) })
		allocation.Check(t, data, func() { _, _ = decode[SwitchProgress](data, maxEach) })
	})
}
