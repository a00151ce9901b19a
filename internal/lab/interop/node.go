package interop

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The judge has a client of its own, so that it shares no mistake with the operator's.

func open(ctx context.Context, method, url string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 500))
	return nil, fmt.Errorf("%s: %s: %s", url, response.Status, reason)
}

func fetch(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	answer, err := open(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	defer func() { _ = answer.Close() }()
	return io.ReadAll(answer)
}

// get reads the data of an answer of the Beacon API.
func (n node) get(ctx context.Context, path string, data any) error {
	return n.ask(ctx, http.MethodGet, path, nil, data)
}

func (n node) ask(ctx context.Context, method, path string, body []byte, data any) error {
	answer, err := fetch(ctx, method, n.api.url()+path, body)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(answer, &struct{ Data any }{data}); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// events hands the data of each event on some topics to hear, until ctx ends.
func (n node) events(ctx context.Context, hear func(data []byte) error, topics ...string) error {
	stream, err := open(ctx, http.MethodGet, n.api.url()+"/eth/v1/events?topics="+strings.Join(topics, "&topics="), nil)
	if err == nil {
		defer func() { _ = stream.Close() }()
		err = readEvents(stream, hear)
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("the events of %s: %w", n.api.url(), err)
}

func readEvents(stream io.Reader, hear func(data []byte) error) error {
	lines := bufio.NewScanner(stream)
	for lines.Scan() {
		data, isData := bytes.CutPrefix(lines.Bytes(), []byte("data:"))
		if !isData {
			continue
		}
		if err := hear(data); err != nil {
			return err
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

// call makes a JSON-RPC call to geth.
func (n node) call(ctx context.Context, result any, method string, params ...any) error {
	request, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
	if err != nil {
		return err
	}
	text, err := fetch(ctx, http.MethodPost, n.execution.url(), request)
	if err != nil {
		return err
	}
	answer := struct {
		Result any
		Error  struct{ Message string }
	}{Result: result}
	if err = json.Unmarshal(text, &answer); err == nil && answer.Error.Message != "" {
		err = errors.New(answer.Error.Message)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

func (n node) progress(ctx context.Context) (head duty.Slot, finalised duty.Epoch, err error) {
	var syncing struct {
		Head duty.Slot `json:"head_slot,string"`
	}
	var checkpoints struct {
		Finalized struct {
			Epoch duty.Epoch `json:",string"`
		}
	}
	err = errors.Join(n.get(ctx, "/eth/v1/node/syncing", &syncing), n.get(ctx, "/eth/v1/beacon/states/head/finality_checkpoints", &checkpoints))
	return syncing.Head, checkpoints.Finalized.Epoch, err
}

// metrics is a page in Prometheus's text format.
type metrics string

func (m *metrics) read(ctx context.Context, at node) error {
	page, err := fetch(ctx, http.MethodGet, at.metrics.url()+"/metrics", nil)
	*m = metrics(page)
	return err
}

// sum adds up the series of that name whose labels contain label.
func (m metrics) sum(name, label string) (total int) {
	for line := range strings.Lines(string(m)) {
		series, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if found, labels, _ := strings.Cut(series, "{"); found == name && strings.Contains(labels, label) {
			count, _ := strconv.ParseFloat(value, 64)
			total += int(count)
		}
	}
	return total
}
