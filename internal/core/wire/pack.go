package wire

const tagPackCommand, tagErase, tagErased = 244, 245, 246

const tagPackBody, tagCleanOrder, tagCleanReport, tagWiped = 244, 245, 246, 247

// Pack is a piece of a pass of the cleaner: copies of entries that are still live, under their own indexes and offsets. It takes no
// index, and nobody reads it before the pass's last one. As a body it asks the leader to propose it. Package packs defines Data.
type Pack struct {
	Stream string // Empty in a collection, which is a pass over the whole log.
	Worker NodeID
	Pass   uint64 // Random, and not 0.
	Number uint32 // From 0 in each pass.
	// Began is a position that all of the pass's packs lie beyond. A collection copies the log before it, which is then deleted.
	Began Position
	// Previous is the Began of the base that the pass started from.
	Previous       Position
	Erasures       uint64 // How many the log had when the pass began.
	Data           []byte // A directory, and then what that lists.
	DirectoryBytes uint32
	Block          []byte // The leader may add a block of the index of the pass's earlier packs.
	Owner          string // The leader names the topic's user, whose share of the disks it takes.
	Rebase         *Rebase
	// IsTallied has the state count it as a copy, and note an erasure's cut. The leader sets it, and 122d1224 did neither.
	IsTallied bool
	// Extends, unless it is 0, has the pass add to its stream's base. It is the Pass that began that.
	Extends uint64
	// Blanks, in a collection's first pack, makes that its only one. The erasures are then carried out where their bytes lie: see Blanking.
	Blanks bool

	DataAt, BlockAt int // Set by decoding: where those lie in the frame.
}

// Rebase ends a pass. Readers then get its packs in place of what they were made from.
type Rebase struct {
	Records, Tombstones uint64     // That the packs hold.
	Terms               Compaction // Zero if the pass dropped nothing for being superseded.
	// Ripened says that the pass dropped the tombstones whose time had begun, so that the others' can begin.
	Ripened bool
	// The rest is for a stream, and 122d1224 lacks it. See packs.Base.
	HasCover        bool
	Covers, Reaches Position
	CleanIndex      Index
	CleanOffset     Offset
}

// Compaction is what a topic's settings let the cleaner drop.
type Compaction struct {
	Compacts                   bool
	LagMillis, TombstoneMillis int64
}

// CleanOrder makes a replica the cleaner, for as long as the leader repeats it.
type CleanOrder struct {
	Present Moment   // One that a majority's clocks have reached, or zero.
	Applied Position // What a replica that keeps up has applied by now.
	Room    int64    // About how many bytes of packs a majority can take, or 0 if only its last room is left.
	Reserve int64    // How many a collection may write even so.
	// The archive's rule is about to reach Horizon, unless that is 0, and keeps KeptMillis at least.
	Horizon    Position
	KeptMillis int64
}

// CleanReport accepts a CleanOrder.
type CleanReport struct {
	Seal Segment // The cleaner waits for the segments before this to be sealed.
	// CopyFits says that its collection should fit in the reserve of full disks. Any other would only use that up.
	CopyFits   bool
	Collection CollectionStatus
}

// Size is no less than the encoding.
func (p *Pack) Size() int {
	const framing = 192
	return framing + len(p.Stream) + len(p.Owner) + len(p.Data) + len(p.Block)
}

func (*Pack) commandTag() uint8     { return tagPackCommand }
func (*Pack) bodyTag() uint8        { return tagPackBody }
func (*CleanOrder) bodyTag() uint8  { return tagCleanOrder }
func (*CleanReport) bodyTag() uint8 { return tagCleanReport }

func (p *Pack) Fields(c *Codec) {
	c.Text(&p.Stream)
	c.Text(&p.Owner)
	Uint(c, &p.Worker)
	Uint(c, &p.Pass)
	Uint(c, &p.Number)
	Uint(c, &p.Began)
	Uint(c, &p.Previous)
	Uint(c, &p.Erasures)
	Uint(c, &p.DirectoryBytes)
	if c.Bytes(&p.Data); c.decoding {
		p.DataAt = c.at - len(p.Data)
		c.Require(int(p.DirectoryBytes) <= len(p.Data))
	}
	if c.Bytes(&p.Block); c.decoding {
		p.BlockAt = c.at - len(p.Block)
	}
	isLast, extends := p.Rebase != nil, p.Extends != 0
	if c.Flags(&isLast, &p.IsTallied, &extends, &p.Blanks); isLast && c.decoding {
		p.Rebase = new(Rebase)
	}
	if extends {
		Uint(c, &p.Extends)
	} else if c.decoding {
		p.Extends = 0
	}
	if isLast {
		p.Rebase.Fields(c)
	}
}

func (r *Rebase) Fields(c *Codec) {
	Uint(c, &r.Records)
	Uint(c, &r.Tombstones)
	c.Flags(&r.Terms.Compacts, &r.Ripened, &r.HasCover)
	Int(c, &r.Terms.LagMillis)
	if Int(c, &r.Terms.TombstoneMillis); r.HasCover {
		Uint(c, &r.Covers)
		Uint(c, &r.Reaches)
		Uint(c, &r.CleanIndex)
		Uint(c, &r.CleanOffset)
	}
}

func (o *CleanOrder) Fields(c *Codec) {
	Int(c, &o.Present.Time)
	Int(c, &o.Present.Uptime)
	Uint(c, &o.Applied)
	Int(c, &o.Room)
	Int(c, &o.Reserve)
	Uint(c, &o.Horizon)
	Int(c, &o.KeptMillis)
}

func (r *CleanReport) Fields(c *Codec) {
	Uint(c, &r.Seal)
	c.Bool(&r.CopyFits)
	r.Collection.Fields(c)
}
