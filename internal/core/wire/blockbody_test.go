package wire_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func piece(size, index uint32, text string) *wire.Piece {
	return &wire.Piece{BodySize: size, Index: index, Bytes: []byte(text)}
}

func TestPiecesMayComeInAnyOrderAndTwice(t *testing.T) {
	var a wire.Assembly
	for _, p := range []*wire.Piece{piece(6, 2, "f"), piece(6, 0, "ab"), piece(6, 0, "xy"), piece(6, 1, "cde")} {
		if a.Complete() {
			t.Fatal("complete too soon")
		}
		if _, err := a.Add(p); err != nil {
			t.Fatal(err)
		}
	}
	fresh, _ := a.Add(piece(6, 3, "g"))
	if fresh || !a.Complete() || string(a.Join()) != "abcdef" {
		t.Errorf("got %q", a.Join())
	}
}

func TestPiecesThatDoNotFitAreRefused(t *testing.T) {
	for what, p := range map[string]*wire.Piece{
		"another size":   piece(7, 1, "c"),
		"too many bytes": piece(6, 1, "cdefg"),
		"no bytes":       piece(6, 1, ""),
		"a far index":    piece(6, wire.MaxPieces, "c"),
	} {
		var a wire.Assembly
		_, _ = a.Add(piece(6, 0, "ab"))
		if _, err := a.Add(p); !errors.Is(err, wire.ErrPieces) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if _, err := new(wire.Assembly).Add(piece(duty.MaxBlock+1, 0, "a")); err == nil {
		t.Error("a block body may be larger than the largest block")
	}
}
