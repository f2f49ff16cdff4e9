package heap

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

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
	FollowLoad()
	awaitGrowth(mostGrowth)
	large := make([]byte, busyBytes) // It is never touched, so it takes no memory.
	awaitGrowth(leastGrowth)
	runtime.KeepAlive(large)
	awaitGrowth(mostGrowth)
}
