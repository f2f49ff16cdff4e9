package wire

// DiskRoom is what a node's disk has left. Package outlook works it out.
type DiskRoom struct {
	IsMeasured bool // It is false just after a start, and at a node that keeps no log.
	FreeBytes  uint64
	// LastsSeconds is how long that lasts at the pace at which it has lately fallen, or 0 if it is not falling.
	LastsSeconds uint64
	// IsLow says that an operator should make room now.
	IsLow bool
}

func (r *DiskRoom) Fields(c *Codec) {
	c.Flags(&r.IsMeasured, &r.IsLow)
	Uint(c, &r.FreeBytes)
	Uint(c, &r.LastsSeconds)
}
