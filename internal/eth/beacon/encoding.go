package beacon

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// decodeBody has an answer's body read as plain bytes. We ask for no compression, but a cache that we share
// may give us the answer that it compressed for another client. limit bounds the compressed bytes.
// The caller bounds the plain ones, as for any answer.
func decodeBody(answer *http.Response, limit int64) error {
	switch encoding := answer.Header.Get("Content-Encoding"); strings.ToLower(encoding) {
	case "", "identity":
		return nil
	case "gzip", "x-gzip":
		answer.Body = &gzipBody{compressed: http.MaxBytesReader(nil, answer.Body, limit)}
		return nil
	default:
		return fmt.Errorf("the answer is encoded as %.20q; have the node's proxy send it plain, or as gzip", encoding)
	}
}

// gzipBody decompresses a body. It reads nothing before its first Read, since a stream may be silent for long.
type gzipBody struct {
	compressed io.ReadCloser
	plain      *gzip.Reader
}

func (b *gzipBody) Read(p []byte) (int, error) {
	if b.plain == nil {
		plain, err := gzip.NewReader(b.compressed)
		if err != nil {
			return 0, err
		}
		b.plain = plain
	}
	n, err := b.plain.Read(p)
	if tooLong, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = errTooLong(tooLong.Limit)
	}
	return n, err
}

func (b *gzipBody) Close() error { return b.compressed.Close() }

func errTooLong(limit int64) error {
	return fmt.Errorf("the answer is over the limit: longer than %d bytes", limit)
}
