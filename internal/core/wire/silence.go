package wire

const tagSilence = 117

// Silence is the command that says how long the leader's steady clock has run since the frame before. It comes first in its frame,
// which then ages the log by that much, if its date bears that out.
type Silence struct{ Millis int64 }

func (*Silence) commandTag() uint8 { return tagSilence }

func (s *Silence) Fields(c *Codec) { Int(c, &s.Millis) }
