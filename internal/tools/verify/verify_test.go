package verify

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

// forked is a copy that is the true log before an index, and has entries of its own from there to its end.
func forked(replica int, at, entries uint64) Copy {
	return Copy{Replica: replica, Entries: entries, Hash: func(_ context.Context, r Range) (Digest, error) {
		if r.Until > entries {
			return Digest{}, errors.New("it has not come that far")
		}
		if r.Until > at {
			return Digest{Entries: fmt.Sprint(r, replica)}, nil
		}
		return Digest{Entries: fmt.Sprint(r)}, nil
	}}
}

func compare(end uint64, copies ...Copy) Verdict {
	return Compare(context.Background(), copies, Range{0, end}, func(from uint64) uint64 { return from }, func(uint64) {})
}

func TestNamesTheFirstDifference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		end := rapid.Uint64Range(1, 3*stride).Draw(t, "end")
		first := rapid.Uint64Range(0, end-1).Draw(t, "first")
		short := rapid.Uint64Range(first+1, end).Draw(t, "short")
		later := rapid.Uint64Range(first+1, end).Draw(t, "later")
		got := compare(end, forked(1, end, end), forked(2, first, short), forked(3, later, end))
		want := Verdict{Agreed: Range{0, first}, Camps: [][]int{{1, 3}, {2}}, Disputed: Range{first, first + 1}}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}

func TestACopyThatStopsShortIsNotSaidToAgree(t *testing.T) {
	got := compare(100, forked(1, 100, 100), forked(2, 100, 40))
	if got.Camps != nil || got.Agreed.Until != 100 || len(got.Failures) != 1 || got.Failures[0].From != 40 {
		t.Errorf("got %+v", got)
	}
}

func TestADifferenceIsKeptIfItsHolderDies(t *testing.T) {
	dying, asked := forked(2, 70, 100), 0
	hash := dying.Hash
	dying.Hash = func(ctx context.Context, r Range) (Digest, error) {
		if asked++; asked > 2 {
			return Digest{}, errors.New("it died")
		}
		return hash(ctx, r)
	}
	if got := compare(100, forked(1, 100, 100), dying); len(got.Camps) != 2 || got.Disputed != (Range{50, 100}) {
		t.Errorf("got %+v", got)
	}
}

func TestACopyThatIsLateWithARemovalIsAskedAgain(t *testing.T) {
	trimmed := func(replica, lateAnswers int) Copy {
		return Copy{Replica: replica, Entries: 10, Hash: func(context.Context, Range) (Digest, error) {
			if lateAnswers--; lateAnswers >= 0 {
				return Digest{Entries: "all"}, nil
			}
			return Digest{Entries: "the rest", Removed: "some"}, nil
		}}
	}
	if verdict := compare(10, trimmed(1, 0), trimmed(2, 1)); verdict.Agreed.Until != 10 || verdict.Camps != nil || verdict.Failures != nil {
		t.Errorf("got %+v", verdict)
	}
}
