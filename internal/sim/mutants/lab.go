package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/sim/failure"
	"tideline/internal/sim/mutants/bugs"
	"tideline/internal/sim/mutants/planted"
)

// lab builds and runs programs, on no more than its share of the cores.
type lab struct {
	root     string // Of the module.
	scratch  string
	schema   *bugs.Schema
	shared   string // The probe that was built from the schema.
	cores    chan struct{}
	hunting  atomic.Int32 // How many bugs are being hunted.
	controls sync.Map     // The runs without a bug, each done once: most bugs are caught by the same few seeds.
}

// occupy waits for a core, and returns the function that gives it back.
func (l *lab) occupy() func() {
	l.cores <- struct{}{}
	return func() { <-l.cores }
}

// probe is a program that runs one seed, and the bug to switch on in it, if any.
type probe struct{ path, planted string }

// share builds one probe for all the bugs that a schema can hold. Hunts without assertions are few, and build their own.
func (l *lab) share(ctx context.Context, chosen []bugs.Bug) (err error) {
	l.schema = bugs.NewSchema(l.root)
	for _, bug := range chosen {
		for _, v := range []variant{{}, {unmasked: bug.MaskedBy != ""}} {
			h := hunt{bug: bug, variant: v}
			for _, c := range []change{h.withBug(), h.withoutBug()} {
				if l.schema.Has(c.name) {
					continue
				} else if err := l.schema.Add(c.name, c.edits); err != nil {
					return fmt.Errorf("%s: %w", bug.Name, err)
				}
			}
		}
	}
	l.shared, err = l.compile(ctx, probePackage, l.schema.Files())
	return err
}

func (l *lab) probeFor(ctx context.Context, c change) (probe, error) {
	if l.schema.Has(c.name) {
		return probe{path: l.shared, planted: c.name}, nil
	}
	path, err := l.build(ctx, probePackage, c.edits)
	return probe{path: path}, err
}

// build compiles a main package with the edits, and returns the path of the program.
func (l *lab) build(ctx context.Context, main string, edits []bugs.Edit) (string, error) {
	changed, err := bugs.Apply(l.root, edits)
	if err != nil {
		return "", err
	}
	return l.compile(ctx, main, changed)
}

func (l *lab) compile(ctx context.Context, main string, changed map[string]string) (string, error) {
	defer l.occupy()()
	folder, err := os.MkdirTemp(l.scratch, "")
	if err != nil {
		return "", err
	}
	overlay, err := bugs.Overlay(folder, changed)
	if err != nil {
		return "", err
	}
	program := filepath.Join(folder, "program")
	// Debugging information would double the time that a build takes.
	command := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-trimpath", "-pgo=off", "-buildvcs=false",
		"-gcflags=tideline/...=-dwarf=false", "-ldflags=-s -w", "-o", program, main)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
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

func (l *lab) runOnce(ctx context.Context, p probe, a attempt) (run, error) {
	result, _ := l.controls.LoadOrStore(fmt.Sprintln(p, a),
		sync.OnceValues(func() (run, error) { return l.run(context.WithoutCancel(ctx), p, a) }))
	return result.(func() (run, error))()
}

// run gives each seed a process of its own, so that a bug which loops for ever harms nothing else.
func (l *lab) run(ctx context.Context, p probe, a attempt) (outcome run, err error) {
	defer l.occupy()()
	command := exec.CommandContext(ctx, p.path, a.arguments()...)
	var trouble strings.Builder
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", planted.Variable+"="+p.planted), &trouble
	output, err := command.Output()
	if line, _, _ := strings.Cut(trouble.String(), "\n"); strings.Contains(trouble.String(), "fatal error: stack overflow") {
		return run{failure: &failure.Failure{Check: failure.NoPanic, Evidence: line}}, nil // No process can recover from it.
	} else if err != nil {
		return outcome, fmt.Errorf("%v: %w\n%s", a.arguments(), err, &trouble)
	}
	outcome.cost = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	return outcome, json.Unmarshal(output, &outcome.failure)
}
