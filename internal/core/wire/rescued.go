package wire

const tagRescued = 179

// Rescued is the command with which a cluster that carries on from a dead one begins its log. Clients may hold numbers from a part
// of the dead one's log that is lost. So it ends every transactional producer and every group's members, and has the counts leap
// from which producers' IDs, generations and erasures' numbers come. Its frame's Floor does the same for indexes and offsets.
type Rescued struct{}

// ErasureNumbers says how users' numbers for erasures follow from their places in the log's order, which count from 1. The two are
// the same until the first rescue. It has an element for each, and is never changed in place.
type ErasureNumbers []ErasureLeap

// ErasureLeap is added to the place of each erasure after so many, until the next leap.
type ErasureLeap struct{ After, Leap uint64 }

// Of is the number of an erasure since the latest rescue.
func (n ErasureNumbers) Of(place uint64) uint64 {
	if len(n) == 0 {
		return place
	}
	return place + n[len(n)-1].Leap
}

// Place is 0 for a number that no erasure of this log has or will have.
func (n ErasureNumbers) Place(number uint64) uint64 {
	last := uint64(1 << 32) // No log has more.
	for i := len(n); i >= 0; i-- {
		var era ErasureLeap
		if i > 0 {
			era = n[i-1]
		}
		if place := number - era.Leap; era.After < place && place <= last {
			return place
		}
		last = era.After
	}
	return 0
}

func (*Rescued) commandTag() uint8 { return tagRescued }

func (*Rescued) Fields(*Codec) {}

func (l *ErasureLeap) Fields(c *Codec) {
	Uint(c, &l.After)
	Uint(c, &l.Leap)
}

// Parting says that a successor has a predecessor's entries before an index, and may lack any from there on.
type Parting struct {
	Cluster ClusterID
	Index   Index
}

func (p *Parting) Fields(c *Codec) {
	Uint(c, &p.Cluster)
	Uint(c, &p.Index)
}

// Partings is those of one successor.
type Partings []Parting

// From is 0 for a cluster of which nothing is known.
func (ps Partings) From(cluster ClusterID) (index Index) {
	for _, p := range ps {
		if p.Cluster == cluster {
			index = max(index, p.Index)
		}
	}
	return index
}
