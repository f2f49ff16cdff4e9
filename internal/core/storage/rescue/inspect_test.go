package rescue

import (
	"slices"
	"strings"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// inspect fails the test if the disk is changed.
func inspect(t *testing.T, d *disk.Disk) (report *Report, frames []wire.Frame) {
	t.Helper()
	d.After = func(operation disk.Operation) {
		if verb := operation.Verb; verb == disk.Allocate || verb == disk.Write || verb == disk.Remove {
			t.Errorf("inspect did %v", operation)
		}
	}
	defer func() { d.After = nil }()
	report, err := Inspect(d, func(frame wire.Frame, _ bool) error {
		frames = append(frames, frame)
		return nil
	})
	must(t, err)
	return report, frames
}

func TestInspectFindsDamageToAnyFrameAndReadsPastIt(t *testing.T) {
	d := newSite(t, nil, 40).disks[0]
	clean, frames := inspect(t, d)
	if clean.Damage != nil || clean.Torn || clean.Copied || clean.Entries != 40 || clean.Committed != 40 {
		t.Fatalf("%+v", clean)
	}
	for i, frame := range frames {
		name, at := store.SegmentName(frame.Start().Segment()), frame.Address().Within()+int64(len(frame))/2
		d.FlipBit(name, at, 3)
		want := i // Without its history, nothing can vouch for what follows damage after the checkpoint.
		if frame.End() <= clean.Manifest.Checkpoint.LogID.End {
			want = len(frames) - 1
		}
		if report, read := inspect(t, d); len(report.Damage) != 1 || len(read) != want {
			t.Errorf("with frame %d damaged, %d were read: %q", i, len(read), report.Damage)
		}
		d.FlipBit(name, at, 3)
	}
}

func TestInspectTellsDamageFromWhatIsOrdinary(t *testing.T) {
	s := newSite(t, nil, 41)
	earlierManifest := s.disks[0].Durable("manifest", 0, 4*wire.BlockBytes)
	generationFile := func() string {
		names := s.disks[0].Names()
		return names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "generation-") })]
	}
	earlierName := generationFile()
	s.write(lockstep.Append("", 0, "s", make([]byte, 100)))
	s.die()
	d, image := s.disks[0], s.disks[0].Image()
	_, frames := inspect(t, d)
	last := frames[len(frames)-1].Address()
	flipLast := func() { d.FlipBit(store.SegmentName(last.Segment()), last.Within()+90, 0) }
	for name, row := range map[string]struct {
		do                    func()
		damaged, torn, copied bool
	}{
		"empty":      {do: d.Wipe},
		"copy":       {do: func() { d.CopyFrom(image) }, copied: true},
		"last write": {do: flipLast, damaged: true},
		"torn tail": {torn: true, do: func() { // The power failed before the floor had passed the write.
			flipLast()
			must(t, d.Write("manifest", 0, earlierManifest))
			must(t, d.Rename(generationFile(), earlierName))
		}},
		"no manifest":   {do: func() { d.Remove("manifest") }, damaged: true},
		"no segment":    {do: func() { d.Remove(store.SegmentName(2)) }, damaged: true},
		"no checkpoint": {do: func() { d.Remove("checkpoint-0"); d.Remove("checkpoint-1") }, damaged: true},
		"listed gap": {do: func() {
			seed := s.fromSurvivor(0).Seed(99, members)
			d.Wipe()
			must(t, seed.Plant(d, store.Owner{Cluster: 99, Node: 2}, members))
		}},
	} {
		d.RollBack(image)
		row.do()
		if r, _ := inspect(t, d); (r.Damage != nil) != row.damaged || r.Torn != row.torn || r.Copied != row.copied {
			t.Errorf("%s: %+v", name, r)
		}
	}
}
