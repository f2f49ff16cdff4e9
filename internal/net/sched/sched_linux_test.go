package sched

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyThePatientGoroutineIsPatientAndOnlyMeanwhile(t *testing.T) {
	settings := func() unix.SchedAttr {
		own, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			panic(err)
		}
		return *own
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	usual := settings()
	wanted := usual.Policy // An operator's choice stands.
	if usual.Policy == unix.SCHED_NORMAL {
		wanted = unix.SCHED_BATCH
	}
	BePrompt()
	Patiently(func() {
		if own := settings(); own.Policy != wanted || own.Nice != usual.Nice {
			t.Errorf("patient work has %+v", own)
		}
		others := make(chan uint32)
		for range 50 {
			go func() {
				runtime.LockOSThread() // The thread ends with the goroutine, so most are new.
				others <- settings().Policy
			}()
			if policy := <-others; policy != usual.Policy {
				t.Errorf("a goroutine that it started has policy %d", policy)
			}
		}
	})
	var precedence Precedence
	precedence.Set(true)
	if raised := settings().Nice < usual.Nice; raised != precedence.granted {
		t.Errorf("it has %+v with %+v", settings(), precedence)
	}
	precedence.Set(false)
	if own := settings(); own.Policy != usual.Policy || own.Nice != usual.Nice {
		t.Errorf("the thread is left with %+v", own)
	}
}
