package report

import (
	"cmp"
	"fmt"
	"slices"
)

// Simulated is what only a run in virtual time can say: where on each machine the time went.
type Simulated struct {
	Profile  string  `json:"profile"`
	About    string  `json:"about,omitempty"`
	Nodes    []Usage `json:"nodes"` // In the order of Figures.Replicas.
	LoadSide []Usage `json:"load_machines"`

	AcrossSitesMBPerS float64 `json:"across_sites_mb_s"` // Clients' bytes too, but not the standby region's.
	ToStandbyMBPerS   float64 `json:"to_standby_mb_s,omitempty"`
	StandbyLag        float64 `json:"standby_lag_s,omitempty"` // The most that any relay there reported.
}

// Usage is a machine's mean over the measured time. The shares are from 0 to 1, and leave out what was Stolen.
type Usage struct {
	Machine string `json:"machine"`
	Clients int    `json:"client_connections"` // At the end of the measured time.

	InMBPerS      float64 `json:"in_mb_s"`
	OutMBPerS     float64 `json:"out_mb_s"`
	ToPeersMBPerS float64 `json:"to_peers_mb_s"`
	PacketsPerS   float64 `json:"packets_per_s"`
	LinkBusy      float64 `json:"link_busy"` // In its busier direction.
	StackBusy     float64 `json:"stack_busy"`

	ThreadBusy  float64 `json:"thread_busy"`
	TurnsPerS   float64 `json:"turns_per_s"`
	WorkersBusy float64 `json:"other_cores_busy"`
	Stolen      float64 `json:"stolen"`

	DiskMBPerS float64 `json:"disk_mb_s"`
	DiskBusy   float64 `json:"disk_busy"`
	SyncsPerS  float64 `json:"syncs_per_s"`

	DroppedMessages int64 `json:"dropped_messages"` // For peers, at a full queue.
}

func (u Usage) busiest() float64 { return u.Stolen + max(u.LinkBusy, u.StackBusy, u.WorkersBusy) }

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func (r *Report) usageTable() (t table) {
	t.row("machines", "led", "lag", "clients", "MB/s in", "out", "to peers", "packets/s", "link", "stack",
		"thread", "cores", "stolen", "disk MB/s", "disk", "syncs/s")
	for i, u := range r.Simulated.Nodes {
		replica := r.Replicas[i]
		t.row(u.Machine, percent(replica.Led), whole(replica.GreatestLag), u.Clients,
			whole(u.InMBPerS), whole(u.OutMBPerS), whole(u.ToPeersMBPerS), whole(u.PacketsPerS),
			percent(u.LinkBusy), percent(u.StackBusy), percent(u.ThreadBusy), percent(u.WorkersBusy), percent(u.Stolen),
			whole(u.DiskMBPerS), percent(u.DiskBusy), whole(u.SyncsPerS))
	}
	u := slices.MaxFunc(r.Simulated.LoadSide, func(a, b Usage) int { return cmp.Compare(a.busiest(), b.busiest()) })
	t.row("busiest load", "", "", "", whole(u.InMBPerS), whole(u.OutMBPerS), "", whole(u.PacketsPerS),
		percent(u.LinkBusy), percent(u.StackBusy), "", percent(u.WorkersBusy), percent(u.Stolen))
	if s := r.Simulated; s.AcrossSitesMBPerS > 0 {
		t.row("across sites", "", "", "", "", whole(s.AcrossSitesMBPerS))
	}
	if s := r.Simulated; s.ToStandbyMBPerS > 0 {
		t.row("standby", "", fmt.Sprintf("%.2f s", s.StandbyLag), "", whole(s.ToStandbyMBPerS))
	}
	return t
}

func (r *Report) secondsTable() (t table) {
	t.row("second", "appends", "p50", "p99", "deliveries", "p50", "p99")
	for i, appends := range r.Timeline.Appends {
		cells := []any{i + 1, whole(appends.PerSecond), appends.P50, appends.P99}
		if i < len(r.Timeline.Deliveries) {
			deliveries := r.Timeline.Deliveries[i]
			cells = append(cells, whole(deliveries.PerSecond), deliveries.P50, deliveries.P99)
		}
		t.row(cells...)
	}
	return t
}

func (s *Simulated) notes() (notes []string) {
	for _, u := range s.Nodes {
		if u.DroppedMessages > 0 {
			notes = append(notes, fmt.Sprintf("At %s, %s messages for peers met a full queue.", u.Machine, whole(u.DroppedMessages)))
		}
	}
	return append(notes, fmt.Sprintf("These figures are simulated, with the profile %s. %s", s.Profile, s.About))
}
