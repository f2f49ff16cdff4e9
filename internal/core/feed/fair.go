package feed

import (
	"slices"
	"sort"
)

// fairOrder keeps a queue of reads in an order in which users take turns, however many reads each has (start-time fair
// queueing). Each read is given a round, in which its user has no other, and the queue is sorted by round. With one user
// that is first come, first served.
type fairOrder struct {
	latestRound uint64
	userRounds  map[string]uint64 // The round of each user's latest read.
}

// insert returns the queue with the read in its place.
func (o *fairOrder) insert(queue []*read, r *read) []*read {
	if o.userRounds == nil {
		o.userRounds = make(map[string]uint64)
	}
	current := o.latestRound
	if len(queue) > 0 {
		current = queue[0].round
	}
	r.round = max(current, o.userRounds[r.reader.User]) + 1
	o.userRounds[r.reader.User] = r.round
	if r.round >= o.latestRound {
		o.latestRound = r.round
		return append(queue, r)
	}
	place := sort.Search(len(queue), func(i int) bool { return queue[i].round > r.round })
	return slices.Insert(queue, place, r)
}
