package upkeep

import (
	"testing"
	"time"
)

func TestADiskIsScrubbedInADaysPauses(t *testing.T) {
	const chunk, pause = 1 << 20, 100 * time.Millisecond
	for _, held := range []int64{1e9, 9e11, 2e12, 14e12} {
		step := scrubStepBytes(held, chunk)
		if pass := time.Duration(held/int64(step)) * pause; pass > 24*time.Hour || step > chunk && pass < 12*time.Hour {
			t.Errorf("%d bytes are read in steps of %d, which takes %v", held, step, pass)
		}
	}
}
