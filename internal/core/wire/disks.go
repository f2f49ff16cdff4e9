package wire

import "slices"

// DiskID tells apart the machines that have run as one replica. It comes from the anchor, so it lasts through an emptied data
// directory, and is new with a new anchor. It is 0 where the driver keeps no anchor.
type DiskID uint64

// MaxRetiredDisks is how many of a member's former disks are remembered. An older one still counts as Lost, but can be admitted.
const MaxRetiredDisks = 8

// MemberDisks names the disk of a member's latest admission, and those that it had before, the oldest first.
type MemberDisks struct {
	Node    NodeID
	Current DiskID
	Retired []DiskID
}

// Disks is a command that comes only in a frame with Runs, if it has changed, and takes effect as that does. It is never changed in place.
type Disks []MemberDisks

func (d Disks) of(node NodeID) MemberDisks {
	for _, member := range d {
		if member.Node == node {
			return member
		}
	}
	return MemberDisks{Node: node}
}

// NamesOther reports whether a member's disk is named, and is not this one.
func (d Disks) NamesOther(node NodeID, disk DiskID) bool {
	current := d.of(node).Current
	return current != 0 && disk != 0 && current != disk
}

// Retires reports whether another disk has taken this one's place.
func (d Disks) Retires(node NodeID, disk DiskID) bool {
	return disk != 0 && slices.Contains(d.of(node).Retired, disk)
}

// With names a member's disk, and retires any other that it had.
func (d Disks) With(node NodeID, disk DiskID) Disks {
	member := d.of(node)
	if disk == 0 || disk == member.Current {
		return d
	}
	if member.Current != 0 {
		kept := member.Retired[max(0, len(member.Retired)+1-MaxRetiredDisks):]
		member.Retired = append(slices.Clone(kept), member.Current)
	}
	member.Current = disk
	return append(slices.DeleteFunc(slices.Clone(d), func(old MemberDisks) bool { return old.Node == node }), member)
}

// Disks is the list that the frame announces, or nil.
func (f Frame) Disks() *Disks { return besideRuns[*Disks](f) }

const tagDisks = 75

func (*Disks) commandTag() uint8 { return tagDisks }

func (d *Disks) Fields(c *Codec) { List(c, (*[]MemberDisks)(d)) }

func (m *MemberDisks) Fields(c *Codec) {
	Uint(c, &m.Node)
	Uint(c, &m.Current)
	Each(c, &m.Retired, Uint)
}
