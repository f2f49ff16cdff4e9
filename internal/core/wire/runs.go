package wire

import "slices"

// Run is one life of a replica's process.
type Run struct {
	Node        NodeID
	Incarnation Incarnation
}

// Runs names, for each member, the one run that may count toward a quorum. As a command it takes effect when it enters a
// log, as a Membership does, and replaces the list before it. It is never changed in place.
type Runs []Run

// Has reports whether this is the run that is named for its replica.
func (r Runs) Has(node NodeID, incarnation Incarnation) bool {
	return slices.Contains(r, Run{node, incarnation})
}

// With names a run, in place of any other of its replica.
func (r Runs) With(run Run) Runs {
	others := slices.DeleteFunc(slices.Clone(r), func(old Run) bool { return old.Node == run.Node })
	return append(others, run)
}

// Runs is the list that the frame announces, or nil.
func (f Frame) Runs() *Runs { return besideRuns[*Runs](f) }

// besideRuns finds a command of a frame that has Runs. It decodes no other frame.
func besideRuns[C Command](f Frame) (found C) {
	if f[frameFlagsAt]&flagRuns == 0 {
		return found
	}
	_ = f.Commands(func(command Command) { // The frame has passed its checksum.
		if announced, ok := command.(C); ok {
			found = announced
		}
	})
	return found
}

func (*Runs) commandTag() uint8 { return tagRuns }

func (r *Runs) Fields(c *Codec) { List(c, (*[]Run)(r)) }

func (r *Run) Fields(c *Codec) {
	Uint(c, &r.Node)
	Uint(c, &r.Incarnation)
}
