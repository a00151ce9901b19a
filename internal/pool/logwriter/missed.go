package logwriter

import (
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// keepShown keeps the latest takeover that an operator has shown, unchecked. The caller holds the log.
func (w *Writer) keepShown(l *link, mandate *poollog.Mandate) {
	if mandate == nil || mandate.Takeover == nil {
		return
	}
	if w.shown == nil {
		w.shown = map[manifest.Key]poollog.Mandate{}
	}
	if kept, has := w.shown[l.record.Identity]; !has || kept.Takeover.Number < mandate.Takeover.Number {
		w.shown[l.record.Identity] = *mandate
	}
}

// MissedTakeovers returns the guardian's takeovers that operators have shown, and that our copy should have taken and
// could not.
func (w *Writer) MissedTakeovers() (missed []poollog.Mandate) {
	for _, mandate := range w.shown {
		if w.Log.HasMissed(&mandate) {
			missed = append(missed, mandate)
		}
	}
	return missed
}
