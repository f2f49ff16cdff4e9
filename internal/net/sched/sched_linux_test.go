package sched

import (
	"runtime"
	"slices"
	"testing"
	"time"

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
	var coresBefore, coresAfter unix.CPUSet
	_ = unix.SchedGetaffinity(0, &coresBefore)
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
		Go(func() { others <- settings().Policy })
		if policy := <-others; policy != wanted {
			t.Errorf("a goroutine that it started with Go has policy %d", policy)
		}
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
	if err := unix.SchedGetaffinity(0, &coresAfter); err != nil || coresAfter != coresBefore {
		t.Errorf("the thread is left with %d of %d cores: %v", coresAfter.Count(), coresBefore.Count(), err)
	}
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

func TestABusyLoopIsPatientUntilAnAppendComes(t *testing.T) {
	if BePrompt(); !isPrompt.Load() {
		t.Skip("the process has another policy than the usual one")
	}
	var loop Loop
	var policies []uint32
	loop.Run(func() bool {
		own, _ := unix.SchedGetAttr(0, 0)
		policies = append(policies, own.Policy)
		loop.EndRound(time.Duration(len(policies))*time.Second, 1000, len(policies) == 2)
		return len(policies) < 4
	})
	if !slices.Equal(policies, []uint32{unix.SCHED_NORMAL, unix.SCHED_BATCH, unix.SCHED_NORMAL, unix.SCHED_BATCH}) {
		t.Errorf("its rounds had the policies %v", policies)
	}
}
