package probe

import (
	"os"
	"slices"
	"testing"
	"time"
)

func TestAQuickStartDoesNotCountAsSustained(t *testing.T) {
	ends := []time.Duration{0, 1, 2, 3, 4, 5, time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second}
	if rate := laterRate(ends); rate != 1 {
		t.Errorf("%v rounds a second, want 1", rate)
	}
}

func TestThePlainWriterRetainsWhatTheReplicasDoAndLeavesNothing(t *testing.T) {
	log, dir := Log{Bytes: 3 * writeBytes, RetainBytes: writeBytes + 1, HasArchive: true, Within: time.Minute}, t.TempDir()
	if rings := log.rings(); !slices.Equal(rings, []int64{2, 2, 2, 2, 2, 3}) {
		t.Errorf("its files hold %v writes", rings)
	}
	rate, err := Sustain(t.Context(), dir, log)
	if left, _ := os.ReadDir(dir); err != nil || rate <= 0 || len(left) > 0 {
		t.Errorf("it wrote %v bytes a second, left %v, and returned %v", rate, left, err)
	}
}
