package monitor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Why an operator gives no answer. A first sentence says what was found, and any others what to do.
var (
	ErrNotRunning = errors.New("no operator answers for this folder; start it with `splitkey run`")
	ErrHung       = errors.New("the operator's port is open, but no answer comes: the process hangs, or is paused. " +
		"Do not start a second one. Read its log, and then resume or restart it")
)

var errEarlierRelease = errors.New("the running operator is of an earlier release, which cannot do that")

// Client speaks to one running operator.
type Client struct {
	contact contact
	http    *http.Client
}

// Find returns a client of the operator that wrote contactFile.
func Find(contactFile string) (*Client, error) { return FindOver(sockets.TCP, contactFile) }

// FindOver is Find on another network.
func FindOver(network sockets.Network, contactFile string) (*Client, error) {
	c := &Client{http: &http.Client{Transport: sockets.Transport(network)}}
	data, err := os.ReadFile(contactFile)
	if err == nil {
		err = json.Unmarshal(data, &c.contact)
	}
	if err != nil {
		return nil, notRunning(err)
	}
	return c, nil
}

// Status asks how the operator is doing.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return get[Status](ctx, c, statusPath)
}

// Overview asks for all that the status page shows.
func (c *Client) Overview(ctx context.Context) (Overview, error) {
	return get[Overview](ctx, c, overviewPath)
}

// Duties asks for the remembered duties of a slot, or of a validator, or both. An empty string is any.
func (c *Client) Duties(ctx context.Context, slot, validator string) ([]tracker.Duty, error) {
	return get[[]tracker.Duty](ctx, c, dutiesPath+"?"+url.Values{"slot": {slot}, "validator": {validator}}.Encode())
}

// CanStop asks whether the operator can be away for so long, from now on. It reserves nothing.
func (c *Client) CanStop(ctx context.Context, absence time.Duration) (StopAdvice, error) {
	return get[StopAdvice](ctx, c, canStopFor(absence))
}

func canStopFor(absence time.Duration) string {
	return canStopPath + "?" + url.Values{"for": {absence.String()}}.Encode()
}

// ReserveStop is CanStop, and with a yes reserves the absence. In an upgrade it is v0.3.1 that runs, and that cannot.
func (c *Client) ReserveStop(ctx context.Context, absence time.Duration) (StopAdvice, error) {
	advice, err := ask[StopAdvice](ctx, c, http.MethodPost, canStopFor(absence))
	if errors.Is(err, errEarlierRelease) {
		if advice, err = c.CanStop(ctx, absence); advice.CanStop {
			advice.note("The running operator is of a release that reserves nothing, so another member can hear yes too. " +
				"Make sure that none is about to stop.")
		}
	}
	return advice, err
}

// CancelStop ends the reservation, if there is one.
func (c *Client) CancelStop(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodDelete, canStopPath)
	return err
}

// CheckAlive fails if only a restart can help the operator.
func (c *Client) CheckAlive(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodGet, healthPath)
	return err
}

// URL returns where the service is.
func (c *Client) URL() string { return c.contact.URL }

func get[T any](ctx context.Context, c *Client, path string) (T, error) {
	return ask[T](ctx, c, http.MethodGet, path)
}

func ask[T any](ctx context.Context, c *Client, method, path string) (answer T, err error) {
	body, err := c.call(ctx, method, path)
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	return answer, err
}

// Vouch confirms the operator's disk.
func (c *Client) Vouch(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodPost, vouchPath)
	return err
}

// Reload has the operator read its configuration file again. After an error, nothing has changed.
func (c *Client) Reload(ctx context.Context) (Reloaded, error) {
	return ask[Reloaded](ctx, c, http.MethodPost, reloadPath)
}

// Restart has the worker stop at its next good moment, and its keeper start the next. It waits for neither.
func (c *Client) Restart(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodPost, restartPath)
	return err
}

// SameProcess reports whether two clients were found while one and the same worker ran.
func (c *Client) SameProcess(other *Client) bool { return c.contact.Token == other.contact.Token }

// CheckReach has the operator ask other operators to call it, and returns who got through.
func (c *Client) CheckReach(ctx context.Context) (forwarder.Reach, error) {
	return ask[forwarder.Reach](ctx, c, http.MethodPost, reachPath)
}

func (c *Client) call(ctx context.Context, method, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.contact.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+c.contact.Token)
	response, err := c.http.Do(request)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, ErrHung // a port that nobody has open refuses at once
	}
	if err != nil {
		return nil, notRunning(err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusMethodNotAllowed {
		return nil, errEarlierRelease
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the operator refused: %s", bytes.TrimSpace(body))
	}
	return body, err
}

func notRunning(err error) error { return fmt.Errorf("%w (%w)", ErrNotRunning, err) }
