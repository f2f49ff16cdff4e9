package txns

import (
	"slices"

	"tideline/internal/core/wire"
)

// mayLoseTo lists the open transactions that a roster could abort, in no order.
func (x *index) mayLoseTo(roster *wire.ChangeGroup) []string {
	var from, until int
	if len(roster.Txn.FormerWorkers) > 0 {
		from, _ = slices.BinarySearch(x.open, roster.Name+"-")
		until, _ = slices.BinarySearch(x.open, roster.Name+string('-'+1))
	}
	return slices.Concat(x.byGroup[roster.Name], x.open[from:until])
}

// losersTo picks, from some transactions, those that a roster aborts. They are in order.
func losersTo(roster *wire.ChangeGroup, keys []string, rowOf func(key string) Row) []string {
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool {
		row := rowOf(key)
		return !row.losesInputTo(roster) && !(row.IsOpen() && isFormerWorker(key, roster))
	})
}

// isFormerWorker ignores the owner, which a roster does not keep. The random UUID in the ID tells whose it is.
func isFormerWorker(key string, roster *wire.ChangeGroup) bool {
	id, _ := wire.SplitOwner(key)
	_, found := slices.BinarySearch(roster.Txn.FormerWorkers, id)
	return found
}
