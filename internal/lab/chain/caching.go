package chain

import (
	"sync"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// answerCache holds the first data that each node of the caching dialect gave for each slot.
type answerCache struct {
	mu       sync.Mutex
	first    map[nodeSlot]cachedAnswer
	payloads map[nodeSlot]*gloas.PayloadAttestationData
}

type nodeSlot struct {
	operator uint32
	slot     duty.Slot
}

type cachedAnswer struct {
	data duty.Attestation
	bait bool
}

// AnswerAttestation answers a request for a slot's attestation data.
// A node of the caching dialect answers as it did the first time, whatever has happened since.
func (v View) AnswerAttestation(s duty.Slot) (data duty.Attestation, bait bool) {
	if !v.dialect().keepsVotes {
		return v.Attestation(s)
	}
	cache := &v.world.answers
	cache.mu.Lock()
	defer cache.mu.Unlock()
	key := nodeSlot{v.operator, s}
	answer, cached := cache.first[key]
	if !cached {
		answer.data, answer.bait = v.Attestation(s)
		cache.first[key] = answer
	}
	return answer.data, answer.bait
}

// AnswerPayloadAttestation answers a request for the data of a slot's payload attestations, or returns nil.
// A node of the caching dialect keeps the first data that it gave, even if the payload has come since.
func (v View) AnswerPayloadAttestation(s duty.Slot) *gloas.PayloadAttestationData {
	if !v.dialect().keepsPayloadVotes {
		return v.PayloadAttestation(s)
	}
	cache := &v.world.answers
	cache.mu.Lock()
	defer cache.mu.Unlock()
	key := nodeSlot{v.operator, s}
	if cache.payloads[key] == nil {
		cache.payloads[key] = v.PayloadAttestation(s)
	}
	return cache.payloads[key]
}

// HoldsPayloadAttestation reports whether the node refuses to give a slot's payload attestation data yet.
func (v View) HoldsPayloadAttestation(s duty.Slot) bool {
	data := v.PayloadAttestation(s)
	mayChange := data != nil && (!data.PayloadPresent || !data.BlobDataAvailable)
	return v.dialect().holdsPayloadVotes && mayChange && v.at < v.world.timesOf(s).payloadAttestationDeadline
}
