package deposits

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// Find reads first deposits back from the folder's files, in the order of their messages. It takes only those that
// verify, since anybody may have edited a file.
func (l *Ledger) Find(messages []deposit.Message) ([]deposit.Data, error) {
	found, missing := make([]deposit.Data, len(messages)), map[deposit.Message]int{}
	for i, message := range messages {
		missing[message] = i
	}
	version := l.folder.Definition.Network.GenesisForkVersion
	for number := l.last; number > 0 && len(missing) > 0; number = l.batchBefore(number) {
		for _, path := range manifest.Files(l.folder.Path(folder.DepositsDir, strconv.Itoa(number))) {
			deposits, _ := readDeposits(path) // a damaged file matters only if a deposit stays missing
			for _, d := range deposits {
				if i, wanted := missing[d.Message]; wanted && d.GenesisForkVersion == version && d.Verify() == nil {
					found[i] = d
					delete(missing, d.Message)
				}
			}
		}
	}
	if at := slices.IndexFunc(found, func(d deposit.Data) bool { return d.PublicKey == tbls.PublicKey{} }); at >= 0 {
		return nil, fmt.Errorf("%s lacks the deposit of %v. It may have been handed out before, so it is not written again",
			l.folder.Path(folder.DepositsDir), messages[at].PublicKey)
	}
	return found, nil
}

// batchBefore returns the highest number under this one that has a folder, or zero.
func (l *Ledger) batchBefore(number int) (before int) {
	for _, other := range l.numbers {
		if other < number {
			before = max(before, other)
		}
	}
	return before
}
