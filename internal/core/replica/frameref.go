package replica

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/frameref"
)

// This file puts package frameref between Raft and the network.

// intercept takes the envelopes that are package frameref's, and reports whether it did.
func (r *Replica) intercept(envelope *wire.Envelope) bool {
	if envelope.To != r.config.Node {
		return false
	}
	switch body := envelope.Body.(type) {
	case *wire.BundleCopy:
		r.expander.Store(body.ID(), body.Bundle)
		r.copies.passOn(body)
	case *wire.Replicate:
		if !r.node.MayFeed(envelope) {
			return false
		}
		r.node.Evidence.Take(envelope)
		return r.expander.Hold(r.now, envelope, body)
	case *wire.RepairRequest:
		r.repair(envelope, body)
	case *wire.Repair:
		r.expander.Repaired(r.now, envelope, body)
	default:
		return false
	}
	return true
}

func (r *Replica) repair(envelope *wire.Envelope, request *wire.RepairRequest) {
	repair := r.compressor.Repair(envelope.From, envelope.FromIncarnation, request)
	if repair != nil {
		r.node.SendTo(envelope.From, envelope.FromIncarnation, repair)
	}
}

// expandFrames gives Raft the messages whose bundles have all arrived.
func (r *Replica) expandFrames() {
	for {
		envelope := r.expander.Next()
		if envelope == nil {
			break
		}
		r.toRaft(envelope)
	}
	r.expander.RequestRepairs(r.now)
	r.expander.Age(r.now)
	r.compressor.Age(r.now, r.node.Log().CacheStart())
}

// compressSealed remembers where a new frame's batches came from, if other nodes have copies of any.
func (r *router) compressSealed(frame wire.Frame, commands []wire.Command) {
	if compact := frameref.Frame(frame, commands); compact != nil {
		r.compressor.Remember(compact)
	}
}

func (r *Replica) emit() []*wire.Envelope {
	clear(r.router.results.byProxy)
	envelopes := r.node.Emit()
	for _, envelope := range envelopes {
		envelope.Format = r.formats.current
		if gated, is := envelope.Body.(wire.Gated); is {
			assert.That(gated.FirstFormat() <= envelope.Format, "a body waits for its format")
		}
		if r.copies.mayReferTo(envelope) {
			r.compressor.Compress(envelope)
		}
	}
	return envelopes
}
