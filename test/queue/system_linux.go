package main

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

func allowedCores() (cores []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return firstCores()
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// roomInMemory is how many bytes a folder can take, if it is on a tmpfs from which tests can run the programs that they build.
func roomInMemory(folder string) uint64 {
	var system unix.Statfs_t
	var info unix.Sysinfo_t
	if unix.Statfs(folder, &system) != nil || system.Type != unix.TMPFS_MAGIC || system.Flags&unix.ST_NOEXEC != 0 || unix.Sysinfo(&info) != nil {
		return 0
	}
	memory := uint64(info.Totalram) * uint64(info.Unit)
	if limit, err := memlimit.FromCgroup(); err == nil {
		memory = min(memory, limit)
	}
	return min(system.Bavail*uint64(system.Bsize), memory/2)
}
