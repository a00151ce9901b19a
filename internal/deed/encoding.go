package deed

import "github.com/splitkey/splitkey/internal/hextext"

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

// GobEncode writes the bytes as they are, which gob by itself would do one by one.
func (k Key) GobEncode() ([]byte, error) { return k[:], nil }

// GobDecode reads what GobEncode wrote.
func (k *Key) GobDecode(b []byte) error { return hextext.Fill(k[:], b) }

// GobEncode writes the bytes as they are, which gob by itself would do one by one.
func (s Signature) GobEncode() ([]byte, error) { return s[:], nil }

// GobDecode reads what GobEncode wrote.
func (s *Signature) GobDecode(b []byte) error { return hextext.Fill(s[:], b) }

// GobEncode writes the bytes as they are, which gob by itself would do one by one.
func (d Digest) GobEncode() ([]byte, error) { return d[:], nil }

// GobDecode reads what GobEncode wrote.
func (d *Digest) GobDecode(b []byte) error { return hextext.Fill(d[:], b) }
