package feed

import (
	"testing"
	"time"
)

func TestALongLookIsGivenUpHoweverSlowTheArchiveOnceWas(t *testing.T) {
	p := &replay{read: &read{credit: 1}, looking: true, lookTook: time.Second}
	for waited, want := range map[time.Duration]bool{3 * time.Second: false, 5 * time.Second: true} {
		if got := p.awaitsLongLook(waited, time.Second, time.Minute); got != want {
			t.Errorf("after %v, that the look is given up is %v", waited, got)
		}
	}
}
