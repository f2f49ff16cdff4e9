package rescue

import (
	"fmt"

	"tideline/internal/core/state"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// chunkBytes is how much of the log is read at a time.
const chunkBytes = 4 << 20

// Salvage is the longest prefix of a dead cluster's log that could be found.
type Salvage struct {
	Cluster wire.ClusterID
	State   *state.State
	// Source says, for people, where it was found.
	Source string
	// Uncertain is how many of the last entries were not known to be committed. They are kept, since any of them may
	// have been acknowledged, and none can have been refused.
	Uncertain int
	// LastTime is the date of the last frame that is kept, in milliseconds since 1970, or 0 if that frame was not read.
	LastTime int64
	// Damage lists what should have been there and was not. Each means a loss beyond the one that is expected.
	Damage []string
	// InDoubt is the entries that are kept from frames which their survivor did not know to be the committed ones, and
	// which the index could not check. After a revert with memory, others may have been acknowledged in their place.
	InDoubt []Entries
	// EmptyInDoubt is how many such frames have no entries. The index has no digest of those.
	EmptyInDoubt int
	// Stranded is how many whole entries lie beyond damage that nothing could mend. A log has no holes, so they cannot
	// be kept in it.
	Stranded int
	// PutBack is how many segments were absent from the archive, and have been uploaded again from a survivor.
	PutBack int
	// PutBackUnchecked is those of them that could not be shown to be the committed ones.
	PutBackUnchecked []wire.Segment
	// JoinedUnchecked, if not 0, is the last place at which sources were joined that could not be shown to be one log.
	JoinedUnchecked wire.Position
	// OutOfReach is the archived segments that go beyond the log, and cannot be joined to it since one is absent or rejected.
	OutOfReach []wire.Segment
	// Tail is nil unless the state is ahead of the archive.
	Tail *Tail
	// Predecessors is the clusters whose replicas the new one will stop.
	Predecessors []wire.ClusterID
	// Founders, if it is set before Record, tells later rescues where to look for the new cluster.
	Founders    []wire.Member
	successions []store.Succession
	// Unplaced is the others of which the archive has only anchors. Any of them may have carried on from this one.
	Unplaced []wire.ClusterID
	// Uncompared is the survivors whose last committed frame is not the log's, in a part that was given up.
	Uncompared []wire.NodeID
	// OtherCopies is the archived states that were not used, since the log records another replica's copy. A replay agrees with them.
	OtherCopies []string
	// Unsigned is what CheckSignatures found. Anyone who can write to the archive may have made each of these objects.
	Unsigned []string

	lastSuccession uint64     // The highest number of a record in the archive.
	unrecordable   error      // Why that is not known.
	highestFloor   wire.Floor // That of the dead cluster's own seed, which may have left no frame.
	recordedAs     recording
	wrongPlace     error // Why the archive may not be the log's.

	anchored   []store.Owner // Those of which the archive has an anchor.
	haltedBy   string        // The Damage that ended a replay, if any.
	roots      roots
	usersNotes []laterNote
	withheld   []wire.Segment // Whole on the survivors, and not put back since they could not be checked.
	commit     wire.Position  // How far its own frames and disk say that it is committed.
	replayed   wire.Position  // Where the state that it started from ends, and the survivors' frames were followed from.
	unproven   store.Ranges   // See joiner.
	origins    origins
	ties       ties
	untiedEnd  wire.Position // Of the last frame that is kept from a survivor beyond its tie.
	setAside   []wire.NodeID
	holders    []holder
	prints     fingerprints              // Of the frames that are not in the archive.
	printsFrom wire.Index                // The first index in those.
	recipes    map[uint64]streams.Recipe // Of the files of rows that the survivors' frames adopt.
	rebuilt    []rebuiltRows
	unsealed   []wire.Frame // Whole and needed, but with a damaged seal.
	// contradicted is the survivors that have a frame in doubt where another has a different one of the same term.
	contradicted []wire.NodeID
}

// Entries is those from one index up to another.
type Entries struct{ From, To wire.Index }

// Kept is the index and the position at which the kept log ends.
func (s *Salvage) Kept() (wire.Index, wire.Position) {
	if s.Tail != nil {
		return s.Tail.Entries.From, s.Tail.From
	}
	return s.State.Entries(), s.State.LogID.End
}

// IsSetAside reports whether the stranded entries were handed over to be kept.
func (s *Salvage) IsSetAside() bool { return s.setAside != nil }

func (s *Salvage) damaged(format string, args ...any) {
	s.Damage = append(s.Damage, fmt.Sprintf(format, args...))
}

// checkFormat refuses a frame at which the cluster left this release behind. What follows it would pass for damage, and a state
// that had applied it would be written in a format that it does not have.
func checkFormat(frame wire.Frame) (err error) {
	_ = frame.Stored(func(command wire.Command) { // If it does not parse, applying it will say so.
		if set, isSet := command.(*wire.SetFormat); isSet && set.Format > wire.NewestFormat {
			err = &wire.VersionError{Format: "log", Found: uint32(set.Format), Known: uint32(wire.NewestFormat)}
		}
	})
	return err
}

// checkpointed is the state from which a disk's frames go on. A manifest learns of a new format only some time after the log.
func checkpointed(survey *store.Survey) (*state.State, error) {
	for _, frame := range survey.Frames {
		if err := checkFormat(frame); err != nil {
			return nil, err
		}
	}
	if survey.State == nil {
		return state.New(wire.Membership{}), nil
	}
	return state.Decode(survey.State)
}
