package wire

// tagAppendWithRider is followed by an append's usual fields, and then by its rider.
const tagAppendWithRider = 170

// Rider is what an append changes besides its streams. It is a condition of the append, and takes effect with it.
type Rider struct {
	Moves []Move
}

// Size is no less than the rider takes in a frame. It is 0 for nil.
func (r *Rider) Size() int {
	if r == nil {
		return 0
	}
	return movesBytes(r.Moves)
}

// Rows is how many rows of the state the rider changes.
func (r *Rider) Rows() int {
	if r == nil {
		return 0
	}
	return len(r.Moves)
}

func (r *Rider) check() error { return checkMoves(r.Moves) }

func (d *contentDigest) addRider(rider *Rider) { d.addBytes(Marshal(nil, rider)) }

func (r *Rider) Fields(c *Codec) { List(c, &r.Moves) }

// codeRider follows a flag that says whether there is one.
func (r *AppendRequest) codeRider(c *Codec, hasRider bool) {
	if c.decoding {
		if r.Rider = nil; hasRider {
			r.Rider = new(Rider)
		}
	}
	if hasRider {
		r.Rider.Fields(c)
	}
}
