package ledger

import (
	"bytes"
	"encoding/gob"
	"errors"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func TestALaterVersionIsRefusedByName(t *testing.T) {
	var later bytes.Buffer
	encoder, fs := gob.NewEncoder(&later), memdisk.New()
	password := keystore.PasswordOf("for tests only")
	if err := errors.Join(encoder.Encode(99), encoder.Encode(Contents{})); err != nil {
		t.Fatal(err)
	}
	if _, err := keystore.Create(fs, File, kind, password, keystore.Light, later.Bytes()); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(fs, password); !errors.Is(err, keystore.ErrVersion) || !strings.Contains(err.Error(), "version 99") {
		t.Errorf("got %v", err)
	}
}
