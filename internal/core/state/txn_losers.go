package state

import (
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// mayLoseTo lists the open transactions that a roster could abort, in no order.
func (x *txnIndex) mayLoseTo(roster *wire.ChangeGroup) []string {
	var from, until int
	if len(roster.Txn.Workers) > 0 {
		from, _ = slices.BinarySearch(x.open, roster.Name+"-")
		until, _ = slices.BinarySearch(x.open, roster.Name+string('-'+1))
	}
	return slices.Concat(x.byGroup[roster.Name], x.open[from:until])
}

// losersTo picks, from some transactions, those that a roster aborts. They are in order.
func losersTo(roster *wire.ChangeGroup, keys []string, rowOf func(key string) txn) []string {
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool {
		row := rowOf(key)
		return !row.losesInputTo(roster) && !(row.IsOpen() && isFormerWorker(key, roster))
	})
}

// isFormerWorker knows a thread of Kafka Streams by its transactional ID: the group's name, a UUID and a number.
func isFormerWorker(key string, roster *wire.ChangeGroup) bool {
	rest, isOfGroup := strings.CutPrefix(key, roster.Name+"-")
	if !isOfGroup || len(roster.Txn.Workers) == 0 {
		return false
	}
	rest, _ = wire.SplitOwner(rest)
	parts := strings.Split(rest, "-")
	uuid, thread := parts[:len(parts)-1], parts[len(parts)-1]
	isUUID := slices.EqualFunc(uuid, []int{8, 4, 4, 4, 12}, func(part string, length int) bool { return len(part) == length })
	_, isMember := slices.BinarySearch(roster.Txn.Workers, roster.Name+"-"+rest)
	return isUUID && strings.Trim(thread, "0123456789") == "" && !isMember
}
