package monitor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"tideline/internal/net/stage"
)

func (s sink) seconds(name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, value)
}

// stages says where the time goes, and whether the machine had the cores that it seems to have.
func (s sink) stages() {
	for name, busy := range stage.Busy() {
		s.seconds("stage_busy_seconds_total", "How long each stage has been at work, over all of its threads.",
			busy.Seconds(), prometheus.Labels{"stage": name})
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := proc.Stat(); err == nil {
			s.seconds("machine_steal_seconds_total", "Time for which a hypervisor kept this machine's cores from running.",
				stat.CPUTotal.Steal, nil)
		}
	}
}
