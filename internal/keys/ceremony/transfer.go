package ceremony

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net"
	"os"
	"time"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A table's sender must bring a piece in pieceTime. A liar could otherwise keep us from ever asking another member.
const (
	pieceSize = 4 << 20
	pieceTime = 2 * time.Minute
)

// IsRelayed reports whether a connection goes through relays.
func IsRelayed(conn net.Conn) bool {
	_, isTunnel := conn.RemoteAddr().(tunnel.Addr)
	return isTunnel
}

// CheckTable fails unless a file has the hash that a certificate names.
func CheckTable(c *izarkey.Certificate, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	return cmp.Or(err, file.Close(), checkSum(c, sum))
}

var errWrongTable = errors.New("the table is not the one that the certificate names")

func checkSum(c *izarkey.Certificate, sum hash.Hash) error {
	if manifest.Digest(sum.Sum(nil)) != c.Table {
		return errWrongTable
	}
	return nil
}

// SendTable is the answer to keyapi.FetchTable and FetchTableFrom. It leaves room on the uplink as a meeting does, and closes the
// connection.
func SendTable(uplink *background.Uplink, raw net.Conn, table io.Reader) error {
	conn := uplink.NewConn(raw, 1)
	defer conn.Close()
	if _, err := io.Copy(conn.Stream(0), table); err != nil {
		return err
	}
	defer time.AfterFunc(pieceTime, conn.Close).Stop()
	_ = conn.Wait() // the receiver hangs up once it has all
	return nil
}

// partSuffix ends the name of a table that has not come whole.
const partSuffix = ".part"

// Fetch gets a certified key's table. What has come outlasts a failure, and any member can send the rest.
type Fetch struct {
	Certificate *izarkey.Certificate
	Path        string // gets nothing but the whole table that the certificate names, synced
	Uplink      *background.Uplink
	Progress    func(bytes int64) // may be nil
}

// Lacking returns how many bytes have yet to come.
func (f Fetch) Lacking() int64 { return tableSize(f.Certificate) - f.have() }

func tableSize(c *izarkey.Certificate) int64 { return int64(c.Charter.Layout.Leaves) * txmss.EntrySize }

func (f Fetch) have() int64 {
	part, err := os.Stat(f.Path + partSuffix)
	if err != nil || part.Size() > tableSize(f.Certificate) {
		return 0
	}
	return part.Size()
}

// From calls one member again for as long as each call brings a piece. Only the whole table can be checked, and a wrong one
// may be the fault of whoever sent its first part. So that member then gets one try from the start.
func (f Fetch) From(ctx context.Context, call func() (*keyapi.Conn, error)) error {
	for mayBeSpoilt, furthest := f.have() > 0, f.have(); ; {
		conn, err := call()
		if err == nil {
			err = f.over(ctx, conn)
		}
		switch have := f.have(); {
		case err == nil || ctx.Err() != nil:
			return err
		case errors.Is(err, errWrongTable) && mayBeSpoilt:
			mayBeSpoilt, furthest = false, 0
		case have >= furthest+pieceSize:
			furthest = have
		default:
			return err
		}
	}
}

// Entries returns some entries of one member's table, unchecked. It closes the connection.
func (f Fetch) Entries(ctx context.Context, raw *keyapi.Conn, first uint32, count int) ([]byte, error) {
	defer raw.Close() //nolint:errcheck // we only read
	if raw.Version < keyapi.ProbesVersion {
		return nil, errors.New("its release sends only whole tables")
	}
	ctx, cancel := context.WithTimeout(ctx, pieceTime)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	rest := keyapi.TableRest{Validator: f.Certificate.Charter.Validator, From: uint64(first) * txmss.EntrySize}
	result, err := keyapi.FetchTableFrom.AskOne(raw, rest, pieceTime)
	if err := cmp.Or(err, result.Err(), raw.SetDeadline(time.Time{})); err != nil {
		return nil, err
	}
	conn := f.Uplink.NewConn(raw, 1)
	defer conn.Close()
	entries := make([]byte, count*txmss.EntrySize)
	_, err = io.ReadFull(conn.Download(0), entries)
	return entries, err
}

// over closes the connection.
func (f Fetch) over(ctx context.Context, raw *keyapi.Conn) (err error) {
	defer raw.Close() //nolint:errcheck // we only read
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	var result keyapi.Result[keyapi.None]
	validator, from := f.Certificate.Charter.Validator, f.have()
	if from > 0 && raw.Version >= keyapi.ProbesVersion {
		result, err = keyapi.FetchTableFrom.AskOne(raw, keyapi.TableRest{Validator: validator, From: uint64(from)}, pieceTime)
	} else {
		from = 0
		result, err = keyapi.FetchTable.AskOne(raw, validator, pieceTime)
	}
	if err := cmp.Or(err, result.Err(), raw.SetDeadline(time.Time{})); err != nil {
		return err
	}
	conn := f.Uplink.NewConn(raw, 1)
	defer conn.Close()

	part := f.Path + partSuffix
	file, err := os.OpenFile(part, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	switch err := cmp.Or(receiveTable(conn, f.Certificate, file, from, f.Progress), file.Close()); {
	case errors.Is(err, errWrongTable):
		return errors.Join(err, os.Remove(part))
	case err != nil:
		return cmp.Or(ctx.Err(), err)
	}
	return os.Rename(part, f.Path)
}

// receiveTable keeps so many of the file's bytes, and adds the rest.
func receiveTable(conn *background.Conn, c *izarkey.Certificate, file *os.File, have int64, progress func(int64)) error {
	sum, size := sha256.New(), tableSize(c)
	_, err := io.CopyN(sum, file, have)
	if err := cmp.Or(err, file.Truncate(have)); err != nil {
		return err
	}
	tooSlow := time.AfterFunc(pieceTime, conn.Close)
	defer tooSlow.Stop()
	for ; have < size; tooSlow.Reset(pieceTime) {
		n, err := io.CopyN(io.MultiWriter(file, sum), conn.Download(0), min(pieceSize, size-have))
		if err := cmp.Or(err, file.Sync()); err != nil {
			return err
		}
		if have += n; progress != nil {
			progress(have)
		}
	}
	return cmp.Or(checkSum(c, sum), file.Sync())
}
