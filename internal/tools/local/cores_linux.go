package local

import (
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// ownCores are those that this process began with, and so gave to its children.
var ownCores = sync.OnceValues(func() (cores unix.CPUSet, err error) {
	err = unix.SchedGetaffinity(os.Getpid(), &cores)
	return cores, err
})

// Confine keeps this process, or one that it started, to the last few of its cores. Every process gets the same ones.
func Confine(pid, cores int) (release func(), err error) {
	all, err := ownCores()
	if err != nil {
		return nil, fmt.Errorf("finding this process's cores: %w", err)
	}
	left := all
	for core := 0; left.Count() > cores; core++ {
		left.Clear(core)
	}
	// Some threads have chosen cores of their own, which they get back.
	before := make(map[int]unix.CPUSet)
	eachThread(pid, func(thread int) {
		var own unix.CPUSet
		if unix.SchedGetaffinity(thread, &own) == nil && own.Count() > cores {
			before[thread] = own
		}
		_ = unix.SchedSetaffinity(thread, &left) // It fails only if the thread has ended.
	})
	return func() {
		eachThread(pid, func(thread int) {
			own, wasSeen := before[thread]
			if !wasSeen {
				own = all
			}
			_ = unix.SchedSetaffinity(thread, &own)
		})
	}, nil
}

// eachThread looks twice. A new thread takes after the one that starts it, which the first look may not have reached.
func eachThread(pid int, visit func(thread int)) {
	for range 2 {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			visit(id)
		}
	}
}
