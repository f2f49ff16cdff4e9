package erasure_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"tideline/internal/core/access"
	"tideline/internal/core/erasure"
	"tideline/internal/core/wire"
)

var errRefused, errInDoubt = errors.New("refused"), errors.New("in doubt")

// judgedLog has ten entries in every stream. It judges writes as a session does, and notes what gets through.
type judgedLog struct {
	rights     access.Rights
	partitions uint32
	former     []wire.Offset
	done       []string
	erased     []string
	mostSteps  int // Unless it is 0, writes are refused once so much is done.
}

func (l *judgedLog) End(streams []string) (*wire.End, error) {
	return &wire.End{Former: l.former, Partitions: []uint32{l.partitions}, Offsets: slices.Repeat([]wire.Offset{10}, len(streams))}, nil
}

func (l *judgedLog) Write(request *wire.TopicRequest) (*wire.Result, error) {
	switch {
	case l.rights.Judge("user", request) != nil, l.mostSteps > 0 && len(l.done) >= l.mostSteps:
		return nil, errRefused
	case request.DryRun:
	case request.Action == wire.EraseStream:
		l.done = append(l.done, "erase")
		l.erased = append(l.erased, fmt.Sprint(request.Name, request.Ranges))
	default:
		l.done = append(l.done, "trim")
	}
	return &wire.Result{}, nil
}

func (l *judgedLog) Keys(erasure.Part, bool, func(wire.Offset, []byte)) (bool, error) {
	l.done = append(l.done, "search")
	return false, nil
}

func (*judgedLog) Invalid(format string, arguments ...any) error {
	return fmt.Errorf(format, arguments...)
}

// The admin of one topic may trim it, but only the cluster's may erase.
func TestAnErasureThatIsRefusedDoesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		partitions uint32
		key        []byte
		steps      []string
	}{
		"a stream": {0, nil, []string{"erase"}},
		"a topic":  {1, nil, []string{"erase"}},
		"a key":    {1, []byte("k"), []string{"search", "erase"}},
	} {
		target := erasure.Target{Name: "t", Key: test.key}
		log := &judgedLog{rights: access.Rights{Admin: access.Prefixes{"t"}}, partitions: test.partitions}
		if _, _, err := target.Erase(log); !errors.Is(err, errRefused) || log.done != nil {
			t.Errorf("%s: the topic's admin got %v, after %v", name, err, log.done)
		}
		log = &judgedLog{rights: access.All(), partitions: test.partitions}
		if _, _, err := target.Erase(log); err != nil || !slices.Equal(log.done, test.steps) {
			t.Errorf("%s: the cluster's admin got %v, after %v", name, err, log.done)
		}
	}
}

func TestAnErasureCoversThePartitionsThatItsTopicOnceHad(t *testing.T) {
	log := &judgedLog{rights: access.All(), partitions: 1, former: []wire.Offset{4, 0, 7}}
	if _, _, err := (erasure.Target{Name: "t"}).Erase(log); err != nil || !slices.Equal(log.erased, []string{"t[{0 10}]", "t#2[{0 7}]"}) {
		t.Errorf("it erased %v: %v", log.erased, err)
	}
}

func (*judgedLog) InDoubt(error, string) error { return errInDoubt }

func TestAnErasureIsRefusedOnlyBeforeItsFirstWrite(t *testing.T) {
	for _, key := range [][]byte{nil, []byte("k")} {
		for steps := 1; steps < 4; steps++ {
			log, want := &judgedLog{rights: access.All(), partitions: 4, mostSteps: steps}, errInDoubt
			if key != nil && steps == 1 { // It has only searched.
				want = errRefused
			}
			if _, _, err := (erasure.Target{Name: "t", Key: key}).Erase(log); err != want {
				t.Errorf("after %v it got %v", log.done, err)
			}
		}
	}
}

// twoCopies is a compacted stream whose own copy and the whole log's each have some offsets of a key.
type twoCopies struct{ judgedLog }

func (*twoCopies) Keys(_ erasure.Part, fromWholeLog bool, visit func(wire.Offset, []byte)) (bool, error) {
	for _, offset := range map[bool][]wire.Offset{false: {4, 8}, true: {1, 3, 4}}[fromWholeLog] {
		visit(offset, []byte("k"))
	}
	return true, nil
}

func TestAKeyIsErasedThoughOnlyItsCompactedCopyIsLeft(t *testing.T) {
	log := &twoCopies{judgedLog{rights: access.All(), partitions: 1}}
	_, entries, err := (erasure.Target{Name: "t", Key: []byte("k")}).Erase(log)
	if err != nil || entries != 4 || !slices.Equal(log.erased, []string{"t[{1 2} {3 5} {8 9}]"}) {
		t.Errorf("it erased %v: %v", log.erased, err)
	}
}
