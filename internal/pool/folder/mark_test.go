package folder

import (
	"database/sql"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// marksOf returns whether the rules of v0.3.0 and v0.3.1 refuse a folder, and whether they refuse its store.
func marksOf(f *Folder) [2]bool {
	db := testpool.Must(sql.Open("sqlite", f.Path(StoreFile)))
	defer func() { testpool.Must(0, db.Close()) }()
	var version int
	testpool.Must(0, db.QueryRow(`SELECT version FROM owner`).Scan(&version))
	return [2]bool{exists(f.Path(markFile)) && markIn(f.Path(markFile)) != migratedMark, version != 1}
}

func TestOnlyAPoolWhoseLogIsOnTheChainIsClosedToEarlierReleases(t *testing.T) {
	for _, name := range slices.Concat(released.WithALane, released.Commits) {
		dir := released.Unpack(t, name).Path("pool")
		for i, access := range []Access{{ReadOnly: true}, {Password: released.Password}, {Password: released.Password}, {ReadOnly: true}} {
			f := testpool.Must(Open(t.Context(), dir, access))
			testpool.Must(0, f.Close())
			isClosed := name == released.Fifth || i > 0 && slices.Contains(released.WithALane, name)
			if got := marksOf(f); got != [2]bool{isClosed, isClosed} {
				t.Errorf("%s, after opening %d: its folder and its store are closed: %v", name, i, got)
			}
		}
	}
}
