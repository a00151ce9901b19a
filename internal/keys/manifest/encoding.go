package manifest

import "github.com/splitkey/splitkey/internal/base/hextext"

// MarshalText writes 0x hex.
func (k Key) MarshalText() ([]byte, error) { return hextext.Encode(k[:]), nil }

// UnmarshalText reads 0x hex.
func (k *Key) UnmarshalText(text []byte) error { return hextext.Decode(k[:], text) }

func (k Key) String() string { return string(hextext.Encode(k[:])) }

// MarshalText writes 0x hex.
func (s Signature) MarshalText() ([]byte, error) { return hextext.Encode(s[:]), nil }

// UnmarshalText reads 0x hex.
func (s *Signature) UnmarshalText(text []byte) error { return hextext.Decode(s[:], text) }

// MarshalText writes 0x hex.
func (d Digest) MarshalText() ([]byte, error) { return hextext.Encode(d[:]), nil }

// UnmarshalText reads 0x hex.
func (d *Digest) UnmarshalText(text []byte) error { return hextext.Decode(d[:], text) }

func (d Digest) String() string { return string(hextext.Encode(d[:])) }
