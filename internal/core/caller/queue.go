package caller

// queue is a first-in, first-out list that reuses its memory, so that a steady pipeline allocates nothing.
type queue[T any] struct {
	slots []T
	first int
}

// items is valid until the next change.
func (q *queue[T]) items() []T { return q.slots[q.first:] }

func (q *queue[T]) len() int { return len(q.slots) - q.first }

func (q *queue[T]) push(item T) {
	if len(q.slots) == cap(q.slots) && q.first > q.len() {
		kept := copy(q.slots, q.items())
		clear(q.slots[kept:])
		q.slots, q.first = q.slots[:kept], 0
	}
	q.slots = append(q.slots, item)
}

func (q *queue[T]) pop() {
	clear(q.slots[q.first : q.first+1])
	q.first++
}

// truncate keeps the first count items.
func (q *queue[T]) truncate(count int) {
	clear(q.slots[q.first+count:])
	q.slots = q.slots[:q.first+count]
}
