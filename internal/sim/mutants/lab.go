package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tideline/internal/sim/failure"
	"tideline/internal/sim/mutants/bugs"
)

// lab builds and runs programs, on no more than its share of the cores.
type lab struct {
	root      string // Of the module.
	scratch   string
	unchanged string // The probe with nothing planted.
	cores     chan struct{}
	hunting   atomic.Int32 // How many bugs are being hunted.
}

// occupy waits for a core, and returns the function that gives it back.
func (l *lab) occupy() func() {
	l.cores <- struct{}{}
	return func() { <-l.cores }
}

// build compiles a main package with the edits, and returns the path of the program.
func (l *lab) build(ctx context.Context, main string, edits []bugs.Edit) (string, error) {
	defer l.occupy()()
	folder, err := os.MkdirTemp(l.scratch, "")
	if err != nil {
		return "", err
	}
	overlay, err := bugs.Overlay(l.root, folder, edits)
	if err != nil {
		return "", err
	}
	program := filepath.Join(folder, "program")
	// Debugging information would double the time that a build takes.
	command := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-trimpath", "-buildvcs=false",
		"-gcflags=tideline/...=-dwarf=false", "-ldflags=-s -w", "-o", program, main)
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOMAXPROCS=1")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("it does not compile, which catches nothing: %w\n%s", err, output)
	}
	return program, nil
}

// run is the outcome of one seed.
type run struct {
	failure *failure.Failure
	cost    time.Duration // Of processor time.
}

// run gives each seed a process of its own, so that a bug which loops for ever harms nothing else.
func (l *lab) run(ctx context.Context, probe, area string, seed int) (outcome run, err error) {
	defer l.occupy()()
	withKafka := area == "kafka" || area == "cursors" || area == "transactions" // Only such plans have their clients.
	command := exec.CommandContext(ctx, probe, "-seed", strconv.Itoa(seed), fmt.Sprint("-kafka=", withKafka))
	var trouble strings.Builder
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400"), &trouble
	output, err := command.Output()
	if line, _, _ := strings.Cut(trouble.String(), "\n"); strings.Contains(trouble.String(), "fatal error: stack overflow") {
		return run{failure: &failure.Failure{Check: failure.NoPanic, Evidence: line}}, nil // No process can recover from it.
	} else if err != nil {
		return outcome, fmt.Errorf("seed %d: %w\n%s", seed, err, &trouble)
	}
	outcome.cost = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	return outcome, json.Unmarshal(output, &outcome.failure)
}
