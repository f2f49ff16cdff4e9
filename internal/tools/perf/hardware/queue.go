package hardware

// Queue is first in, first out. The zero Queue is empty.
type Queue[T any] struct {
	items []T
	head  int
}

// Len is the number of items.
func (q *Queue[T]) Len() int { return len(q.items) - q.head }

// Push adds an item at the back.
func (q *Queue[T]) Push(item T) {
	full := len(q.items) == cap(q.items)
	if full && q.head > len(q.items)/2 {
		kept := copy(q.items, q.items[q.head:])
		clear(q.items[kept:])
		q.items = q.items[:kept]
		q.head = 0
	}
	q.items = append(q.items, item)
}

// Front is the oldest item. The pointer is good until the next Push or Pop.
func (q *Queue[T]) Front() *T { return &q.items[q.head] }

// Pop removes the oldest item.
func (q *Queue[T]) Pop() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	q.head++
	if q.Len() == 0 {
		q.items = q.items[:0]
		q.head = 0
	}
	return item
}
