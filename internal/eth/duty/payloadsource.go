package duty

// PayloadSource says who built a block's execution payload.
type PayloadSource string

// The sources of a payload.
const (
	SourceLocal   PayloadSource = "local"   // a member's own execution node
	SourceBuilder PayloadSource = "builder" // an MEV builder, before Gloas
	SourceBid     PayloadSource = "bid"     // a staked builder, from Gloas on
	SourceUnknown PayloadSource = "unknown" // the committee decided without us
)

// PayloadSources lists them all.
var PayloadSources = [...]PayloadSource{SourceLocal, SourceBuilder, SourceBid, SourceUnknown}

// Earnings is where a block's payload came from, and what it promises to the fee recipient.
type Earnings struct {
	Source PayloadSource
	Gwei   uint64 // or UnknownGwei
}

// EarningsOf describes a decided proposal, and returns zero for any other value. whole is the decided block, and own
// is the block of our own node. Either may be nil.
//
// A bid states its value. Any other value is known only to a node that had the same payload.
func EarningsOf(decided, whole, own Value) Earnings {
	earnings := Earnings{SourceLocal, UnknownGwei}
	switch outline := decided.(type) {
	case BlockOutline:
		if outline.Blinded {
			earnings.Source = SourceBuilder
		}
	case *BidOutline:
		if !outline.SelfBuilt() {
			return Earnings{SourceBid, outline.claimedGwei()}
		}
	default:
		return Earnings{}
	}
	decidedHash, _ := payloadOf(whole)
	if hash, gwei := payloadOf(own); hash == decidedHash {
		earnings.Gwei = gwei
	}
	return earnings
}

// payloadOf returns the hash of a block's payload, and what the node that gave the block says that it pays.
func payloadOf(block Value) (hash Root, gwei uint64) {
	switch b := block.(type) {
	case *Block:
		return Root(b.contents.Block.Body.ExecutionPayload.BlockHash), b.PayloadGwei
	case *BlindedBlock:
		return Root(b.block.Body.ExecutionPayloadHeader.BlockHash), b.PayloadGwei
	case *BidBlock:
		return Root(b.Bid().BlockHash), b.PayloadGwei
	}
	return Root{}, UnknownGwei
}
