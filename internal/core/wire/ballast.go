package wire

// Ballast times the link from one follower to another, to find out whether it is faster than their leader's.
type Ballast struct {
	SentAt  uint64 // By the sender's clock.
	Padding []byte
}

// BallastAck says that all of a Ballast has arrived.
type BallastAck struct{ SentAt uint64 }

const tagBallast, tagBallastAck = 60, 61

func (*Ballast) bodyTag() uint8    { return tagBallast }
func (*BallastAck) bodyTag() uint8 { return tagBallastAck }

func (b *Ballast) Fields(c *Codec) {
	Uint(c, &b.SentAt)
	c.Bytes(&b.Padding)
}

func (b *BallastAck) Fields(c *Codec) { Uint(c, &b.SentAt) }
