package queue

import (
	"slices"
	"testing"
)

func TestAFloodDelaysAnotherLaneByOneTurn(t *testing.T) {
	for name, work := range map[string]int{"many cheap items": 1, "expensive items": 5000} {
		bell := NewBell()
		q := NewFair[int](100, bell)
		flood, bystander := q.NewLane(NewBell()), q.NewLane(NewBell())
		for i := range 1000 {
			flood.Put(Weighed[int]{Item: i, Bytes: 1, Work: work})
		}
		ticket := bystander.Put(Weighed[int]{Item: -1, Work: 1})

		var taken []int
		for turn := 1; len(bell) > 0; turn++ {
			<-bell
			items := q.Take(nil)
			if len(items)*work > 200 && len(items) > 2 {
				t.Fatalf("%s: one turn took %d items", name, len(items))
			}
			if turn > 1 && bystander.Holds(ticket) {
				t.Fatalf("%s: the bystander still waits after turn %d", name, turn)
			}
			taken = append(taken, items...)
		}
		taken = slices.DeleteFunc(taken, func(item int) bool { return item < 0 })
		if len(taken) != 1000 || !slices.IsSorted(taken) || flood.Bytes() != 0 {
			t.Errorf("%s: %d items came out, and %d bytes are left", name, len(taken), flood.Bytes())
		}
	}
}
