package wire

const tagDoubtDates = 225

// DoubtDates is the command that says whether the dates of this frame and of later ones may be too late, since no majority bears them out.
type DoubtDates struct{ IsDoubted bool }

func (*DoubtDates) commandTag() uint8 { return tagDoubtDates }

func (d *DoubtDates) Fields(c *Codec) { c.Bool(&d.IsDoubted) }
