package wire

import "slices"

// Reminder is part of an envelope between two members, and lets each find out that it has been reverted with its memory.
//
// Releases up to e42393b speak the same version of the protocol, and would refuse an envelope that has one. So it is left out
// when it is empty, and is sent only to a run that has shown that it reads them.
type Reminder struct {
	// Stamp is when the envelope was made, by its sender's clock, or 0. Previous is an earlier stamp of the sender's, or 0.
	Stamp, Previous uint64
	// Echoes are stamps of the run ToBoot. A receiver that does not remember one of them has been reverted.
	Echoes []uint64
	// Acked, beside a HeartbeatReply, is how far the sender has acknowledged this leader's log.
	Acked Position
}

// IsEmpty reports whether the envelope has no reminder.
func (r *Reminder) IsEmpty() bool {
	return r.Stamp == 0 && r.Previous == 0 && len(r.Echoes) == 0 && r.Acked == 0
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
	Uint(c, &r.Stamp)
	Uint(c, &r.Previous)
	Each(c, &r.Echoes, Uint)
	Uint(c, &r.Acked)
	c.Require(!r.IsEmpty())
}

// codeSightings also codes ReadsReminders, as a last sighting that is all zeros. Earlier releases refuse an unknown flag, but they
// pass over such a sighting, and never send one.
func (p *Pulse) codeSightings(c *Codec) {
	if !c.decoding {
		sightings := p.Sightings
		if p.ReadsReminders {
			sightings = append(slices.Clip(sightings), Sighting{})
		}
		List(c, &sightings)
		return
	}
	List(c, &p.Sightings)
	last := len(p.Sightings) - 1
	if p.ReadsReminders = last >= 0 && p.Sightings[last] == (Sighting{}); p.ReadsReminders {
		p.Sightings = p.Sightings[:last]
	}
}
