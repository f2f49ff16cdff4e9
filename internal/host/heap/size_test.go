package heap

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

var usual = Policy{Ceiling: UsualCeiling, Limit: math.MaxInt64}

func TestTheHeapsRoomFollowsWhatIsLive(t *testing.T) {
	awaitGrowth := func(want uint64) {
		t.Helper()
		growth := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for range 1000 {
			runtime.GC()
			metrics.Read(growth)
			if growth[0].Value.Uint64() == want {
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
		t.Fatalf("the heap may grow by %d%%, want %d%%", growth[0].Value.Uint64(), want)
	}
	FollowLoad(usual)
	awaitGrowth(mostGrowth)
	large := make([]byte, busyBytes) // It is never touched, so it takes no memory.
	awaitGrowth(leastGrowth)
	await(t, "memory is short", Short)
	await(t, "the ceiling is set", func() bool { return debug.SetMemoryLimit(-1) == UsualCeiling })
	runtime.KeepAlive(large)
	awaitGrowth(mostGrowth)
	await(t, "memory is no longer short", func() bool { return !Short() })
}

func await(t *testing.T, what string, met func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !met(); time.Sleep(5 * time.Millisecond) {
		if runtime.GC(); time.Now().After(deadline) {
			t.Fatal("waited in vain until", what)
		}
	}
}

func TestTheCeilingGivesWayToALargeStateButALimitDoesNot(t *testing.T) {
	const state = 4 << 30
	if limit := usual.limitFor(state); limit < state*11/10 {
		t.Errorf("with %d bytes live the limit is %d", int64(state), limit)
	}
	if limit := (Policy{Ceiling: UsualCeiling, Limit: 1 << 30}).limitFor(state); limit != 1<<30 {
		t.Errorf("a container's limit became %d", limit)
	}
}
