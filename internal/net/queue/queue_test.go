package queue

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestFullQueueHoldsGiversUntilTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bell := NewBell()
		q := New[int](10, bell)
		q.Put(10, 1)
		returned := make(chan int, 2)
		for item := 2; item <= 3; item++ {
			go func() {
				q.Put(1, item)
				returned <- item
			}()
			synctest.Wait()
		}
		if len(returned) != 0 || q.Offer(1, 4) || len(bell) != 1 {
			t.Fatal("a full queue let a giver through, or did not ring")
		}
		if got := q.Take(nil); !slices.Equal(got, []int{1, 2, 3}) {
			t.Errorf("took %v", got)
		}
		if synctest.Wait(); len(returned) != 2 || !q.Offer(100, 5) {
			t.Error("an emptied queue still holds givers back")
		}
	})
}

// synctest fails this test if a giver is left waiting.
func TestShutQueueHoldsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New[int](1, NewBell())
		go q.Put(2, 1)
		synctest.Wait()
		q.Shut()
		if q.Put(2, 2); len(q.Take(nil)) != 0 {
			t.Error("a shut queue kept an item")
		}
	})
}
