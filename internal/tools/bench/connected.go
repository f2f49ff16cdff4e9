package bench

import (
	"cmp"

	"tideline/internal/check/audit"
)

// outages lists what the faults did. A replica that lost its disk is out until it has been rebuilt.
func (in *injector) outages() (outages []audit.Outage) {
	for _, f := range in.faults {
		if f.SparesNodes() {
			continue
		}
		for _, id := range f.targets {
			until := f.undone
			if f.LosesDisk() {
				level, _ := in.run.watch.levelAt(id, f.undone)
				until = cmp.Or(level, in.run.now())
			}
			outages = append(outages, audit.Outage{Node: id, Span: audit.Span{From: f.fired, Until: until}})
		}
	}
	return outages
}
