package fair

import (
	"slices"
	"testing"
)

func TestEachGreedyUserLeavesAPartForTheNext(t *testing.T) {
	pool, all := Pool{Size: 1000, Quota: 600}, 0
	held := make([]int, 9)
	for user := range held {
		for pool.Allows(1, held[user], all) {
			held[user]++
			all++
		}
	}
	if want := []int{600, 240, 96, 38, 15, 6, 3, 1, 1}; !slices.Equal(held, want) {
		t.Errorf("the users got %v, want %v", held, want)
	}
}

func TestManyUsersCanFillNearlyAllOfAPool(t *testing.T) {
	pool, all := Pool{Size: 20_000, Quota: 12_000}, 0
	held := make([]int, 40)
	for user := 0; pool.Allows(1, held[user], all); user = (user + 1) % len(held) {
		held[user]++
		all++
	}
	if all < 19_600 {
		t.Errorf("forty users got only %d", all)
	}
}

func TestGreedyUsersLeaveAFewPlacesForEachOfManyMore(t *testing.T) {
	pool, all := Places(20_000, 12_000, 0), 0
	for user := range 80 {
		held := 0
		for pool.Allows(1, held, all) {
			held++
			all++
		}
		if user == 0 && held != pool.Quota || held < 8 {
			t.Fatalf("user %d got %d places", user, held)
		}
	}
}

func TestAHundredUsersCannotTakeAllConnections(t *testing.T) {
	pool, all := Places(20_000, 12_000, 101), 0
	for user := range 100 {
		for held := 0; pool.Allows(1, held, all); held++ {
			all++
		}
		if !pool.Allows(1, 0, all) {
			t.Errorf("after %d greedy users, one with no connection is refused", user+1)
			return
		}
	}
}

func TestEveryUserGetsItsFloor(t *testing.T) {
	for users, floor := range map[int]int{300: 8, 1000: 2, 10_000: 1} {
		pool, all := Places(20_000, 12_000, users), 0
		for user := range users {
			held := 0
			for ; pool.Allows(1, held, all); held++ {
				all++
			}
			if held < floor {
				t.Fatalf("user %d of %d got %d places", user, users, held)
			}
		}
	}
}
