package fair

import (
	"slices"
	"testing"

	"tideline/internal/check/knownbug"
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
	pool, all := Places(20_000, 12_000), 0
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
	bug := knownbug.Expect(t, "S6")
	pool, all := Places(20_000, 12_000), 0
	for user := range 100 {
		for held := 0; pool.Allows(1, held, all); held++ {
			all++
		}
		if !pool.Allows(1, 0, all) {
			bug.Errorf("after %d greedy users, one with no connection is refused", user+1)
			return
		}
	}
}
