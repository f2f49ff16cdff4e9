package report

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/tools/bench/score"
)

// table is rows of words under a first row of headings. The text and the web page show the same ones.
type table [][]string

func (t *table) row(cells ...any) {
	var row []string
	for _, cell := range cells {
		row = append(row, fmt.Sprint(cell))
	}
	*t = append(*t, row)
}

// whole writes a number with commas between its thousands.
func whole[T float64 | uint64 | int64](number T) string {
	digits := strconv.FormatFloat(float64(number), 'f', 0, 64)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

func (r *Report) tables() (tables []table) {
	all := []table{r.waitsTable(), r.faultsTable(), r.slowMachinesTable()}
	if r.Simulated != nil {
		all = append(all, r.secondsTable(), r.usageTable())
	} else {
		all = append(all, r.replicasTable(), r.stagesTable())
	}
	for _, t := range all {
		if len(t) > 1 {
			tables = append(tables, t)
		}
	}
	return tables
}

func (r *Report) waitsTable() (t table) {
	t.row("waits", "a second", "p50", "p99", "p99.9", "worst", "worst second's p99")
	add := func(name string, f score.Figures) {
		if f.Never > 0 {
			name += fmt.Sprintf(" (%s never)", whole(f.Never))
		}
		t.row(name, whole(f.PerSecond), f.P50, f.P99, f.P999, f.Worst, f.WorstSecondP99)
	}
	for i, overall := range []score.Figures{r.Appends, r.Deliveries, r.Linearizable} {
		kind := []Kind{Append, Delivery, LinearizableRead}[i]
		var groups []Group
		for _, group := range r.Groups {
			if group.Kind == kind {
				groups = append(groups, group)
			}
		}
		if len(groups) > 0 {
			add(string(kind), overall)
		}
		for _, group := range groups {
			if !group.Overall {
				add("  "+group.Name+", not counted above", group.Figures)
			} else if len(groups) > 1 {
				add("  "+group.Name, group.Figures)
			}
		}
	}
	for _, group := range r.Groups {
		if group.Kind == CatchUp {
			add(string(CatchUp)+" of "+group.Name, group.Figures)
		}
	}
	return t
}

func (r *Report) faultsTable() (t table) {
	t.row("faults", "at", "producers' pause", "consumers' pause", "p99 normal after", "level after return")
	for _, f := range r.Faults {
		level := f.LevelAfter.String()
		if f.LevelAfter.Known() && !f.LevelWithinRun {
			level += " (after the run)"
		}
		t.row(f.name(), fmt.Sprintf("%.1f s", f.At), f.ProducerPause, f.ConsumerPause, f.NormalAfter, level)
	}
	return t
}

func (r *Report) slowMachinesTable() (t table) {
	t.row("once adapted to", "at", "append p99", "before any fault", "delivery p99")
	for _, f := range r.Faults {
		if f.SlowAppendP99.Known() || f.SlowDeliveryP99.Known() {
			t.row(f.name(), fmt.Sprintf("%.1f s", f.At), f.SlowAppendP99, r.UsualP99, f.SlowDeliveryP99)
		}
	}
	return t
}

func (f Fault) name() string {
	return strings.TrimSuffix(fmt.Sprintf("%s %s %v", f.Do, strings.ReplaceAll(f.Target, "_", " "), f.Replicas), " []")
}

func (r *Report) replicasTable() (t table) {
	t.row("processes", "led", "took appends", "greatest lag", "most missing", "cores", "peak memory")
	add := func(name, led, took, lag, missing string, cost *Cost) {
		cores, memory := "-", "-"
		if cost != nil {
			cores, memory = fmt.Sprintf("%.2f", cost.Cores), whole(cost.PeakMiB)+" MiB"
		}
		t.row(name, led, took, lag, missing, cores, memory)
	}
	for _, replica := range r.Replicas {
		add(fmt.Sprint("replica ", replica.ID), fmt.Sprintf("%.0f%%", 100*replica.Led), fmt.Sprintf("%.0f%%", 100*replica.Took),
			whole(replica.GreatestLag)+" entries", whole(replica.MissingBytes>>20)+" MiB", replica.Cost)
	}
	add("load generator", "", "", "", "", &r.Generator.Cost)
	if parts := r.Generator.Parts; len(parts) > 1 {
		for _, part := range parts {
			add(fmt.Sprintf("  part %d, on %d cores", part.Number, part.MachineCores), "", "", "", "", &part.Cost)
		}
	}
	return t
}

func (r *Report) stagesTable() (t table) {
	t.row("stages: busy, and microseconds an entry")
	rows := make(map[string]int)
	for _, replica := range r.Replicas {
		t[0] = append(t[0], fmt.Sprint("replica ", replica.ID))
	}
	for column, replica := range r.Replicas {
		for _, stage := range replica.Stages {
			if rows[stage.Name] == 0 {
				rows[stage.Name] = len(t)
				t = append(t, append([]string{stage.Name}, slices.Repeat([]string{"-"}, len(r.Replicas))...))
			}
			t[rows[stage.Name]][1+column] = fmt.Sprintf("%.0f%% %5.2f", 100*stage.Busy, stage.MicrosecondsPerEntry)
		}
	}
	return t
}

// auditLine says how much the audit had to go on.
func (r *Report) auditLine() string {
	a := r.Audit
	where := fmt.Sprintf("each of %d replicas", a.Copies)
	if a.Copies == 1 {
		where = "one replica"
	}
	return fmt.Sprintf("Audit passed: %s entries on %s, %s deliveries, %s linearizable reads.\n"+
		"Appends: %s saved, %s refused, %s unknown.", whole(a.Entries), where, whole(a.Deliveries),
		whole(a.Linearizable), whole(a.Saved), whole(a.Refused), whole(a.Unknown))
}

func (r *Report) notes() (notes []string) {
	note := func(format string, arguments ...any) { notes = append(notes, fmt.Sprintf(format, arguments...)) }
	for _, f := range r.Faults {
		if f.Failure != "" {
			note("The fault %q did not happen: %s.", f.name(), f.Failure)
		}
	}
	note("Longest pause at any client: %v. Elections without a fault: %d.", r.LongestPause, r.ElectionsWithoutFault)
	if r.Simulated != nil {
		return append(notes, r.Simulated.notes()...)
	}
	late, m := r.Generator.Lateness, r.Machine
	note("The generator's own lateness: p50 %v, p99 %v, worst %v. Its garbage collections: %d.",
		late.P50, late.P99, late.Worst, r.Generator.Collections)
	if g := r.Generator; max(g.BusiestProducers, g.BusiestConsumers) > 0 {
		note("Its busiest thread of producers was %.0f%% busy, and of consumers %.0f%%.", 100*g.BusiestProducers, 100*g.BusiestConsumers)
	}
	if parts := r.Generator.Parts; len(parts) > 1 {
		for _, part := range parts {
			note("Part %d alone: lateness p99 %v, append p99 %v, delivery p99 %v.", part.Number, part.LatenessP99, part.AppendP99, part.DeliveryP99)
			if len(part.ProducerPauses) > 0 {
				note("  At the faults its producers paused for %v, and its consumers for %v.", part.ProducerPauses, part.ConsumerPauses)
			}
		}
	}
	note("This machine: %d cores, fsync %v, round trip %v, %s MB/s of synced writes by five writers.",
		m.Cores, m.Sync, m.RoundTrip, whole(m.WriteMBPerS))
	if m.StolenCores >= 0.05 {
		note("The hypervisor withheld %.1f cores on average, which shows in the waits.", m.StolenCores)
	}
	if r.LogWriteP99 > 0 {
		note("A majority's writes of the log, each with its sync, had a p99 of %v.", r.LogWriteP99)
	}
	// An append waits for the rest of the write that is under way, and then for its own.
	if r.LogWriteP99 > 0 && 2*r.LogWriteP99 >= r.AppendP99 {
		note("That is half of the append p99 or more, so the disk set the tail.")
	}
	if !m.DirectWrites {
		note("Its file system does not allow direct writes.")
	}
	switch {
	case !m.HoldsCluster:
		note("The cluster may be on other disks. On this one, five replicas could save %s entries/s.", whole(r.DiskCeiling))
	case r.PlainWriterLag > 0:
		note("The disk takes %s entries/s for a second. A plain writer of the run's entries, at its pace, fell up to %s ms behind.",
			whole(r.DiskCeiling), whole(float64(r.PlainWriterLag)))
	case r.DiskCeiling > 0:
		note("The disk's ceiling is %s entries/s, of which the run used %.0f%%.",
			whole(r.DiskCeiling), 100*r.EntriesPerSecond/r.DiskCeiling)
	}
	return notes
}

// Failure says why the run did not pass, if it did not.
func (r *Report) Failure() string {
	switch {
	case r.AuditOK:
		return ""
	case r.Error != "":
		return "The run could not be audited, so it has no figures.\n" + r.Error
	}
	return "THE AUDIT FAILED, so the run has no figures.\n" + r.Audit.Err().Error()
}

// excuse explains a report that has no figures.
func (r *Report) excuse() string {
	if r.AuditOK {
		return fmt.Sprintf("This was part %s. The audit passed, and the first part has the figures.", r.Part)
	}
	return strings.TrimSpace(r.Failure() + "\n\n" + r.Logs)
}
