package wire

// Borrow asks a replica with a better log for the frames that follow a mark, while there is no leader to send them.
type Borrow struct{ After LogID }

// Loan answers a Borrow. Its frames may or may not be committed.
type Loan struct {
	AfterDigest Digest128 // Of the frame before the first, or 0 if that is not known.
	Frames      []Frame
}

const tagBorrow, tagLoan = 50, 51

func (*Borrow) bodyTag() uint8 { return tagBorrow }
func (*Loan) bodyTag() uint8   { return tagLoan }

func (b *Borrow) Fields(c *Codec) { b.After.Fields(c) }

func (l *Loan) Fields(c *Codec) {
	l.AfterDigest.Fields(c)
	Each(c, &l.Frames, codeFrame)
}
