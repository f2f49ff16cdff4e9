package wire

import "math"

// Epoch is the term as Kafka's leader epoch, which has 31 bits. It stays at the top once it gets there. Clients take a new
// leader in the same epoch, but ignore all metadata with a lower one than they have seen.
func (t Term) Epoch() int32 { return int32(min(t, math.MaxInt32)) }
