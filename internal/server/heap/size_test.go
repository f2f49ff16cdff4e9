package heap

import (
	"math"
	"os"
	"os/exec"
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
	if limit := usual.limitFor(state, 0); limit < state*11/10 {
		t.Errorf("with %d bytes live the limit is %d", int64(state), limit)
	}
	if limit := (Policy{Ceiling: UsualCeiling, Limit: 1 << 30}).limitFor(state, 0); limit != 1<<30 {
		t.Errorf("a container's limit became %d", limit)
	}
}

func TestTheAimHoldsThroughABacklogAndThenGivesWayToTheCeiling(t *testing.T) {
	policy := usual
	policy.Aim = UsualAim
	for liveMiB, wantMiB := range map[int64]int64{250: 900, 670: 900, 800: 1040, 1050: 1300} {
		if got := policy.limitFor(liveMiB<<20, 40<<20) >> 20; got != wantMiB {
			t.Errorf("with %d MiB live the limit is %d, want %d", liveMiB, got, wantMiB)
		}
	}
}

// FollowLoad cannot be stopped, so this has a process of its own.
func TestGapsBetweenLiveObjectsLeaveRoomForGarbage(t *testing.T) {
	if os.Getenv("HEAP_TEST_CHILD") == "" {
		child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), "HEAP_TEST_CHILD=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	state := make([]*[1024]byte, 100_000)
	for i := range state {
		state[i] = new([1024]byte)
	}
	for i := 0; i < len(state); i += 3 {
		state[i] = nil
	}
	runtime.GC()
	FollowLoad(Policy{Ceiling: 64 << 20, Limit: math.MaxInt64})
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	await(t, "the heap may grow by a twentieth between collections", func() bool {
		metrics.Read(heap)
		return heap[1].Value.Uint64() > heap[0].Value.Uint64()*21/20
	})
	runtime.KeepAlive(state)
}
