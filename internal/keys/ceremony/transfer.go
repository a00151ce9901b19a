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

func checkSum(c *izarkey.Certificate, sum hash.Hash) error {
	if manifest.Digest(sum.Sum(nil)) != c.Table {
		return errors.New("the table is not the one that the certificate names")
	}
	return nil
}

// SendTable is the answer to keyapi.FetchTable. It leaves room on the uplink as a meeting does, and closes the connection.
func SendTable(raw net.Conn, table io.Reader) error {
	conn := background.NewConn(raw, 1)
	defer conn.Close()
	if _, err := io.Copy(conn.Stream(0), table); err != nil {
		return err
	}
	defer time.AfterFunc(pieceTime, conn.Close).Stop()
	_ = conn.Wait() // the receiver hangs up once it has all
	return nil
}

// FetchTable gets a certified key's table from a member that was greeted, and closes the connection.
// The path gets nothing but the whole table that the certificate names, synced. progress is told the bytes so far.
func FetchTable(ctx context.Context, raw *keyapi.Conn, c *izarkey.Certificate, path string, progress func(int64)) error {
	defer raw.Close() //nolint:errcheck // we only read
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	result, err := keyapi.FetchTable.AskOne(raw, c.Charter.Validator, pieceTime)
	if err := cmp.Or(err, result.Err(), raw.SetDeadline(time.Time{})); err != nil {
		return err
	}
	conn := background.NewConn(raw, 1)
	defer conn.Close()

	partial := path + ".part"
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := cmp.Or(receiveTable(conn, c, file, progress), file.Close()); err != nil {
		return errors.Join(cmp.Or(ctx.Err(), err), os.Remove(partial))
	}
	return os.Rename(partial, path)
}

func receiveTable(conn *background.Conn, c *izarkey.Certificate, file *os.File, progress func(int64)) error {
	tooSlow := time.AfterFunc(pieceTime, conn.Close)
	defer tooSlow.Stop()
	sum, size := sha256.New(), int64(c.Charter.Layout.Leaves)*txmss.EntrySize
	for have := int64(0); have < size; tooSlow.Reset(pieceTime) {
		n, err := io.CopyN(io.MultiWriter(file, sum), conn.Stream(0), min(pieceSize, size-have))
		if err := cmp.Or(err, file.Sync()); err != nil {
			return err
		}
		have += n
		progress(have)
	}
	return checkSum(c, sum)
}
