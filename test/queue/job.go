package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// clock is the kind of time that a job keeps, which decides how it may share the machine.
type clock int

const (
	// realTime is for a job that may have deadlines. No other such job gets its cores, and the rest yield to it at once.
	realTime clock = iota
	// virtualTime is for a job whose result a busy machine cannot change. It runs on the cycles that the others leave.
	virtualTime
)

// job is one process.
type job struct {
	name     string
	command  []string
	dir      string
	env      []string
	stdout   string // A file that takes the standard output, if that is not for the log.
	isTest   bool   // The command is a test's program.
	inMemory bool   // Its temporary files go on tmpfs.

	clock    clock
	cores    int
	isFixed  bool // Its recorded time changes neither its cores nor its length.
	expected time.Duration
}

func longestFirst(a, b *job) int { return cmp.Compare(b.expected, a.expected) }

func (j *job) String() string {
	cores, data := "own", "disk"
	if j.clock == virtualTime {
		cores = "spare"
	}
	if j.inMemory {
		data = "tmpfs"
	}
	return fmt.Sprintf("%s\t%d %s cores\t%v\t%s\t%s",
		j.name, j.cores, cores, j.expected.Round(time.Second), data, strings.Join(slices.Concat(j.env, j.command), " "))
}

// result is how a job went.
type result struct {
	job            *job
	err            error
	output         []byte
	elapsed, spent time.Duration // By the clock, and in processor time.
}

// execute runs a job behind a prefix, which is the command that gives it its share of the machine.
func (c check) execute(ctx context.Context, j *job, prefix []string) (r result) {
	r.job = j
	parent := c.scratch.disk
	if j.inMemory {
		parent = c.scratch.memory
	}
	temporary, err := folderIn(parent)
	if err != nil {
		return result{job: j, err: err}
	}
	defer os.RemoveAll(temporary)
	// With a pipe, a child that outlived the job would keep the queue waiting.
	log, err := os.CreateTemp(c.scratch.disk, "log")
	if err != nil {
		return result{job: j, err: err}
	}
	defer os.Remove(log.Name())
	defer log.Close()

	words := slices.Concat(prefix, j.command)
	if j.isTest {
		words = append(words, fmt.Sprintf("-test.parallel=%d", j.parallelSubtests()))
	}
	process := exec.CommandContext(ctx, words[0], words[1:]...)
	process.Dir, process.Stdout, process.Stderr = j.dir, log, log
	process.Env = slices.Concat(process.Environ(), j.env, []string{"TMPDIR=" + temporary})
	if j.stdout != "" {
		file, err := os.Create(j.stdout)
		if err != nil {
			return result{job: j, err: err}
		}
		defer file.Close()
		process.Stdout = file
	}
	began := time.Now()
	r.err = runAsGroup(process)
	if r.elapsed = time.Since(began); process.ProcessState != nil {
		r.spent = process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	}
	r.output, err = os.ReadFile(log.Name())
	if r.err = errors.Join(r.err, err); r.err == nil && j.isTest && bytes.Contains(r.output, []byte("testing: warning: no tests to run\nPASS")) {
		r.err = errors.New("it ran no test")
	}
	return r
}

// parallelSubtests leaves two cores for each subtest in real time, since each may start a cluster of its own.
func (j *job) parallelSubtests() int {
	if j.clock == virtualTime {
		return virtualThreads
	}
	return max(1, j.cores/2)
}

// runAsGroup also ends whatever the process leaves behind, which would take cores from the next job.
func runAsGroup(process *exec.Cmd) error {
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := process.Start(); err != nil {
		return err
	}
	defer syscall.Kill(-process.Process.Pid, syscall.SIGKILL)
	return process.Wait()
}

// output runs a command of the preparation, and returns what it printed.
func output(ctx context.Context, dir string, env []string, words ...string) (string, error) {
	process := exec.CommandContext(ctx, words[0], words[1:]...)
	var printed, complaints strings.Builder
	process.Dir, process.Stdout, process.Stderr, process.WaitDelay = dir, &printed, &complaints, 10*time.Second
	process.Env = append(process.Environ(), env...)
	if err := process.Run(); err != nil {
		return "", fmt.Errorf("%.200s: %w\n%s%s", strings.Join(words, " "), err, &printed, &complaints)
	}
	return printed.String(), nil
}
