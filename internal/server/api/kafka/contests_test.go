package kafka

import (
	"testing"

	"tideline/internal/core/kafka/quirks"
	"tideline/internal/core/wire"
)

func TestEachUserKeepsItsLatestContests(t *testing.T) {
	var d door
	number := func(id int) quirks.Number { return quirks.Number{Stream: "t", Mark: wire.Producer{ID: uint64(id)}} }
	expect := func(user string, id int, kept bool) {
		t.Helper()
		if _, found := d.contestsOf(user).Recall(number(id)); found != kept {
			t.Errorf("the wait of %s's producer %d: found is %v", user, id, found)
		}
	}
	d.contestsOf("quiet").Remember(number(0), quirks.Wait{})
	for id := range 2*contestsKept + 1 {
		d.contestsOf("busy").Remember(number(id), quirks.Wait{})
	}
	expect("quiet", 0, true)
	expect("busy", 0, false)
	for _, id := range []int{contestsKept, 2 * contestsKept} {
		expect("busy", id, true)
		d.contestsOf("busy").Forget(number(id))
		expect("busy", id, false)
	}
}
