package main

import (
	"fmt"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
)

// machine is the cores that the check may use.
type machine struct {
	cores []int
	// canDivide says that taskset and chrt work. Without them no job yields to another, so all take turns for the cores.
	canDivide bool
}

func thisMachine() machine {
	m := machine{cores: allowedCores()}
	m.cores = m.cores[:min(len(m.cores), runtime.GOMAXPROCS(0))] // That keeps to a container's limit.
	m.canDivide = exec.Command("chrt", "--idle", "0", "taskset", "-c", strconv.Itoa(m.cores[0]), "true").Run() == nil
	return m
}

func (m machine) String() string {
	if !m.canDivide {
		return fmt.Sprintf("%d cores, which cannot be divided without taskset and chrt", len(m.cores))
	}
	return fmt.Sprintf("%d cores", len(m.cores))
}

// prefix is the command that gives a job its share.
func (m machine) prefix(kind clock, cores []int) []string {
	if !m.canDivide {
		return nil
	} else if kind == virtualTime {
		return []string{"chrt", "--idle", "0"}
	}
	numbers := make([]string, len(cores))
	for i, core := range cores {
		numbers[i] = strconv.Itoa(core)
	}
	return []string{"taskset", "-c", strings.Join(numbers, ",")}
}

func firstCores() (cores []int) {
	for core := range runtime.NumCPU() {
		cores = append(cores, core)
	}
	return cores
}
