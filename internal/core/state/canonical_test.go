package state

import (
	"bytes"
	"testing"

	"tideline/internal/core/wire"
)

func TestAReplicaThatHasRestartedArchivesTheSameBytes(t *testing.T) {
	running := New(wire.Membership{})
	for _, id := range []string{"a", "b", "c"} {
		running.Clients.Rows.Edit(id).Last = 1
	}
	running.Clients.Rows.Remove("a")
	restarted, err := Decode(running.Freeze().Encode())
	if err != nil {
		t.Fatal(err)
	}
	running.Clients.Rows.Edit("d").Last = 2
	restarted.Clients.Rows.Edit("d").Last = 2

	if bytes.Equal(running.Freeze().Encode(), restarted.Freeze().Encode()) {
		t.Fatal("the slots have not come to differ, so this tests nothing")
	}
	archived := running.Freeze().EncodeCanonical()
	if !bytes.Equal(archived, restarted.Freeze().EncodeCanonical()) {
		t.Error("the two replicas would archive different bytes")
	}
	restored, err := Decode(archived)
	if err != nil || restored.Clients.Rows.Count() != 3 || restored.Clients.Rows.Get("d").Last != 2 {
		t.Errorf("the archived state does not have the rows (%v)", err)
	}
}

// a6f969f recorded no sizes, and under 373dcb2 each replica listed those of the segments that it replayed from its own checkpoint.
func TestReplicasThatKnowDifferentSizesArchiveTheSameBytes(t *testing.T) {
	encode := func(totals ...uint64) []byte {
		s := New(wire.Membership{})
		s.LogID.End, s.Sizes = wire.Segment(3).Start(), Sizes{totals: totals}
		return s.Freeze().EncodeCanonical()
	}
	if !bytes.Equal(encode(1<<20), encode(1<<20, 2<<20)) {
		t.Error("the states differ")
	}
	whole, err := Decode(encode(1<<20, 2<<20, 3<<20))
	if err != nil || whole.SizedFrom() != 0 {
		t.Errorf("a whole list of sizes was not kept (%v)", err)
	}
}
