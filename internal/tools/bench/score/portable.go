package score

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Portable is a series as plain data, to be carried to another machine. It holds no times of day, so clocks need not
// agree: slices are matched by their place in the measured time.
type Portable struct {
	Whole  portableSlice
	Slices []portableSlice
}

type portableSlice struct {
	Finite          *hdrhistogram.Snapshot
	Never, Finished int64
	Pause           time.Duration
}

func (s slice) export() portableSlice {
	exported := portableSlice{Never: s.due.never, Finished: s.finished, Pause: s.pause}
	if s.due.finite != nil {
		exported.Finite = s.due.finite.Export()
	}
	return exported
}

func (p portableSlice) waits() waits {
	if p.Finite == nil {
		return waits{never: p.Never}
	}
	return waits{finite: hdrhistogram.Import(p.Finite), never: p.Never}
}

// Export copies the series.
func (s *Series) Export() Portable {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	exported := Portable{Whole: slice{due: s.whole, finished: s.finished}.export()}
	for _, part := range s.slices {
		exported.Slices = append(exported.Slices, part.export())
	}
	return exported
}

// Merge adds a series that was measured for as long as this one.
func (s *Series) Merge(other Portable) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finished += other.Whole.Finished
	s.whole.merge(other.Whole.waits())
	for i, part := range other.Slices {
		own := &s.slices[i]
		own.due.merge(part.waits())
		own.finished, own.pause = own.finished+part.Finished, max(own.pause, part.Pause)
	}
}
