package bench

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"tideline/internal/tools/bench/probe"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
)

// longestPlainWrite is enough for a host to write its cache back twice.
const longestPlainWrite = 75 * time.Second

// diskFellBehind reports whether a backlog grew while the log's own writes were slow.
func (r *run) diskFellBehind(f *report.Figures) bool {
	const backlogMS, slowWriteMS = 1000, 40
	return f.AppendP99 >= backlogMS && f.LogWriteP99 >= slowWriteMS && !r.workload.Does(workload.SlowDisk)
}

// measureSustained finds whether any program could have done better. It ends the run's cluster, and needs the room of its data.
func (r *run) measureSustained(ctx context.Context, f *report.Figures) {
	r.say("the disk fell behind, so a plain writer now writes the same entries")
	r.processes.Close()
	data, _ := os.ReadDir(r.dir) // Whatever stays only leaves less room.
	for _, entry := range data {
		_ = os.RemoveAll(filepath.Join(r.dir, entry.Name()))
	}
	whole := r.workload.Warmup.Duration() + r.workload.Seconds.Duration()
	bytesPerSecond, lasts := float64(r.appends().Finished())*r.meanEntryBytes()/whole.Seconds(), min(whole, longestPlainWrite)
	lag, err := probe.Sustain(ctx, r.dir, probe.Log{
		Bytes: int64(bytesPerSecond * lasts.Seconds()), RetainBytes: int64(r.workload.RetainMB * (1 << 20)),
		HasArchive: r.archiveDir == "", Lasts: lasts,
	})
	if err != nil {
		r.say("warning: the plain writer failed: %v", err)
		return
	}
	f.PlainWriterLag = score.InMilliseconds(lag)
}
