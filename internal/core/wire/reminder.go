package wire

import (
	"encoding/binary"
	"slices"
)

// Reminder is part of an envelope between two members, and lets each find out that it has been reverted with its memory.
//
// Releases up to e42393b speak the same version of the protocol, and would refuse an envelope that has one. So it is left out
// when it is empty, and is sent only to a run that has shown that it reads them.
type Reminder struct {
	// Stamp is the envelope's own, or zero. Previous is an earlier stamp of the sender's, or zero.
	Stamp, Previous Stamp
	// Echoes are stamps of the run ToBoot. A receiver that does not remember one of them has been reverted.
	Echoes []Stamp
	// Acked, beside a HeartbeatReply, is how far the sender has acknowledged this leader's log.
	Acked Position
}

// Stamp identifies an envelope among those of one run. The time alone would not, since a run whose clock was reverted with it can
// send another envelope at the same time.
type Stamp struct {
	At     uint64 // When the envelope was made, by its sender's clock.
	Digest uint32 // Of its contents, or 0 for a pulse of a release up to e42393b.
}

func (s *Stamp) Fields(c *Codec) {
	Uint(c, &s.At)
	Uint(c, &s.Digest)
}

// Stamp is zero if the envelope has none. A pulse has one even without a reminder.
func (e *Envelope) Stamp() Stamp {
	if pulse, isPulse := e.Body.(*Pulse); isPulse && e.Reminder.Stamp.At == 0 {
		return Stamp{At: pulse.SentAt, Digest: pulse.Digest}
	}
	return e.Reminder.Stamp
}

// Digester makes the digests of stamps. Only an envelope's maker computes one, so no other program has to agree on how.
type Digester struct{ codec Codec }

// Digest covers all that the envelope says so far. It is never 0.
func (d *Digester) Digest(envelope *Envelope) uint32 {
	const keptBytes = 64 << 10
	c := &d.codec
	c.StartEncoding(c.data[:0])
	envelope.codeHead(c)
	tag := envelope.Body.bodyTag()
	Uint(c, &tag)
	// The bodies that carry the load are not copied.
	switch body := envelope.Body.(type) {
	case *Replicate:
		rest := *body
		rest.Frames = nil
		rest.Fields(c)
		for _, frame := range body.Frames {
			c.data = binary.LittleEndian.AppendUint32(c.data, frame.Digest())
		}
	case *Forward:
		rest := *body
		rest.Bundle = nil
		rest.Fields(c)
		c.data = binary.LittleEndian.AppendUint32(c.data, Checksum(body.Bundle))
	default:
		body.Fields(c)
	}
	digest := max(Checksum(c.data), 1)
	if cap(c.data) > keptBytes {
		c.data = nil
	}
	return digest
}

// IsEmpty reports whether the envelope has no reminder.
func (r *Reminder) IsEmpty() bool {
	return r.Stamp == Stamp{} && r.Previous == Stamp{} && len(r.Echoes) == 0 && r.Acked == 0
}

// tagReminder begins a reminder, where the tag of the body would otherwise be. No body may have it.
const tagReminder = 127

func (r *Reminder) Fields(c *Codec) {
	isPresent := !r.IsEmpty()
	if c.decoding {
		*r, isPresent = Reminder{}, c.remaining() > 0 && c.Rest()[0] == tagReminder
	}
	if !isPresent {
		return
	}
	tag := uint8(tagReminder)
	Uint(c, &tag)
	r.Stamp.Fields(c)
	r.Previous.Fields(c)
	List(c, &r.Echoes)
	Uint(c, &r.Acked)
	c.Require(!r.IsEmpty())
}

// codeSightings also codes ReadsReminders, as a last sighting that has reached nothing, with Digest in the place of its replica.
// Earlier releases refuse an unknown flag, but they pass over such a sighting, and never send one.
func (p *Pulse) codeSightings(c *Codec) {
	if !c.decoding {
		sightings := p.Sightings
		if p.ReadsReminders {
			sightings = append(slices.Clip(sightings), Sighting{Node: NodeID(p.Digest)})
		}
		List(c, &sightings)
		return
	}
	List(c, &p.Sightings)
	last := len(p.Sightings) - 1
	p.Digest = 0
	if p.ReadsReminders = last >= 0 && p.Sightings[last].Reached == (Mark{}); p.ReadsReminders {
		p.Digest, p.Sightings = uint32(p.Sightings[last].Node), p.Sightings[:last]
	}
}
