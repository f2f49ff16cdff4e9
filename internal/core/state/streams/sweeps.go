package streams

import "bytes"

// Sweep is a search of the generations and the files for one kind of row that is due to expire.
type Sweep struct {
	Prefix string // Of all such rows' names.
	// Basis changes when another pass could find more.
	Basis [2]uint64
	// IsDue is nil while no row can be. Any thread may call it.
	IsDue func(name, value []byte) bool
}

// Sweeps has one each for streams, issued IDs, producers and transactional IDs.
type Sweeps [4]Sweep

func (sweeps *Sweeps) FindsDue(name, value []byte) bool {
	for _, sweep := range sweeps {
		if sweep.IsDue != nil && bytes.HasPrefix(name, []byte(sweep.Prefix)) && sweep.IsDue(name, value) {
			return true
		}
	}
	return false
}
