package host

import "sync/atomic"

// identity is what other goroutines know of which log this is. A replica with an empty disk learns that while it runs.
type identity struct {
	founding            atomic.Uint64
	meshHasPredecessors bool
}

// publishIdentity must come before a turn's replies leave.
func (l *loop) publishIdentity() {
	if founding := uint64(l.replica.Founding()); founding != l.founding.Load() {
		l.founding.Store(founding)
	}
	if !l.meshHasPredecessors && len(l.replica.Forebears()) > 0 {
		l.meshHasPredecessors = true
		l.mesh.Supersede(l.replica.Forebears())
	}
}
