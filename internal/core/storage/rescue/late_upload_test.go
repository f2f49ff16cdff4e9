package rescue

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// The first upload of each segment fails for its sender, and stays on its way.
func TestAnUploadThatLandsAfterAnErasureHasEndedBringsNothingBack(t *testing.T) {
	t.Parallel()
	archive, tried := disk.NewArchive(1), map[string]bool{}
	archive.Before = func(operation disk.Operation) error {
		if operation.Verb != disk.Put || !strings.HasSuffix(operation.Name, ".segment") || tried[operation.Name] {
			return nil
		}
		tried[operation.Name] = true
		return disk.ErrDevice
	}
	s := newSiteWith(t, archive, 8, func(config *replica.Config) {
		config.Timing.CleanPause, config.Limits.UncommittedBytes = time.Second, 64<<10 // An erasure seals as many segments as that fills.
	})
	holders := func() []string {
		names := slices.DeleteFunc(slices.Clone(archive.Names()), func(name string) bool {
			return !bytes.Contains(archive.Stored(name, 0, math.MaxInt), s.values[0])
		})
		archive.LateUploads(func(name string, data []byte) {
			if bytes.Contains(data, s.values[0]) {
				names = append(names, "a late "+name)
			}
		})
		return names
	}
	if before := holders(); len(before) < 2 {
		t.Fatalf("the entry is only in %q", before)
	}
	s.change(&wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{Until: 1}}})
	must(t, s.Until(func() bool {
		counts := s.Members[0].Status().Erasures
		return min(counts.Erased, counts.Wiped) > 0
	}))
	if left := holders(); len(left) > 0 {
		t.Errorf("the erasure has left %q", left)
	}

	archive.KeepsVersions = true // And it takes an upload whose claim is gone, as some stores do.
	must(t, archive.Put(s.objectOf(0), s.values[0]))
	must(t, s.Wait(6*time.Second))
	archive.OldVersions(func(name string, data []byte) {
		if bytes.Contains(data, s.values[0]) {
			t.Error("the repeated purge has left an old version of", name)
		}
	})
	if left := holders(); len(left) > 0 {
		t.Errorf("the repeated purge has left %q", left)
	}
}
