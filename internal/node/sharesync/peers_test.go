package sharesync

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// denseMessage is a message of under 64 KiB, whose certificate has 64,000 empty receipts.
func denseMessage() []byte {
	const receiptsField, emptyBytes = "\x02", "\x40"
	oneReceipt := []manifest.Signature{{}}
	honest := MessageFormat.Encode(&message{Certificates: []*manifest.Certificate{{Receipts: oneReceipt}}})
	dense := codec.Marshal(slices.Repeat([]codec.Raw{codec.Raw(emptyBytes)}, 64_000))
	honestReceipts := []byte(receiptsField + string(codec.Marshal(oneReceipt)))
	return bytes.Replace(honest, honestReceipts, []byte(receiptsField+string(dense)), 1)
}

func TestEmptyReceiptsAreRefusedBeforeTheyTakeMemory(t *testing.T) {
	dense := denseMessage()
	if _, err := MessageFormat.Decode(dense); err == nil || len(dense) < 64_000 {
		t.Fatalf("%d bytes were read with the error %v", len(dense), err)
	}
	if used := allocation.Of(func() { _, _ = MessageFormat.Decode(dense) }); used > uint64(len(dense)) {
		t.Errorf("%d bytes made it allocate %d", len(dense), used)
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(MessageFormat.Encode(new(samples.Fill[message]())))
	f.Add(denseMessage())
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = MessageFormat.Decode(data) })
	})
}

// syncerOf returns a Syncer that knows one validator, and what it logs.
func syncerOf(t *testing.T, known manifest.Certificate) (*Syncer, *bytes.Buffer) {
	contents := sharedb.NewContents(nil, manifest.OperatorRecord{})
	contents.Validators.Set(known.PublicKey, sharedb.ValidatorShares{Generations: []sharedb.CertifiedShare{{Certificate: known}}})
	db, err := sharedb.Create(memdisk.New(), vault.PasswordOf("for tests only"), vault.Light, contents)
	if err != nil {
		t.Fatal(err)
	}
	log := new(bytes.Buffer)
	return New(keyenv.Env{ShareDB: db, Log: slog.New(slog.NewTextHandler(log, nil))}), log
}

func TestAForgedCertificateIsCountedAndItsSenderIsNamed(t *testing.T) {
	known := samples.Fill[manifest.Certificate]()
	m, log := syncerOf(t, known)
	forged := known
	forged.Generation++
	m.Frame(7, MessageFormat.Append([]byte{Tag}, &message{Certificates: []*manifest.Certificate{&forged}}))
	m.handlePeerEvents(m.inbox.drain())
	if got := m.DroppedFrames(); got != (DroppedFrames{Malformed: 1}) {
		t.Errorf("got %+v", got)
	}
	if !strings.Contains(log.String(), "from operator 7") || !strings.Contains(log.String(), "is forged") {
		t.Errorf("the log says %q", log)
	}
}

func TestFramesOverTheAllowanceAreCounted(t *testing.T) {
	m, log := syncerOf(t, samples.Fill[manifest.Certificate]())
	const sent = 20
	for range sent {
		m.Frame(7, make([]byte, 64<<10))
	}
	dropped := m.DroppedFrames().Crowded
	if queued := len(m.inbox.drain()); dropped == 0 || queued+int(dropped) != sent {
		t.Errorf("of %d frames, %d were queued and %d counted as dropped", sent, queued, dropped)
	}
	if !strings.Contains(log.String(), "from operator 7") {
		t.Errorf("the log says %q", log)
	}
}

// sentFrames is a host that only keeps what is sent.
type sentFrames struct {
	keyenv.Host
	messages []*message
}

func (h *sentFrames) Send(_ cluster.OperatorID, frame []byte) {
	msg, _ := MessageFormat.Decode(frame[1:])
	h.messages = append(h.messages, msg)
}

// Under the old log, a second import kept the sharing and raised only its watermark.
func TestAPeerWithAnEarlierImportOfOneSharingGetsTheLaterCertificate(t *testing.T) {
	definition := testpool.Definition(4, func(d *manifest.PoolDefinition) { d.Witnesses = testpool.IDs(1, 4) })
	later := oldlog.New(definition).Import(testpool.Secret(1), testpool.IDs(1, 4), duty.Watermark{Source: 8, Target: 20})
	y, _ := syncerOf(t, *later)
	host := new(sentFrames)
	y.Host = host
	c := y.ShareDB.Contents()
	c.Peers = map[cluster.OperatorID]manifest.OperatorRecord{2: testpool.Record(2)}

	theirs := generationCountOf(c, later.PublicKey)
	theirs.Import.LowWatermark.Target--
	y.compareGenerations(c, 2, []generationCount{theirs})
	if len(host.messages) != 1 || len(host.messages[0].Certificates) != 1 {
		t.Errorf("we send %+v", host.messages)
	}
}
