package session

import "tideline/internal/core/base/prefetch"

// Footprint adds the memory that nearly every request and reply touches.
func (s *Session) Footprint(f *prefetch.Footprint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	prefetch.Include(f, s)
	prefetch.Include(f, s.meter)
	prefetch.IncludeFirst(f, s.replies)
	prefetch.IncludeFirst(f, s.pending.inOrder)
}
