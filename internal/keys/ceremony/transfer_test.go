package ceremony

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// holder sends a table, and hangs up after so many bytes of each call.
type holder struct {
	table   []byte
	most    int
	version int
	sent    int
}

func (h *holder) call() (*keyapi.Conn, error) {
	ours, theirs := net.Pipe()
	go func() {
		conn, from := &keyapi.Conn{Conn: theirs}, 0
		if r := must(conn.Next(time.Hour)); r.Step == keyapi.FetchTable.Name {
			must(0, keyapi.FetchTable.Serve(conn, r, keyapi.InTurn(func(tbls.PublicKey) (none keyapi.None, _ error) { return none, nil })))
		} else {
			must(0, keyapi.FetchTableFrom.Serve(conn, r, keyapi.InTurn(func(q keyapi.TableRest) (none keyapi.None, _ error) {
				from = int(q.From)
				return none, nil
			})))
		}
		rest := h.table[from:min(from+h.most, len(h.table))]
		h.sent += len(rest)
		var table io.Reader = bytes.NewReader(rest)
		if from+len(rest) < len(h.table) {
			table = io.MultiReader(table, iotest.ErrReader(io.ErrClosedPipe))
		}
		_ = SendTable(new(background.Uplink), theirs, table) // the fetch shows any failure
	}()
	return &keyapi.Conn{Conn: ours, Version: h.version}, nil
}

func TestATablesTransferGoesOnWhereItStopped(t *testing.T) {
	const leaves, size = 2048, 2048 * txmss.EntrySize
	table := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(table))
	spoilt := slices.Clone(table)
	spoilt[0]++
	certificate := &izarkey.Certificate{Table: sha256.Sum256(table)}
	certificate.Charter.Layout.Leaves = leaves
	for name, c := range map[string]struct {
		before   []byte // what an earlier member has sent
		holder   holder
		mostSent int
		fails    bool
	}{
		"cut at nine tenths":    {table[:size*9/10], holder{table: table, most: size, version: keyapi.Version}, size / 9, false},
		"cut again and again":   {nil, holder{table: table, most: pieceSize * 5 / 4, version: keyapi.Version}, size * 11 / 10, false},
		"after a liar's part":   {spoilt[:size/2], holder{table: table, most: size, version: keyapi.Version}, size * 3 / 2, false},
		"from v0.3.1":           {table[:size/2], holder{table: table, most: size, version: keyapi.ProbesVersion - 1}, size, false},
		"from a liar":           {table[:size/2], holder{table: append(table[:size-1:size-1], ^table[size-1]), most: size, version: keyapi.Version}, 2 * size, true},
		"from one that is mute": {table[:size/2], holder{table: table, most: 100, version: keyapi.Version}, 100, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fetch := Fetch{Certificate: certificate, Path: filepath.Join(t.TempDir(), "table"), Uplink: new(background.Uplink)}
				must(0, os.WriteFile(fetch.Path+partSuffix, c.before, 0o600))
				err := fetch.From(t.Context(), c.holder.call)
				time.Sleep(time.Hour)
				_, absent := os.Stat(fetch.Path)
				if c.fails != (err != nil) || c.fails != (absent != nil) || c.holder.sent > c.mostSent {
					t.Errorf("%d bytes were sent, want at most %d: %v", c.holder.sent, c.mostSent, errors.Join(err, absent))
				}
				if err := CheckTable(certificate, fetch.Path); err != nil && !c.fails {
					t.Error(err)
				}
			})
		})
	}
}
