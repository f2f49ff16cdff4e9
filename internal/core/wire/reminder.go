package wire

// Reminder is part of an envelope between two members, and lets each find out that it has been reverted with its memory.
type Reminder struct {
	// Stamp is the envelope's own, or zero. Previous is an earlier stamp of the sender's, or zero.
	Stamp, Previous Stamp
	// Echoes are stamps of the run ToIncarnation. A receiver that does not remember one of them has been reverted.
	Echoes []Stamp
	// Acked, beside a HeartbeatReply, is how far the sender has acknowledged this leader's log.
	Acked Position
}

// Stamp identifies an envelope among those of one run. The time alone would not, since a run whose clock was reverted with it can
// send another envelope at the same time.
type Stamp struct {
	At     uint64 // When the envelope was made, by its sender's clock.
	Digest Digest128
}

func (r *Reminder) Fields(c *Codec) {
	r.Stamp.Fields(c)
	r.Previous.Fields(c)
	List(c, &r.Echoes)
	Uint(c, &r.Acked)
}

func (s *Stamp) Fields(c *Codec) {
	Uint(c, &s.At)
	s.Digest.Fields(c)
}

// Digester makes the digests of stamps. Only an envelope's maker computes one, so no other program has to agree on how.
type Digester struct{ codec Codec }

// Digest covers all that the envelope says so far.
func (d *Digester) Digest(envelope *Envelope) Digest128 {
	const keptBytes = 64 << 10
	c := &d.codec
	c.StartEncoding(c.data[:0])
	Uint(c, &envelope.From)
	Uint(c, &envelope.To)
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
			digest := frame.Digest()
			digest.Fields(c)
		}
	case *Forward:
		rest := *body
		rest.Bundle = nil
		rest.Fields(c)
		bundle := quickDigest(body.Bundle, uint64(envelope.FromIncarnation))
		bundle.Fields(c)
	default:
		body.Fields(c)
	}
	digest := quickDigest(c.data, uint64(envelope.FromIncarnation))
	if cap(c.data) > keptBytes {
		c.data = nil
	}
	return digest
}
