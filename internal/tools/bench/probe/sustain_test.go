package probe

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowSpellShowsThoughTheWriterCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		written := 0
		lag, err := keepPace(60, time.Minute, func(round int64) error {
			if written++; 20 <= round && round < 25 {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		if lag != 11*time.Second || written != 60 || err != nil {
			t.Errorf("it wrote %d rounds, fell %v behind, and returned %v", written, lag, err)
		}
	})
}

func TestThePlainWriterRetainsWhatTheReplicasDoAndLeavesNothing(t *testing.T) {
	log, dir := Log{Bytes: 3 * writeBytes, RetainBytes: writeBytes + 1, HasArchive: true, Lasts: 300 * time.Millisecond}, t.TempDir()
	if rings := log.rings(); !slices.Equal(rings, []int64{2, 2, 2, 2, 2, 3}) {
		t.Errorf("its files hold %v writes", rings)
	}
	lag, err := Sustain(t.Context(), dir, log)
	if left, _ := os.ReadDir(dir); err != nil || lag <= 0 || len(left) > 0 {
		t.Errorf("it fell %v behind, left %v, and returned %v", lag, left, err)
	}
}
