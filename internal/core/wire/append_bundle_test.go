package wire

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func bundledAppend(client string, sequence Sequence, to Address, record Record) *AppendRequest {
	request := &AppendRequest{Append: Append{Client: client, Sequence: sequence, Keep: 7, Owner: "ann"}}
	request.AddBatch(to, NewBatch(record))
	return request
}

// mixedBundle has plain appends at 0, 2 and 4.
func mixedBundle() (*AppendBundle, []Write) {
	conditional := bundledAppend("c", 2, Address{Name: "b"}, Record{Value: []byte("if")})
	conditional.Conditions = []Condition{{Stream: "elsewhere"}}
	scattered := bundledAppend("other", 9, Address{Name: "a"}, Record{Value: []byte("two")})
	scattered.AddBatch(Address{Name: "b"}, NewBatch(Record{Value: []byte("three")}))
	scattered.Conditions = []Condition{{Stream: "b", NextOffset: 5}}
	writes := []Write{
		bundledAppend("c", 1, Address{Name: "a"}, Record{Value: []byte("one"), Time: 5}),
		conditional,
		bundledAppend("", 0, Address{"orders", AsBareName}, Record{Key: []byte("key")}),
		&ClientRequest{Action: RetireID, Client: "c", Owner: "ann"},
		scattered,
	}
	bundle := new(AppendBundle)
	bundle.Reset("ann")
	for _, write := range writes {
		bundle.Add(write)
	}
	return bundle, writes
}

func TestABundleGivesBackItsWritesBeforeAndAfterItIsSent(t *testing.T) {
	built, writes := mixedBundle()
	encoded := Marshal(nil, built)
	var decoded AppendBundle
	if err := Unmarshal(encoded, &decoded); err != nil || !decoded.Verify(func(int, Write) {}) || decoded.Bytes() != built.Bytes() {
		t.Fatalf("the bundle did not arrive whole: %v", err)
	}
	for i, write := range writes {
		if request, isAppend := write.(*AppendRequest); isAppend && !request.Targets[0].Keyed && i%2 == 0 {
			request.Targets = nil // It says nothing.
		}
		for _, bundle := range []*AppendBundle{built, &decoded} {
			if got := bundle.Write(i); !bytes.Equal(Marshal(nil, got), Marshal(nil, write)) || (bundle.WholeAt(i) == nil) != (i%2 == 0) {
				t.Errorf("write %d is %+v, want %+v", i, got, write)
			}
		}
		if request, isAppend := decoded.Write(i).(*AppendRequest); isAppend {
			if part := request.Batches[0]; !bytes.HasPrefix(encoded[part.At:], part.Batch) {
				t.Errorf("the batch of write %d is not at %d", i, part.At)
			}
		}
	}
}

func TestABundleWhoseRowBeliesItsBatchIsNotVerified(t *testing.T) {
	for at := rowDigestAt; at < RowBytes; at++ {
		if at == rowKeepAt || at == rowKeepAt+1 {
			continue // Any small number is allowed.
		}
		built, _ := mixedBundle()
		built.rows[at] ^= 1
		var decoded AppendBundle
		if Unmarshal(Marshal(nil, built), &decoded) == nil && decoded.Verify(func(int, Write) {}) {
			t.Errorf("a change to byte %d of a row passed", at)
		}
	}
}

func TestOnlyAPlainAppendCanBeContinued(t *testing.T) {
	for row := range 5 {
		built, _ := mixedBundle()
		built.rows.At(row)[rowFlagsAt] |= rowContinues
		if Unmarshal(Marshal(nil, built), new(AppendBundle)) == nil {
			t.Errorf("row %d was taken to continue the one before", row)
		}
	}
}

func TestAFrameShowsTheRowsOfOneAppendTogether(t *testing.T) {
	built, _ := mixedBundle()
	var shown []string
	err := SealFrame(FrameHeader{}, []Command{new(built.Order(4, 5, []Offset{3, 5})), new(built.Order(0, 1, []Offset{4}))}).Commands(func(command Command) {
		shown = append(shown, command.(*Append).Client+":")
		for _, part := range command.(*Append).Batches {
			shown = append(shown, fmt.Sprint(part.Stream, uint64(part.Batch.Offset())))
		}
	})
	if err != nil || fmt.Sprint(shown) != "[other: a3 b5 c: a4]" {
		t.Errorf("it shows %v: %v", shown, err)
	}
}

func FuzzAppendBundle(f *testing.F) {
	built, _ := mixedBundle()
	f.Add(Marshal(nil, built))
	f.Fuzz(func(t *testing.T, data []byte) {
		var bundle AppendBundle
		if Unmarshal(slices.Clone(data), &bundle) != nil || !bundle.Verify(func(int, Write) {}) {
			return
		}
		var again AppendBundle
		again.Reset(bundle.Owner())
		for i := range bundle.Len() {
			again.Add(bundle.Write(i))
		}
		if again.Len() != bundle.Len() {
			t.Errorf("%d writes came back as %d", bundle.Len(), again.Len())
		}
	})
}
