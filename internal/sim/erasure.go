package sim

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/traffic"
)

// checkWiped searches a node's disk as it says that erased bytes have left it, and the archive as it learns that they have left that.
func (w *world) checkWiped(n *node, before *wire.Status) {
	if before == nil || n.Status.Erasures == before.Erasures || w.ledger.Forked() {
		return
	}
	if count := n.Status.Erasures.Wiped; count > before.Erasures.Wiped {
		erased := w.erasedMarks(count)
		for _, name := range n.Disk.Names() {
			erased.requireAbsent(n.Place.String()+"/"+name, n.Disk.Visible(name, 0, int(n.Disk.Size(name))))
		}
	}
	if count := n.Status.Erasures.Erased; count > before.Erasures.Erased && n.Status.Role == wire.Leader {
		w.checkErased(count)
	}
}

func (w *world) checkErased(count uint64) {
	erased := w.erasedMarks(count)
	if archive := w.site.Archive; archive != nil {
		for _, name := range archive.Names() {
			erased.requireAbsent(name, archive.Stored(name, 0, math.MaxInt))
		}
		archive.OldVersions(erased.requireAbsent)
		archive.LateUploads(erased.requireAbsent)
	}
	w.those(w.ledger.Voters()&^w.ledger.Impaired, func(n *node) bool {
		for _, name := range n.Disk.Names() {
			erased.requireAbsent(n.Place.String()+"/"+name, n.Disk.Durable(name, 0, int(n.Disk.Size(name))))
		}
		return false
	})
}

// marks is the ends of some values of the trimmed topic, each of which is unique.
type marks map[string]bool

func (w *world) erasedMarks(count uint64) marks {
	erased := marks{}
	for _, value := range w.ledger.Cleaning.ErasedValues(int(count)) {
		if _, mark, found := bytes.Cut(value, []byte(traffic.MarkStart)); found {
			erased[string(mark)] = true
		}
	}
	return erased
}

func (erased marks) requireAbsent(where string, data []byte) {
	for _, rest := range bytes.Split(data, []byte(traffic.MarkStart))[1:] {
		if mark := rest[:bytes.IndexByte(rest, traffic.MarkEnd)+1]; erased[string(mark)] {
			failure.Raise(failure.ErasedForGood, "%s has the value %s%s", where, traffic.MarkStart, mark)
		}
	}
}

// expectErasures waits for those that are committed to end. A file that was set aside waits for the operator.
func (w *world) expectErasures(lookEvery time.Duration) {
	const longest = 10 * time.Minute
	hasSetAside := func(n *node) bool {
		return slices.ContainsFunc(n.Disk.Names(), func(name string) bool { return strings.HasSuffix(name, store.SetAsideSuffix) })
	}
	count, deadline := w.ledger.Cleaning.Erasures(), w.now()+longest
	for ; w.ledger.Cleaning.Erased < count && !w.ledger.Forked() && w.those(w.ledger.Voters(), hasSetAside) == 0; w.runFor(lookEvery) {
		if w.now() > deadline {
			failure.Raise(failure.ErasedForGood, "erasure %d has not ended by %v\n%s", count, deadline, w.describe())
		}
	}
}
