package operator

import (
	"io"
	"log/slog"
	"regexp"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// The engine and the links know a peer only by its id. The log turns each id into the peer's name.

var operatorInText = regexp.MustCompile(`\boperator [0-9]+\b`)

// logFormat returns the format that a configuration asks for, with names.
func (o *operator) logFormat(config Config) func(io.Writer) slog.Handler {
	return func(w io.Writer) slog.Handler { return config.logHandler(w, o.peerList.nameIn) }
}

// nameIn replaces the ids in one attribute of a line, or in its message.
func (l *peerList) nameIn(_ []string, attribute slog.Attr) slog.Attr {
	switch value := attribute.Value.Any().(type) {
	case p2p.ID:
		return slog.String(attribute.Key, l.nameOf(cluster.OperatorID(value)))
	case cluster.OperatorID:
		return slog.String(attribute.Key, l.nameOf(value))
	case []cluster.OperatorID:
		var names []string
		for _, id := range value {
			names = append(names, l.nameOf(id))
		}
		return slog.String(attribute.Key, strings.Join(names, ","))
	case error:
		return slog.String(attribute.Key, l.nameInText(value.Error()))
	case string:
		return slog.String(attribute.Key, l.nameInText(value))
	}
	return attribute
}

func (l *peerList) nameInText(text string) string {
	return operatorInText.ReplaceAllStringFunc(text, func(mention string) string {
		id, _ := strconv.ParseUint(strings.TrimPrefix(mention, "operator "), 10, 32)
		if name := l.knownName(cluster.OperatorID(id)); name != "" {
			return name
		}
		return mention
	})
}

func (l *peerList) nameOf(id cluster.OperatorID) string {
	if name := l.knownName(id); name != "" {
		return name
	}
	return strconv.FormatUint(uint64(id), 10)
}

// knownName takes no lock, since a line may be logged while l.mu is held.
func (l *peerList) knownName(id cluster.OperatorID) string {
	names := l.names.Load()
	if names == nil {
		return ""
	}
	return (*names)[id]
}
