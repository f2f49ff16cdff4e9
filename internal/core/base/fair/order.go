package fair

import (
	"slices"
	"sort"
)

// Order keeps a queue in an order in which users take turns, however many waiters each has (start-time fair queueing).
// Each waiter is given a round, in which its user has no other, and the queue is sorted by round. With one user that is
// first come, first served.
type Order[T Waiter] struct {
	latestRound uint64
	userRounds  map[string]uint64 // The round of each user's latest waiter.
}

// Waiter is a type that embeds a Ticket.
type Waiter interface{ ticket() *Ticket }

// Ticket is a waiter's place in its queue.
type Ticket struct{ round uint64 }

func (t *Ticket) ticket() *Ticket { return t }

// Insert returns the queue with the user's waiter in its place.
func (o *Order[T]) Insert(queue []T, user string, waiter T) []T {
	if o.userRounds == nil {
		o.userRounds = make(map[string]uint64)
	}
	current := o.latestRound
	if len(queue) > 0 {
		current = queue[0].ticket().round
	}
	round := max(current, o.userRounds[user]) + 1
	waiter.ticket().round, o.userRounds[user] = round, round
	if round >= o.latestRound {
		o.latestRound = round
		return append(queue, waiter)
	}
	place := sort.Search(len(queue), func(i int) bool { return queue[i].ticket().round > round })
	return slices.Insert(queue, place, waiter)
}
