package chain

import (
	"encoding/json"
	"errors"
	"net/http"
)

const (
	contentJSON   = "application/json"
	contentSSZ    = "application/octet-stream"
	versionHeader = "Eth-Consensus-Version"
)

// object is a JSON object.
type object = map[string]any

// apiError is the Beacon API's error message.
type apiError struct {
	Code     int       `json:"code"`
	Message  string    `json:"message"`
	Failures []failure `json:"failures,omitempty"`
}

// failure says why a node refused one message of a list.
type failure struct {
	Index   int    `json:"index"`
	Message string `json:"message"`
}

func (p *apiError) Error() string { return p.Message }

func badRequest(err error) error { return &apiError{Code: http.StatusBadRequest, Message: err.Error()} }

// handler serves a request, or returns an error before it has written anything.
type handler func(http.ResponseWriter, *http.Request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	err := h(w, r)
	if err == nil {
		return
	}
	p, ok := errors.AsType[*apiError](err)
	if !ok {
		p = &apiError{Code: http.StatusInternalServerError, Message: err.Error()}
	}
	w.Header().Set("Content-Type", contentJSON)
	w.WriteHeader(p.Code)
	_ = json.NewEncoder(w).Encode(p)
}

func sendJSON(w http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err == nil {
		send(w, contentJSON, body)
	}
	return err
}

// send ignores a failed write: it means that the client has gone, as killed operators do.
func send(w http.ResponseWriter, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	_, _ = w.Write(body)
}
