package requests

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/request"
)

const (
	// Dir is the folder, within a pool's, that has a folder for each set of requests.
	Dir = "requests"
	// TransactionsFile lists all of a set's transactions, in order.
	TransactionsFile = "transactions.json"
	// Withdrawals is the kind of a set of partial withdrawals.
	Withdrawals = "withdraw"

	draftSuffix = ".new" // of a set's folder, until it is whole
)

// Transaction is a request as eth_sendTransaction takes it, with what it does.
type Transaction struct {
	execution.Message
	What string `json:"what"`
}

// Written says where some requests are.
type Written struct {
	Dir       string
	Addresses int
	Batches   int
	CallFiles []string // one for each address that is a contract
	Again     bool     // an earlier command has written the same ones
}

// Write saves requests as a list of transactions, and as batches for a Safe. The folder appears whole, and is named after
// its kind and its contents, less the fees.
func Write(poolDir, kind string, chainID uint64, all []Request) (Written, error) {
	transactions := make([]Transaction, len(all))
	for i, r := range all {
		transactions[i] = Transaction{execution.NewMessage(r.Call), r.What}
		transactions[i].ChainID, transactions[i].From = execution.Quantity(chainID), r.From
	}
	list := encode(transactions)
	unpriced := slices.Clone(transactions) // the same request at another fee is a repeat too
	for i := range unpriced {
		unpriced[i].Value = 0
	}
	hash := anchor.Keccak(encode(unpriced))
	batches, addresses := split(all)
	w := Written{Dir: filepath.Join(poolDir, Dir, fmt.Sprintf("%s-%x", kind, hash[:6])), Addresses: addresses, Batches: len(batches)}
	if _, err := os.Stat(w.Dir); err == nil {
		w.Again = true
	} else if err := checkInNoOtherSet(poolDir, kind, transactions); err != nil {
		return w, err
	}
	into, err := w.Dir, error(nil) // a repeat replaces each file, so that the set is there at every moment
	if !w.Again {
		into += draftSuffix
		err = os.RemoveAll(into)
	}
	for i := 0; i < len(batches) && err == nil; i++ {
		name := fmt.Sprintf("safe-%0*d-%v.json", len(strconv.Itoa(len(batches))), i+1, batches[i][0].From)
		title := fmt.Sprintf("Splitkey %s, batch %d of %d", kind, i+1, len(batches))
		err = disk.Save(filepath.Join(into, name), encode(safeBatch(title, chainID, batches[i], time.Now())))
	}
	for address, calls := range plainCalls(all) {
		w.CallFiles = append(w.CallFiles, filepath.Join(w.Dir, CallsFile(address)))
		err = cmp.Or(err, disk.Save(filepath.Join(into, CallsFile(address)), encode(calls)))
	}
	slices.Sort(w.CallFiles)
	if err == nil {
		err = disk.Save(filepath.Join(into, TransactionsFile), list)
	}
	if err != nil || w.Again {
		return w, err
	}
	sets, err := disk.OS(filepath.Dir(w.Dir))
	if err == nil {
		err = os.Rename(into, w.Dir)
	}
	if err != nil {
		return w, err
	}
	return w, sets.SyncDir()
}

// CallsFile names the file with the calls that a contract must make.
func CallsFile(contract duty.Address) string { return fmt.Sprintf("calls-%v.json", contract) }

// plainCall is a request with nothing that belongs to a transaction or a wallet.
type plainCall struct {
	To    string         `json:"to"`
	Value uint64         `json:"value,string"` // in wei
	Data  execution.Data `json:"data"`
	What  string         `json:"what"`
}

func plainCalls(all []Request) map[duty.Address][]plainCall {
	calls := map[duty.Address][]plainCall{}
	for _, r := range all {
		if r.ByContract {
			calls[r.From] = append(calls[r.From], plainCall{checksummed(r.To), r.Value, r.Data, r.What})
		}
	}
	return calls
}

// ErrWrittenBefore says that another set has one of the same withdrawals.
var ErrWrittenBefore = errors.New("if that set was sent and you want to take more, or if you will never send it, " +
	"move its folder out of " + Dir + "/ and run this again")

// checkInNoOtherSet fails if another set takes the same amount from one of the same validators. The same command gives
// another set once a validator has come or gone. Any other kind of request does nothing the second time.
func checkInNoOtherSet(poolDir, kind string, transactions []Transaction) error {
	if kind != Withdrawals {
		return nil
	}
	asked := map[string]bool{}
	for _, t := range transactions {
		asked[string(t.Data)] = true
	}
	sets, err := readSets(poolDir, isOfWithdrawals)
	for _, set := range sets {
		for _, t := range set.transactions {
			if asked[string(t.Data)] {
				return fmt.Errorf("nothing was written, since %s has one of these already (%s): %w", filepath.Join(poolDir, set.path), t.What, ErrWrittenBefore)
			}
		}
	}
	return err
}

// CheckNeverWritten fails if a pool's folder has a transaction that registers a leanXMSS key. A wallet may hold it for days.
func CheckNeverWritten(poolDir string, key xmss.PublicKey) error {
	sets, err := os.ReadDir(filepath.Join(poolDir, Dir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, set := range sets {
		path := filepath.Join(poolDir, Dir, set.Name(), TransactionsFile)
		list, err := os.ReadFile(path)
		if err != nil && set.IsDir() && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if bytes.Contains(list, hex.AppendEncode(nil, key[:])) {
			return fmt.Errorf("%s registers its leanXMSS key for Izar, and nobody signs with that key after a stop. "+
				"If no wallet will ever send that transaction, delete its folder and run this again", path)
		}
	}
	return nil
}

func encode(value any) []byte {
	text, _ := json.MarshalIndent(value, "", "  ") // our own values always have a JSON form
	return append(text, '\n')
}

// split keeps the order of each address's requests.
func split(all []Request) (batches [][]Request, addresses int) {
	type filling struct{ batch, bytes int }
	open := map[duty.Address]filling{}
	for _, r := range all {
		f, begun := open[r.From]
		if !begun || len(batches[f.batch]) == request.MostBatchCalls || f.bytes+len(r.Data) > request.MostBatchBytes {
			f, batches = filling{batch: len(batches)}, append(batches, nil)
		}
		batches[f.batch], open[r.From] = append(batches[f.batch], r), filling{f.batch, f.bytes + len(r.Data)}
	}
	return batches, len(open)
}

type object = map[string]any

// safeBatch returns the file that Safe's Transaction Builder imports. Its checksum leaves out the name.
func safeBatch(name string, chainID uint64, batch []Request, now time.Time) object {
	var calls []any
	for _, r := range batch {
		calls = append(calls, object{
			"to": checksummed(r.To), "value": strconv.FormatUint(r.Value, 10), "data": execution.Data(r.Data),
			"contractMethod": nil, "contractInputsValues": nil,
		})
	}
	meta := object{"name": nil, "description": "", "createdFromSafeAddress": checksummed(batch[0].From), "createdFromOwnerAddress": ""}
	file := object{"version": "1.0", "chainId": strconv.FormatUint(chainID, 10), "createdAt": now.UnixMilli(), "meta": meta, "transactions": calls}
	meta["checksum"] = anchor.Keccak(appendForChecksum(nil, file))
	meta["name"] = name
	return file
}

// appendForChecksum writes an object as the list of its sorted keys, and then each value with a comma.
func appendForChecksum(text []byte, value any) []byte {
	switch value := value.(type) {
	case object:
		keys := slices.Sorted(maps.Keys(value))
		text = appendForChecksum(append(text, '{'), keys)
		for _, key := range keys {
			text = append(appendForChecksum(text, value[key]), ',')
		}
		return append(text, '}')
	case []any:
		text = append(text, '[')
		for i, item := range value {
			if i > 0 {
				text = append(text, ',')
			}
			text = appendForChecksum(text, item)
		}
		return append(text, ']')
	}
	plain, _ := json.Marshal(value) // as in encode
	return append(text, plain...)
}

// checksummed writes an address in the mixed case of EIP-55.
func checksummed(a duty.Address) string { return bellatrix.ExecutionAddress(a).String() }
