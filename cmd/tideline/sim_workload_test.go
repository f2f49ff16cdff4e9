package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"testing"

	"tideline/internal/tools/bench/report"
)

func simulate(t *testing.T, arguments ...string) (output []byte, err error) {
	var out bytes.Buffer
	command := newSimCommand()
	command.SetArgs(arguments)
	command.SetOut(&out)
	command.SetErr(io.Discard)
	err = command.ExecuteContext(t.Context())
	return out.Bytes(), err
}

func TestSimRunsAWorkloadAsTheFlagsChangeIt(t *testing.T) {
	output, err := simulate(t, "--workload", "../../workloads/smoke.toml", "--profile", "zones", "--set", "disk.sync_ms=30",
		"--relays", "1", "--seconds", "1", "--warmup", "0.5", "--rate", "1000", "--no-readers", "--json")
	if err != nil {
		t.Fatal(err)
	}
	var result report.Report
	if err := json.Unmarshal(output, &result); err != nil {
		t.Fatal(err)
	}
	if !result.AuditOK || result.Seconds != 1 || result.Audit.Deliveries != 0 || len(result.Simulated.Nodes) != 6 {
		t.Fatalf("that is not the run that was asked for: %s", output)
	}
	if result.EntriesPerSecond < 700 || result.EntriesPerSecond > 1300 || result.Appends.P50 < 30 {
		t.Errorf("%v entries a second were saved, with a median of %v", result.EntriesPerSecond, result.Appends.P50)
	}
}

func TestSimRefusesAWorkloadThatItCannotRun(t *testing.T) {
	for _, arguments := range [][]string{
		{"--workload", "../../workloads/slow-relay.toml"}, // It needs --relays.
		{"--workload", "../../workloads/smoke.toml", "--profile", "moon"},
		{"--workload", "../../workloads/smoke.toml", "--seconds", "0"},
		{"--seed", "1", "--relays", "2"},
	} {
		_, err := simulate(t, arguments...)
		if exit, ok := errors.AsType[exitError](err); !ok || exit.code != exitUsage {
			t.Errorf("%v gave %v, and not bad usage", arguments, err)
		}
	}
}
