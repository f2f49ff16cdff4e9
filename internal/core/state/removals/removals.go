// Package removals remembers where in the log the latest trims, erasures and expiries lie. A read that began at some
// position can then be told just of those that came after it.
package removals

import (
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// History is the removals that a node knows of. Only Lasting is in snapshots, so applying a frame may go by nothing else here.
type History struct {
	Lasting   Lasting
	cleaning  *packs.Cleaning
	recent    *recent
	expiredBy wire.Position // The operator's rule has deleted nothing since.
}

// Link points the history to its state's summary.
func (h *History) Link(cleaning *packs.Cleaning) { h.cleaning = cleaning }
