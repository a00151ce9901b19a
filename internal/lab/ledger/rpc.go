package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

const maxRequest = 5 << 20

// JSON-RPC's codes.
const (
	codeReverted  = 3
	codeServer    = -32000
	codeNoMethod  = -32601
	codeBadParams = -32602
	codeNotJSON   = -32700
)

var errBadParams = errors.New("invalid arguments")

type object = map[string]any

// request is one call at one node. The ledger is locked while it is answered.
type request struct {
	ID     json.RawMessage
	Method string
	Params []json.RawMessage

	ledger *Ledger
	view   view
}

// Node returns the JSON-RPC service of one node.
func (l *Ledger) Node(id uint32) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call request
		answer := object{"error": object{"code": codeNotJSON, "message": "parse error"}}
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&call); err == nil {
			answer = l.answer(id, &call)
		}
		if fault := call.view.fault; fault.Hangs {
			_, _ = io.Copy(io.Discard, r.Body) // or the server would not notice that the client has gone
			<-r.Context().Done()
			return
		} else if fault.LosesAnswers && call.Method == "eth_sendRawTransaction" {
			panic(http.ErrAbortHandler)
		}
		if answer == nil {
			http.Error(w, "the execution node is down", http.StatusServiceUnavailable)
			return
		}
		answer["jsonrpc"], answer["id"] = "2.0", call.ID
		send(w, answer)
	})
}

// DepositContract answers the Beacon API's /eth/v1/config/deposit_contract, from which a client learns the chain id.
func (l *Ledger) DepositContract(w http.ResponseWriter, _ *http.Request) {
	const mainnets = "0x00000000219ab540356cbb839cbe05303d7705fa"
	send(w, object{"data": object{"chain_id": strconv.FormatUint(l.cfg.ChainID, 10), "address": mainnets}})
}

func send(w http.ResponseWriter, answer object) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // fails only if the client has gone
}

// answer returns nil if the node is down, or hangs.
func (l *Ledger) answer(node uint32, r *request) object {
	defer l.enter()()
	fault := l.faults[node]
	if !isOfPool(r.Method) {
		fault.Lag += fault.BackEndLag
	}
	if r.ledger, r.view = l, l.viewWith(node, fault); fault.Down || fault.Hangs {
		return nil
	}
	serve, known := methods[r.Method]
	if !known {
		return object{"error": object{"code": codeNoMethod, "message": fmt.Sprintf("the method %s does not exist", r.Method)}}
	}
	result, err := serve(r)
	code := codeServer
	switch {
	case err == nil:
		return object{"result": result}
	case errors.Is(err, errNoForks):
		code = codeNoMethod
	case errors.Is(err, errBadParams):
		code = codeBadParams
	case errors.Is(err, errReverted):
		code = codeReverted
	}
	return object{"error": object{"code": code, "message": err.Error()}}
}

// read fills in the first parameters, all of which must be there.
func (r *request) read(into ...any) error {
	if len(r.Params) < len(into) {
		return fmt.Errorf("%w: %s needs %d", errBadParams, r.Method, len(into))
	}
	for i, value := range into {
		if err := json.Unmarshal(r.Params[i], value); err != nil {
			return fmt.Errorf("%w: argument %d: %w", errBadParams, i, err)
		}
	}
	return nil
}
