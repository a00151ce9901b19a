package logkeeper

import (
	"context"
	"crypto/ed25519"
	"net"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Each operator is called several times in an epoch, and a large log takes a second to read.
func TestACallThatFindsNothingNewLeavesABystandersLogOnTheDisk(t *testing.T) {
	inCourt(t, func(c *court) {
		c.up = testpool.IDs(7, 7)
		c.order(creation(1), 7, 9)
		bystander := c.keepers[7].pools()[c.id]
		time.Sleep(idleLife)
		bystander.dropIfIdle()
		must(c, c.keepers[9].Consult(c.Context(), c.id, testpool.Record(7)))
		must(c, c.keepers[9].Inform(c.Context(), c.id, testpool.Record(7)))
		if bystander.state.Load() != nil {
			c.Error("it has read its log")
		}
		must(c, c.keepers[8].Consult(c.Context(), c.id, testpool.Record(7)))
		if c.keepers[8].Head(c.id).Height != 1 {
			c.Error("it has not shown its entry to one that lacked it")
		}
		time.Sleep(time.Second) // for the readers' rest
	})
}

func TestAFormerFellowThatNeverCatchesUpIsNotOfferedTheLogWithoutEnd(t *testing.T) {
	inCourt(t, func(c *court) {
		c.order(creation(1), 9)
		c.order(creation(2), 9)
		offers := 0
		start := c.keepers[8].Head(c.id)
		take := keyapi.InTurn(func(entries []poollog.Decided) (poollog.Head, error) {
			time.Sleep(10 * time.Millisecond)
			if offers++; offers%2 == 0 {
				return start, nil
			}
			return poollog.Head{Height: 1, Entry: entries[0].Digest()}, nil
		})
		c.keepers[9].Dial = func(context.Context, manifest.OperatorRecord, ed25519.PrivateKey) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go func() {
				conn := &keyapi.Conn{Conn: theirs}
				welcome := func(keyapi.Greeting) (keyapi.Welcome, error) { return keyapi.Welcome{}, nil }
				stand := func(keyapi.None) (poollog.Standing, error) { return poollog.Standing{Head: start}, nil }
				for r, err := conn.Next(time.Hour); err == nil; r, err = conn.Next(time.Hour) {
					switch r.Step {
					case keyapi.Greet.Name:
						_ = keyapi.Greet.Serve(conn, r, keyapi.InTurn(welcome))
					case keyapi.Standing.Name:
						_ = keyapi.Standing.Serve(conn, r, keyapi.InTurn(stand))
					default:
						_ = keyapi.Offer.Serve(conn, r, take)
					}
				}
			}()
			return ours, nil
		}
		ctx, cancel := context.WithTimeout(c.Context(), 2*CallTime)
		defer cancel()
		err := c.keepers[9].Inform(ctx, c.id, testpool.Record(8))
		time.Sleep(time.Second)
		if err == nil || offers > 4 {
			c.Errorf("a log of two entries was offered %d times: %v", offers, err)
		}
	})
}
