// Package report holds the result of a benchmark, and writes it as text, JSON or a web page.
package report

import (
	"encoding/json"
	"io"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/score"
)

// Report is one run. The audit is a gate: unless it passed, Figures is nil.
type Report struct {
	Workload string        `json:"workload"`
	About    string        `json:"about,omitempty"`
	Seed     uint64        `json:"seed"`
	TLS      bool          `json:"tls"`
	SyncMS   uint16        `json:"sync_ms"`
	AuditOK  bool          `json:"audit_ok"`
	Error    string        `json:"error,omitempty"` // Why the run could not be finished and audited.
	Audit    audit.Verdict `json:"audit"`
	// Logs are the last lines of the run's own replicas, if it failed.
	Logs string `json:"replica_logs,omitempty"`
	// Part is set on all but the first part of a split run. Only the first has the audit's counts and the figures.
	Part string `json:"part,omitempty"`
	*Figures
}

// Figures are what a run that passed its audit achieved. docs/benchmark.md defines each one.
type Figures struct {
	Seconds          float64            `json:"seconds"`
	EntriesPerSecond float64            `json:"entries_per_s"`
	AppendP99        score.Milliseconds `json:"append_p99_ms"`
	DeliveryP99      score.Milliseconds `json:"delivery_p99_ms"`
	LongestPause     score.Milliseconds `json:"longest_pause_ms"`
	DiskCeiling      float64            `json:"disk_ceiling_entries_per_s"`
	// PlainWriterLag is how far a plain writer of the same entries fell behind. It is measured only if the log did.
	PlainWriterLag score.Milliseconds `json:"plain_writer_lag_ms,omitzero"`
	// LogWriteP99 is how long the replicas' writes of the log took, if they said.
	LogWriteP99 score.Milliseconds `json:"log_write_p99_ms,omitzero"`

	Appends      score.Figures `json:"append"`
	Deliveries   score.Figures `json:"delivery"`
	Linearizable score.Figures `json:"linearizable_read"`
	Groups       []Group       `json:"groups"`

	UsualP99              score.Milliseconds `json:"usual_append_p99_ms"`
	Faults                []Fault            `json:"faults"`
	ElectionsWithoutFault int                `json:"elections_without_fault"`

	Replicas  []Replica `json:"replicas"`
	Generator Generator `json:"generator,omitzero"`
	Machine   Machine   `json:"machine,omitzero"`
	Timeline  Timeline  `json:"timeline"`
	// Simulated is set, in place of Generator and Machine, for a run in virtual time.
	Simulated *Simulated `json:"simulated,omitempty"`
}

// Kind is what a client waits for.
type Kind string

// The kinds of wait.
const (
	Append           Kind = "append"
	Delivery         Kind = "delivery"
	LinearizableRead Kind = "linearizable read"
	// CatchUp is how long a reader that replays takes to come level with the log.
	CatchUp Kind = "catch-up"
)

// Group is one kind of wait of one group of clients.
type Group struct {
	Name    string `json:"name"`
	Kind    Kind   `json:"kind"`
	Overall bool   `json:"in_overall"` // Whether it counts in the figures for the whole run.
	score.Figures
	Seconds []score.Stretch `json:"by_second"`
}

// Fault is what clients saw of one fault. Its times in seconds count from the end of the warm-up.
type Fault struct {
	Do       string        `json:"do"`
	Target   string        `json:"target"`
	Replicas []wire.NodeID `json:"replicas"`
	At       float64       `json:"at_s"`
	Undone   float64       `json:"undone_s"`
	Failure  string        `json:"failure,omitempty"` // Why it did not happen.

	ProducerPause score.Milliseconds `json:"producer_pause_ms"`
	ConsumerPause score.Milliseconds `json:"consumer_pause_ms"`
	NormalAfter   score.Milliseconds `json:"normal_after_ms"`
	// LevelAfter counts from Undone until the last of the replicas had caught up, and CatchUpP99 is of appends meanwhile.
	LevelAfter     score.Milliseconds `json:"level_after_ms"`
	LevelWithinRun bool               `json:"level_within_run"`
	CatchUpP99     score.Milliseconds `json:"catch_up_append_p99_ms"`
	// These are of a fault that slows a machine, from when the others should have adapted until it was undone.
	SlowAppendP99   score.Milliseconds `json:"while_slow_append_p99_ms"`
	SlowDeliveryP99 score.Milliseconds `json:"while_slow_delivery_p99_ms"`
}

// Replica is how one replica fared. Its costs may not be known.
type Replica struct {
	ID           wire.NodeID `json:"id"`
	Led          float64     `json:"led_share"` // Of the measured time.
	GreatestLag  uint64      `json:"greatest_lag_entries"`
	MissingBytes uint64      `json:"greatest_missing_bytes"`
	// Took is its share of the appends that clients sent. Any at a follower or a relay were offloaded from the leader.
	Took   float64 `json:"append_share"`
	Stages []Stage `json:"stages,omitempty"`
	*Cost
}

// Stage is one part of a replica's work. One that has several threads can be busy for more than all of the time.
type Stage struct {
	Name                 string  `json:"name"`
	Busy                 float64 `json:"busy_share"`
	MicrosecondsPerEntry float64 `json:"us_per_entry"`
}

// Cost is a process's mean use of CPU over the measured time, and its peak resident memory by the end of that.
type Cost struct {
	Cores   float64 `json:"cpu_cores"`
	PeakMiB float64 `json:"peak_memory_mib"`
}

// Generator is the load generator's account of itself. Its lateness is part of every append's wait.
type Generator struct {
	Lateness    score.Figures `json:"lateness"`
	Cost                      // Of all its parts.
	Collections uint64        `json:"collections"` // Of garbage. Each can make every client tens of milliseconds late.
	Parts       []Part        `json:"parts"`
	// The busy shares of the first part's busiest threads. They are zero for groups that are too small to have any.
	BusiestProducers float64 `json:"busiest_producers_thread"`
	BusiestConsumers float64 `json:"busiest_consumers_thread"`
}

// Part is one of the generator's processes. One that is much later or slower than the rest was short of something.
type Part struct {
	Number       int                `json:"number"`
	Collections  uint64             `json:"collections"`
	MachineCores int                `json:"machine_cores"`
	LatenessP99  score.Milliseconds `json:"lateness_p99_ms"`
	AppendP99    score.Milliseconds `json:"append_p99_ms"`
	DeliveryP99  score.Milliseconds `json:"delivery_p99_ms"`
	// These have one for each fault.
	ProducerPauses []score.Milliseconds `json:"producer_pauses_ms,omitempty"`
	ConsumerPauses []score.Milliseconds `json:"consumer_pauses_ms,omitempty"`
	Cost
}

// Machine is what the generator's machine could do just before the run.
type Machine struct {
	Cores        int                `json:"cores"`
	Sync         score.Milliseconds `json:"fsync_ms"`
	RoundTrip    score.Milliseconds `json:"round_trip_ms"`
	WriteMBPerS  float64            `json:"synced_write_mb_s"`
	DirectWrites bool               `json:"direct_writes"`
	// StolenCores is the most that a hypervisor withheld from any replica's machine, as a mean over the measured time.
	StolenCores  float64 `json:"stolen_cores"`
	HoldsCluster bool    `json:"holds_cluster"` // If not, its disk may be nothing like the replicas'.
}

// Timeline is the measured time in equal steps.
type Timeline struct {
	Step       float64         `json:"step_s"`
	Appends    []score.Stretch `json:"append"`
	Deliveries []score.Stretch `json:"delivery"`
}

// WriteJSON writes the report as one object.
func (r *Report) WriteJSON(out io.Writer) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}
