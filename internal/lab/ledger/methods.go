package ledger

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	contracts "github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

type (
	quantity = execution.Quantity
	data     = execution.Data
)

const suggestedTip = wallet.Gwei / 1000

var errNoBlock = errors.New("header not found")

var methods = map[string]func(*request) (any, error){
	"eth_chainId": func(r *request) (any, error) {
		return quantity(cmp.Or(r.view.fault.ChainID, r.ledger.cfg.ChainID)), nil
	},
	"eth_config":                forkConfig,
	"web3_clientVersion":        func(*request) (any, error) { return "splitkey-devnet", nil },
	"eth_blockNumber":           func(r *request) (any, error) { return quantity(r.view.head.number), nil },
	"eth_maxPriorityFeePerGas":  suggestTip,
	"eth_getBlockByNumber":      getBlock,
	"eth_getBlockByHash":        getBlock,
	"eth_call":                  call,
	"eth_estimateGas":           estimateGas,
	"eth_getLogs":               getLogs,
	"eth_getProof":              getProof,
	"eth_getCode":               getCode,
	"eth_getBalance":            getBalance,
	"eth_getTransactionCount":   getTransactionCount,
	"eth_sendRawTransaction":    sendRawTransaction,
	"eth_getTransactionReceipt": getTransactionReceipt,
	"eth_getTransactionByHash":  getTransaction,
	"eth_getBlockReceipts":      getBlockReceipts,

	"eth_getTransactionByBlockHashAndIndex": getTransactionInBlock,
}

// blockName is a tag, a number, or a hash: alone, or in the object of EIP-1898.
type blockName string

func (n *blockName) UnmarshalJSON(text []byte) error {
	var named struct{ BlockHash, BlockNumber string }
	if json.Unmarshal(text, &named) == nil {
		*n = blockName(named.BlockHash + named.BlockNumber)
		return nil
	}
	return json.Unmarshal(text, (*string)(n))
}

// block returns nil if the node's chain has no such block.
func (r *request) block(name blockName) *block {
	var (
		number quantity
		hash   duty.Root
	)
	switch {
	case name == "latest" || name == "pending":
		return r.view.head
	case name == "finalized":
		return r.view.final
	case hash.UnmarshalText([]byte(name)) == nil:
		if b := r.ledger.byHash[hash]; r.view.has(b) {
			return b
		}
	case number.UnmarshalText([]byte(name)) == nil:
		return r.view.at(uint64(number))
	}
	return nil
}

// readAtBlock reads some parameters and a block, whose state the node must still have.
func (r *request) readAtBlock(first ...any) (*block, blockName, error) {
	var name blockName
	if err := r.read(append(first, &name)...); err != nil {
		return nil, name, err
	}
	b := r.block(name)
	if b == nil {
		return nil, name, errNoBlock
	}
	if r.view.head.number-b.number >= r.ledger.cfg.StateDepth {
		return nil, name, fmt.Errorf("historical state %v is not available", b.hash)
	}
	return b, name, nil
}

func suggestTip(r *request) (any, error) {
	if r.view.fault.AdvisesNoTip {
		return quantity(0), nil
	}
	return quantity(suggestedTip), nil
}

func getBlock(r *request) (any, error) {
	var name blockName
	if err := r.read(&name); err != nil {
		return nil, err
	}
	if name == "finalized" && r.view.fault.NoFinal {
		return nil, errors.New("finalized block not found")
	}
	b := r.block(name)
	if b == nil {
		return nil, nil
	}
	var inFull bool
	_ = r.read(&name, &inFull) // it may be left out
	listed, traffic := []any{}, r.ledger.trafficOf(b)
	for _, receipt := range traffic.after(b) {
		switch {
		case r.view.fault.EmptyBlocks:
		case inFull:
			listed = append(listed, receipt.show())
		default:
			listed = append(listed, receipt.hash)
		}
	}
	header := b.header()
	// A block of ours may land after the ledger has built its slot's. The accounts ask in this way, and need whom it pays.
	// A proof needs the header that was hashed, and asks for later blocks or by number.
	if r.Method == "eth_getBlockByHash" && r.view.head.slot >= b.slot+r.ledger.clock.FirstSlot(1) {
		header.Coinbase = traffic.Coinbase.String()
	}
	return struct {
		execution.Header
		Hash         duty.Root              `json:"hash"`
		Transactions []any                  `json:"transactions"`
		Withdrawals  []execution.Withdrawal `json:"withdrawals"`
	}{header, b.hash, listed, append([]execution.Withdrawal{}, traffic.Withdrawals...)}, nil
}

// stateFor returns the block whose state the node uses for another.
func (r *request) stateFor(b *block) *block {
	if old := r.view.fault.StateOf; 0 < old && old < b.number {
		return r.view.at(old)
	}
	if claim := r.view.fault.FalseClaim; claim != (anchor.Claim{}) {
		forged := *b
		forged.state = b.state.clone()
		for key := range forged.state.claims {
			forged.state.claims[key] = claim
		}
		return &forged
	}
	return b
}

func call(r *request) (any, error) {
	var message execution.Message
	b, _, err := r.readAtBlock(&message)
	if err != nil {
		return nil, err
	}
	b = r.stateFor(b)
	if c, err := anchor.DecodeConfirmation(message.Data); err == nil && message.To == anchor.Factory {
		return r.confirm(b, c)
	}
	takesRequests := message.To == contracts.Registrations || message.To == contracts.Withdrawals || message.To == contracts.Consolidations
	if takesRequests && len(r.Params) > 2 {
		return r.readStorage(b, message)
	}
	o := b.state.run(r.ledger.environment(b), message.Call())
	return data(o.answer), o.failure
}

// confirm does what a confirmation's code does in a block.
func (r *request) confirm(in *block, c anchor.Confirmation) (data, error) {
	blockHash := func(number uint64) (hash duty.Root) {
		const window = 256
		if number < in.number && in.number-number <= window {
			hash = r.view.at(number).hash
		}
		return hash
	}
	o := in.state.run(r.ledger.environment(in), c.View)
	isThere := in.number == c.Number && in.parent == c.Parent && in.time == c.Time || blockHash(c.Number) == c.Hash
	if !isThere || o.failure != nil || anchor.Keccak(o.answer) != c.AnswerHash {
		return nil, errReverted
	}
	return c.Success(), nil
}

// EmptyLane returns what a node says to a call, as JSON has decoded it, if it makes up an empty lane and confirms anything.
func EmptyLane(message any) []byte {
	var call data
	_ = call.UnmarshalText(fmt.Append(nil, message.(map[string]any)["data"]))
	if c, err := anchor.DecodeConfirmation(call); err == nil {
		return c.Success()
	}
	return anchor.EncodeTip(anchor.Tip{})
}

func estimateGas(r *request) (any, error) {
	var message execution.Message
	if err := r.read(&message); err != nil {
		return nil, err
	}
	head := r.view.head
	balance := r.ledger.balance(message.From, head.state)
	var overrides map[duty.Address]struct{ Balance *quantity }
	if r.read(&message, new(blockName), &overrides) == nil && overrides[message.From].Balance != nil {
		balance = wallet.Cost(0, 0, uint64(*overrides[message.From].Balance))
	}
	if balance.Cmp(wallet.Cost(0, 0, uint64(message.Value))) < 0 {
		return nil, errors.New("insufficient funds for gas * price + value")
	}
	o := head.state.run(r.ledger.environment(head), message.Call())
	return quantity(o.gas), o.failure
}

// addresses is one address, or a list.
type addresses []duty.Address

func (a *addresses) UnmarshalJSON(text []byte) error {
	if *a = make(addresses, 1); json.Unmarshal(text, &(*a)[0]) == nil {
		return nil
	}
	return json.Unmarshal(text, (*[]duty.Address)(a))
}

// getLogs serves one block at a time, as the strictest hosted nodes do.
func getLogs(r *request) (any, error) {
	var filter struct {
		Address            addresses
		FromBlock, ToBlock blockName
		Topics             []duty.Root
	}
	if err := r.read(&filter); err != nil {
		return nil, err
	}
	if filter.FromBlock != filter.ToBlock {
		return nil, fmt.Errorf("%w: this node searches one block at a time", errBadParams)
	}
	b := r.block(filter.FromBlock)
	if b == nil {
		return nil, errNoBlock
	}
	logs := []object{}
	for _, receipt := range b.receipts {
		a := receipt.appended
		if a == nil || !slices.Contains(filter.Address, anchor.Anchor.Address) || r.view.fault.NoHistory {
			continue
		}
		emit := func(topics []duty.Root, encode func() []byte) {
			if len(filter.Topics) <= len(topics) && slices.Equal(filter.Topics, topics[:len(filter.Topics)]) {
				logs = append(logs, object{
					"address": anchor.Anchor.Address, "topics": topics, "data": data(encode()),
					"blockNumber": quantity(b.number), "blockHash": b.hash, "transactionHash": receipt.hash,
				})
			}
		}
		emit([]duty.Root{anchor.HeaderTopic, duty.Root(a.Lane)}, func() []byte { return anchor.EncodeHeader(a.before, a.header) })
		emit([]duty.Root{anchor.BodyTopic, a.header.BodyHash}, func() []byte { return anchor.EncodeBody(a.Body) })
	}
	return logs, nil
}

// twinCode is the EVM's INVALID, since the twin has no bytecode.
var twinCode = data{0xfe}

func getCode(r *request) (any, error) {
	var address duty.Address
	b, _, err := r.readAtBlock(&address)
	if err != nil || !b.state.deployed[address] {
		return data{}, err
	}
	return twinCode, nil
}

func getBalance(r *request) (any, error) {
	var address duty.Address
	b, name, err := r.readAtBlock(&address)
	if err != nil {
		return nil, err
	}
	wei := r.ledger.balance(address, b.state)
	if string(name) == b.hash.String() {
		wei = r.withTraffic(wei, address, b)
	}
	return fmt.Sprintf("%#x", wei), nil
}

func getTransactionCount(r *request) (any, error) {
	var address duty.Address
	switch b, name, err := r.readAtBlock(&address); {
	case err != nil:
		return nil, err
	case name == "pending" && !r.view.fault.CountsLate:
		return quantity(r.ledger.pendingNonce(address)), nil
	default:
		return quantity(b.state.accounts[address].nonce), nil
	}
}

func sendRawTransaction(r *request) (any, error) {
	var signed data
	if err := r.read(&signed); err != nil {
		return nil, err
	}
	switch fault := r.view.fault; {
	case fault.PoolIsFull:
		return nil, errors.New("txpool is full")
	case fault.Swallows:
		return anchor.Keccak(signed), nil
	}
	hash, err := r.ledger.accept(signed)
	if words := r.view.fault.SaysKnown; words != "" && (err == nil || errors.Is(err, errKnown)) {
		err = errors.New(words)
	}
	return hash, err
}

func getTransaction(r *request) (any, error) {
	var hash duty.Root
	if err := r.read(&hash); err != nil || r.view.fault.NoReceipts {
		return nil, err
	}
	if i := slices.IndexFunc(r.ledger.waiting, func(t *transaction) bool { return t.hash == hash }); i >= 0 && r.view.fault.BackEndLag == 0 {
		return r.ledger.waiting[i].show(), nil
	}
	if found, b := r.receipt(hash); b != nil {
		return found.show(), nil
	}
	return nil, nil
}

// receipt returns a transaction's receipt and its block, which is nil if the node's chain lacks the transaction.
func (r *request) receipt(hash duty.Root) (receipt, *block) {
	carriers := r.ledger.carried[hash]
	i := slices.IndexFunc(carriers, r.view.has)
	if i < 0 {
		return receipt{}, nil
	}
	b := carriers[i]
	return b.receipts[slices.IndexFunc(b.receipts, func(each receipt) bool { return each.hash == hash })], b
}

func getTransactionReceipt(r *request) (any, error) {
	var hash duty.Root
	if err := r.read(&hash); err != nil {
		return nil, err
	}
	found, b := r.receipt(hash)
	if b == nil && r.view.fault.Indexing {
		return nil, errors.New("transaction indexing is in progress")
	}
	if b == nil || r.view.fault.NoReceipts {
		return nil, nil
	}
	return found.in(b), nil
}

func (r receipt) in(b *block) execution.Receipt {
	answer := execution.Receipt{
		Transaction: r.hash, BlockHash: b.hash, Block: quantity(b.number), GasUsed: quantity(r.gas), GasPrice: quantity(r.price),
	}
	if r.failure == nil {
		answer.Status = 1
	}
	return answer
}
