package ledger

// KnownWords has each client's refusal of a transaction that it has already. Fault.SaysKnown takes one.
var KnownWords = map[string]string{
	"geth":       "already known",
	"nethermind": "AlreadyKnown",
	"besu":       "Known transaction",
	"erigon":     "ALREADY_EXISTS: already known",
	"reth":       "already known",
}

// isOfPool reports whether a load balancer hands a method to the back end that has the pool of transactions.
func isOfPool(method string) bool {
	return method == "eth_sendRawTransaction" || method == "eth_getTransactionCount"
}
