package main

import (
	"strings"
	"testing"

	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

func TestInspectPrintsTheEntriesBesideABlankedOne(t *testing.T) {
	batch := wire.NewBatch(wire.Record{Value: []byte("first")}, wire.Record{Value: []byte("erased")}, wire.Record{Value: []byte("last")})
	saved := &wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: batch}}}
	frame, err := packs.Blanks{"s": {{From: 1, Until: 2}}}.Apply(wire.SealFrame(wire.FrameHeader{Term: 1, Entries: 3}, []wire.Command{saved}))
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	err = printFrame(&out, frame, true, 0)
	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	if err != nil || len(lines) != 2 || !strings.Contains(lines[0], `"first"`) || !strings.Contains(lines[1], `"index":2,`) || !strings.Contains(lines[1], `"last"`) {
		t.Errorf("it printed %q: %v", lines, err)
	}
}
