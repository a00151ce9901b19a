package vault

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

type state struct {
	data    [][]byte
	secrets []Secret
}

func stateOf(opened *Opened) state { return state{allData(opened), opened.Secrets} }

// fork saves two changes to a copy of a file. It returns the new file, and what that has held after each change.
func fork(t *testing.T, file []byte, firstSecret int) ([]byte, []state) {
	fs := diskWithPaged(file)
	var states []state
	for i := range 2 {
		p, opened, err := OpenPaged(fs, pagedName, "operator", pagedPassword)
		must(t, err)
		added := secretsFrom(firstSecret+i, firstSecret+i+1)
		must(t, p.Append(&Change{Write: writerOf(added[0][:]), Added: added, Erased: []SecretName{opened.Secrets[firstSecret/100].Name()}}))
		_, opened, err = OpenPaged(fs, pagedName, "operator", pagedPassword)
		must(t, err)
		states = append(states, stateOf(opened))
	}
	file, err := fs.ReadFile(pagedName)
	must(t, err)
	return file, states
}

// A mirror whose halves have run apart may serve each page from either. So may a disk that loses writes after a restore.
func TestPagesOfTwoForksNeverMakeAThirdState(t *testing.T) {
	_, common := tell(t, memdisk.New(), 0)
	ours, ourStates := fork(t, common, 500)
	theirs, theirStates := fork(t, common, 600)
	for choice := range 1 << (len(ours) / pageSize) {
		mixed := slices.Clone(ours)
		for page := range uint32(len(ours) / pageSize) {
			if choice>>page&1 == 1 {
				copy(pageOf(mixed, page), pageOf(theirs, page))
			}
		}
		p, opened, err := OpenPaged(diskWithPaged(mixed), pagedName, "operator", pagedPassword)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		must(t, err)
		// The other fork's spares have secrets that this one has erased, so a mixture must be written anew.
		if isMixed := !slices.Equal(mixed, ours) && !slices.Equal(mixed, theirs); opened.Interrupted != isMixed {
			t.Fatalf("with the pages %b of the other fork, the vault needs a rewrite: %v", choice, opened.Interrupted)
		}
		if opened.Interrupted && !errors.Is(p.Append(&Change{Write: writerOf(nil)}), ErrNeedsRewrite) {
			t.Fatalf("with the pages %b of the other fork, a save leaves them in the file", choice)
		}
		if !reflect.DeepEqual(stateOf(opened), ourStates[1]) && !reflect.DeepEqual(stateOf(opened), theirStates[1]) {
			t.Fatalf("with the pages %b of the other fork, the vault opens in a state that is the last of neither", choice)
		}
	}
}

func TestASaveMovesNoSecretOfAnotherFork(t *testing.T) {
	_, common := tell(t, memdisk.New(), 0)
	ours, _ := fork(t, common, 500)
	theirs, _ := fork(t, common, 600)
	fs := diskWithPaged(ours)
	p, _, err := OpenPaged(fs, pagedName, "operator", pagedPassword)
	must(t, err)
	f, err := fs.Edit(pagedName)
	must(t, err)
	_, err = f.WriteAt(theirs[len(common):], int64(len(common)))
	must(t, errors.Join(err, f.Close()))
	if err := p.Append(&Change{Write: writerOf(nil), Erased: []SecretName{secretsFrom(0, 1)[0].Name()}}); !errors.Is(err, ErrNeedsRewrite) {
		t.Errorf("got the error %v", err)
	}
}
