package wire

const tagBlanking, tagBlanked = 202, 202

// Blanking is the command that takes the erasures up to Count to their next stage, where a Pack has chosen to blank them.
type Blanking struct {
	Count      uint64
	Stage      BlankingStage
	Amendments []Amendment // With BlankingAmended, in the order of their segments.
}

// BlankingStage is how far a blanking has come. They follow each other in this order.
type BlankingStage uint8

const (
	// BlankingBegun has the leader search the log before the cut.
	BlankingBegun BlankingStage = iota
	// BlankingAmended says that all which it found can be blanked, and what the archive's objects will then hash to.
	BlankingAmended
	// BlankingRewrites says that a restore would know those hashes, and that the archive takes no other bytes. Only now does any change.
	BlankingRewrites
	// BlankingDone says that the bytes have left every member's disk and the archive.
	BlankingDone
	// BlankingFutile ends it at any stage, and leaves the erasures to a collection.
	BlankingFutile
)

// Amendment is the hash of an archived segment that has blanked records.
type Amendment struct {
	Segment        Segment
	InTree, Actual Hash
	Former         Hash // What the object may still hash to, or zero once it has been replaced.
}

// Blanked tells the leader that the sender's disk has none of the bytes of so many erasures.
type Blanked struct{ Count uint64 }

func (*Blanking) commandTag() uint8 { return tagBlanking }
func (*Blanked) bodyTag() uint8     { return tagBlanked }

func (*Blanking) FirstFormat() Format { return 9 }
func (*Blanked) FirstFormat() Format  { return 9 }

func (p *Pack) FirstFormat() Format {
	if p.Blanks {
		return 9
	}
	return BaseFormat
}

func (b *Blanking) Fields(c *Codec) {
	Uint(c, &b.Count)
	Uint(c, &b.Stage)
	List(c, &b.Amendments)
}

func (a *Amendment) Fields(c *Codec) {
	Uint(c, &a.Segment)
	a.InTree.Fields(c)
	a.Actual.Fields(c)
	a.Former.Fields(c)
}

func (b *Blanked) Fields(c *Codec) { Uint(c, &b.Count) }
