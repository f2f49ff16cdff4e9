package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/perf"
)

// workloadFlags are those of `tideline sim --workload`.
type workloadFlags struct {
	path, profile         string
	settings              []string
	relays, gateways      int
	seconds, warmup, rate float64
	noReaders, zones      bool
	standbys, edges       int
}

// workloadOnlyFlags mean nothing without --workload.
var workloadOnlyFlags = []string{"profile", "set", "relays", "gateways", "edges", "zones", "standbys", "seconds", "warmup", "rate", "no-readers"}

func (f *workloadFlags) addTo(command *cobra.Command) {
	set := command.Flags()
	set.StringVar(&f.path, "workload", "", "run a benchmark's workload `file` on modelled machines, and print its figures")
	set.StringVar(&f.profile, "profile", perf.DefaultProfile,
		"with --workload: the machines, as a .toml file or one of "+strings.Join(perf.ProfileNames(), ", "))
	set.StringArrayVar(&f.settings, "set", nil, "with --workload: change a `key` of the profile, as in disk.sync_ms=5")
	// These two model more machines. At 150,000 appends a second, p99 was 371 ms with 8 and 0, and 35 ms with 3 and 5. None
	// by default, as in a new cluster. Use them to size a large one. See journal/decisions/writes/gateways.md.
	set.IntVar(&f.relays, "relays", 0, "with --workload: add this many relays")
	set.IntVar(&f.gateways, "gateways", 0, "with --workload: add this many gateways")
	// Off, as in a new cluster. Use it with a profile of several sites. journal/decisions/reads/zones.md has what it gains.
	set.BoolVar(&f.zones, "zones", false, "with --workload: tell each node and client its site, as its zone")
	set.IntVar(&f.edges, "edges", 0, "with --workload: add this many edges")
	set.IntVar(&f.standbys, "standbys", 0, "with --workload: add this many relays in a distant region")
	set.Float64Var(&f.seconds, "seconds", 0, "with --workload: measure for this long instead, and drop the later faults")
	set.Float64Var(&f.warmup, "warmup", 0, "with --workload: warm up for this many seconds instead")
	set.Float64Var(&f.rate, "rate", 0, "with --workload: scale the producers' rates to this many entries a second in all")
	// Shows what writes alone can do. Off, since it flatters the workload. Use it to tell whether readers are the limit.
	set.BoolVar(&f.noReaders, "no-readers", false, "with --workload: leave out the consumers")
}

func (f *workloadFlags) options(command *cobra.Command) (options perf.Options, err error) {
	w, err := workload.Load(f.path)
	if err != nil {
		return options, err
	}
	given := command.Flags().Changed
	if given("seconds") {
		w.SetSeconds(workload.Seconds(f.seconds))
	}
	if given("warmup") {
		w.Warmup = workload.Seconds(f.warmup)
	}
	if given("rate") {
		if err := w.SetRate(f.rate); err != nil {
			return options, err
		}
	}
	if f.noReaders {
		w.Consumers = nil
	}
	if err := w.Check(); err != nil {
		return options, err
	}
	if w.Does(workload.Disconnect) {
		return options, fmt.Errorf("the fault %q needs tideline bench, since handshakes are not modelled", workload.Disconnect)
	}
	if f.relays < w.RelaysNeeded() || f.relays > wire.MaxRelays {
		return options, fmt.Errorf("for this workload, --relays must be from %d to %d", w.RelaysNeeded(), wire.MaxRelays)
	}
	if min(f.gateways, f.edges) < 0 || max(f.gateways, f.edges) > wire.MaxRelays {
		return options, fmt.Errorf("--gateways and --edges must be from 0 to %d", wire.MaxRelays)
	}
	options = perf.Options{Workload: w, Name: filepath.Base(f.path), Relays: f.relays, Gateways: f.gateways, Edges: f.edges, Seed: 1}
	if options.Zones, options.Standbys = f.zones, f.standbys; f.standbys < 0 || f.relays+f.standbys > wire.MaxRelays {
		return options, fmt.Errorf("--standbys must be from 0 to %d", wire.MaxRelays-f.relays)
	}
	options.ProfileName = strings.Join(append([]string{f.profile}, f.settings...), ", ")
	options.Profile, err = perf.LoadProfile(f.profile, f.settings...)
	return options, err
}

func (f *simFlags) runWorkload(command *cobra.Command) error {
	options, err := f.workload.options(command)
	if err == nil && f.seed != "" {
		options.Seed, _, err = parseSeeds(f.seed + ".." + f.seed)
	}
	if err != nil {
		return exitError{exitUsage, err}
	}
	options.Progress = command.ErrOrStderr()
	if f.trace {
		options.Notices = command.ErrOrStderr()
	}
	// The heap holds every node's cache, and the collector has other cores to itself.
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	result := perf.Run(command.Context(), options)
	if f.json {
		err = result.WriteJSON(command.OutOrStdout())
	} else {
		err = result.WriteText(command.OutOrStdout())
	}
	err = errors.Join(err, writeTo(f.html, result.WriteHTML))
	if !result.AuditOK {
		return errors.Join(err, errors.New("the simulated benchmark failed. "+result.Failure()))
	}
	return err
}
