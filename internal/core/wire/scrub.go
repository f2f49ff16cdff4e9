package wire

import "slices"

// Scrub is all that the log records of the archive's scrubber. As a command it replaces the last one. It is a value, whose
// slices are never changed in place, and its size does not depend on the archive's.
type Scrub struct {
	// Disks has a row for each member, and for each removed replica whose disk must still be kept.
	Disks []DiskRange
	// Disposable is the removed replicas of which every archived segment has been read back, and the rest read from a leader's
	// disk, and all was sound.
	Disposable []NodeID
	// Patrols are the routine passes: over what only the archive has, and over what some disk has too.
	Patrols [2]Sweep
	// Damaged has the first bad stretch of each segment that is known to be damaged, in order.
	Damaged Spans
	// State is the latest that was archived, or zero if that is not known.
	State ArchivedState
}

// Sweep is the segments that are left to read back.
type Sweep struct{ Next, To Segment }

// Left counts them.
func (s Sweep) Left() Segment { return s.To - min(s.Next, s.To) }

// DiskRange is what one replica's disk may hold of the archived log.
type DiskRange struct {
	Node     NodeID
	Oldest   Segment // It has no segment before this one.
	Reported bool    // Oldest is the replica's own word, and not just a bound.
	Stage    DiskStage
	LeftAt   Segment // Where the archive ended when the disk came to that stage.
	// Unread is the segments of which this replica's copy is going, or has gone, and that have yet to be read back for it.
	Unread Sweep
}

// DiskStage is how far a replica is on its way out.
type DiskStage uint8

// The stages of a disk.
const (
	DiskInUse   DiskStage = iota
	DiskLeaving           // A new member is set to replace its replica.
	DiskRemoved
)

// ArchivedState identifies a state in the archive.
type ArchivedState struct {
	End  Position // Where its log ends.
	Hash Hash
}

// Unpatrolled is how many segments the present passes have yet to read.
func (s *Scrub) Unpatrolled() Segment { return s.Patrols[0].Left() + s.Patrols[1].Left() }

// Needs reports whether a disk may have the last good copy of an archived segment.
func (s *Scrub) Needs(disk DiskRange) bool {
	return disk.Unread.Left() > 0 || slices.ContainsFunc(s.Damaged, func(span Span) bool { return span.From.Segment() >= disk.Oldest })
}

// Kept tells the leader the oldest segment on the sender's disk.
type Kept struct {
	Oldest Segment
	// CheckedFrom says that this run dropped the segments from here to Oldest only after they had been read back.
	CheckedFrom Segment
}

// ScrubOrder asks a replica to do one of the scrubber's tasks. It is repeated until there is an outcome.
type ScrubOrder struct {
	ID     uint64 // Random, so that no report of an earlier read passes for this one's.
	Action ScrubAction
	From   Position      // For ReadSegment: the segment, and the frame to begin with.
	State  ArchivedState // For the other two.
}

// ScrubAction is the kind of a ScrubOrder.
type ScrubAction uint8

// The scrubber's tasks.
const (
	ReadSegment ScrubAction = iota
	ReadState
	ReplaceState // Upload a later state.
)

// ScrubReport answers a ScrubOrder. With the ID 0, it asks the leader to look into damage that the sender has met.
type ScrubReport struct {
	ID      uint64
	Outcome ScrubOutcome
	Damage  Span          // The first bad stretch of a damaged segment.
	State   ArchivedState // What ReplaceState uploaded.
}

// ScrubOutcome is how a task has gone.
type ScrubOutcome uint8

// The outcomes of a task.
const (
	ScrubRunning ScrubOutcome = iota
	ScrubFailed               // The archive could not be used, which says nothing of the object.
	ScrubSound
	ScrubDamaged
	ScrubSuperseded // A later state has taken the name of the one that was to be read.
)

// ArchiveStatus is one replica's view of the archive.
type ArchiveStatus struct {
	Scrub   Scrub
	Removed []NodeID // Every replica that has been.
	Deleted Segment  // The archive begins here.
	// Stall is why this replica cannot upload to the archive or read it back, if its last try failed.
	Stall string
	// LagSeconds is the age of the oldest change that a restore would lose, if LagIsKnown, and otherwise the least that it can be.
	LagSeconds uint64
	LagIsKnown bool
}

// IsDisposable reports whether a replica has been removed, and its disk has nothing that the cluster may need.
func (s *Status) IsDisposable(id NodeID) bool { return slices.Contains(s.Archive.Scrub.Disposable, id) }

const tagScrub, tagKept, tagScrubOrder, tagScrubReport = 80, 81, 82, 83

func (*Scrub) commandTag() uint8    { return tagScrub }
func (*Kept) bodyTag() uint8        { return tagKept }
func (*ScrubOrder) bodyTag() uint8  { return tagScrubOrder }
func (*ScrubReport) bodyTag() uint8 { return tagScrubReport }

func (s *Scrub) Fields(c *Codec) {
	List(c, &s.Disks)
	Each(c, &s.Disposable, Uint[NodeID])
	for i := range s.Patrols {
		s.Patrols[i].Fields(c)
	}
	List(c, (*[]Span)(&s.Damaged))
	s.State.Fields(c)
}

func (s *Sweep) Fields(c *Codec) {
	Uint(c, &s.Next)
	Uint(c, &s.To)
}

func (d *DiskRange) Fields(c *Codec) {
	Uint(c, &d.Node)
	Uint(c, &d.Oldest)
	c.Bool(&d.Reported)
	Uint(c, &d.Stage)
	Uint(c, &d.LeftAt)
	d.Unread.Fields(c)
}

func (a *ArchivedState) Fields(c *Codec) {
	Uint(c, &a.End)
	a.Hash.Fields(c)
}

func (k *Kept) Fields(c *Codec) {
	Uint(c, &k.Oldest)
	Uint(c, &k.CheckedFrom)
}

func (o *ScrubOrder) Fields(c *Codec) {
	Uint(c, &o.ID)
	Uint(c, &o.Action)
	Uint(c, &o.From)
	o.State.Fields(c)
}

func (r *ScrubReport) Fields(c *Codec) {
	Uint(c, &r.ID)
	Uint(c, &r.Outcome)
	r.Damage.Fields(c)
	r.State.Fields(c)
}

func (a *ArchiveStatus) Fields(c *Codec) {
	a.Scrub.Fields(c)
	Each(c, &a.Removed, Uint[NodeID])
	Uint(c, &a.Deleted)
	c.Text(&a.Stall)
	Uint(c, &a.LagSeconds)
	c.Bool(&a.LagIsKnown)
}
