// Package rescue is what an operator does when the protocol cannot help: look inside a stopped replica, and carry on
// from a cluster that has died. It is pure, and reaches the machine only through store.Devices.
//
// There are two ways to save what is left of a log, and one way to start again from it:
//
//	the archive ─────── FromArchive ───┐
//	                                   ├─> Salvage ─> Seed ─> Plant, on each replica of the new cluster
//	survivors' disks ── FromSurvivors ─┘
//
// Salvaging changes no disk, and only adds absent segments to the archive. It is done once,
// and all founders get the same [Seed], so they cannot start from different
// logs. A seed holds the state, and not the log. The segments stay where they are, and the new replicas fill them in from the
// archive and from one another while they serve, as any replica with a gap does.
//
// The new cluster always has a new ID, which turns away the replicas and clients that remember what was lost. Its indexes and
// offsets leap over those of the lost entries (see wire.Floor).
package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// SeedVersion is the version of an encoded seed. Four little-endian bytes of CRC cover all that follows them, which is
// the fields of Seed, beginning with this.
const SeedVersion = 7

// ErrStranded refuses to write over entries that nobody has agreed to give up.
var ErrStranded = errors.New("the data directory is damaged, and beyond the damage it has entries that the seed lacks")

// ErrNotTheSurvivor refuses to found a survivor without the entries that the seed relies on it for.
var ErrNotTheSurvivor = errors.New("this is not the survivor's data directory")

// Seed is where a new cluster starts.
type Seed struct {
	version uint32
	Cluster wire.ClusterID
	Dead    wire.ClusterID // The cluster that it carries on from.
	state   []byte
	commit  wire.Position
	// setAside is the replicas whose stranded entries have been kept elsewhere, and so may be written over.
	setAside []wire.NodeID
	holders  []holder
	// unsealed is the frames that a survivor has with a damaged seal. The new cluster would take them for leftovers.
	// It also has those that are whole only in a part of the archive where that cluster will not look.
	unsealed [][]byte
	// contradicted is the survivors whose frames in doubt the new cluster must not believe on a majority's word.
	contradicted []wire.NodeID
	// prints identifies the frames that are kept and are not in the archive.
	prints fingerprints

	recordedAs recording
	rebuilt    []rebuiltRows
	Watch      Watch

	// The rest is not encoded. It is set by whoever plants the seed.

	// Archive, if not nil, has the seed's record, and is what a survivor's archived frames are compared with.
	Archive store.Archive
	// DiskID is fresh entropy, by which the archive will know the disk.
	DiskID uint64
	// RefuseUnchecked has Plant return ErrUnchecked, where otherwise it refuses only what it knows to be a loss.
	RefuseUnchecked bool
}

// Fields lists the seed's fields for a codec.
func (s *Seed) Fields(c *wire.Codec) {
	wire.Uint(c, &s.version)
	wire.Uint(c, &s.Cluster)
	wire.Uint(c, &s.Dead)
	c.Bytes(&s.state)
	wire.Uint(c, &s.commit)
	wire.Each(c, &s.setAside, wire.Uint[wire.NodeID])
	wire.List(c, &s.holders)
	wire.Each(c, &s.unsealed, (*wire.Codec).Bytes)
	wire.Each(c, &s.contradicted, wire.Uint[wire.NodeID])
	wire.List(c, (*[]stretch)(&s.prints))
	wire.Uint(c, &s.recordedAs.archive)
	wire.Uint(c, &s.recordedAs.number)
	if len(s.rebuilt)+len(s.Watch.Rosters) > 0 || c.Decoding() && len(c.Rest()) > 0 {
		wire.List(c, &s.rebuilt)
	}
	if len(s.Watch.Rosters) > 0 || c.Decoding() && len(c.Rest()) > 0 {
		s.Watch.Fields(c)
	}
}

// Seed uses up the salvage to make the seed of a new cluster, whose ID must be fresh entropy.
func (s *Salvage) Seed(cluster wire.ClusterID, members []wire.Member) *Seed {
	floor := s.floorFor(cluster, s.recordedAs.number != 0 && s.knowsAllFloors())
	partings := s.partings()
	s.State.Succeed(cluster, wire.Membership{Members: members})
	s.State.Predecessors, s.State.SeededFloor, s.State.Partings = s.Predecessors, floor, partings
	s.State.LaterUsers = s.LaterUsers()
	if s.recordedAs.number == 0 && len(s.holders) > 0 {
		s.State.Sponsor = heirOf(s.holders[len(s.holders)-1], s.holders, members)
	}
	seed := &Seed{
		version: SeedVersion, Cluster: cluster, Dead: s.Cluster, state: s.State.Freeze().Encode(),
		commit: s.commit, setAside: s.setAside, holders: s.holders, contradicted: s.contradicted,
		prints: s.prints, recordedAs: s.recordedAs, rebuilt: s.rebuilt,
	}
	for _, frame := range s.unsealed {
		seed.unsealed = append(seed.unsealed, frame)
	}
	return seed
}

// Encode is the content of a seed's file.
func (s *Seed) Encode() []byte { return store.WithChecksum(s) }

// Predecessors lists the clusters whose replicas the new one will stop.
func (s *Seed) Predecessors() ([]wire.ClusterID, error) {
	first, err := state.Decode(s.state)
	if err != nil {
		return nil, err
	}
	return first.Predecessors, nil
}

// DecodeSeed reads what Encode wrote.
func DecodeSeed(data []byte) (*Seed, error) {
	if !store.HasChecksum(data) {
		return nil, fmt.Errorf("%w: this is not a seed, or not all of one", wire.ErrMalformed)
	}
	seed := new(Seed)
	err := wire.Unmarshal(data[store.ChecksumBytes:], seed)
	if seed.version != SeedVersion {
		return nil, &wire.VersionError{Format: "seed", Found: seed.version, Known: SeedVersion}
	}
	return seed, err
}

// Plant makes a directory one of the new cluster's first. It must be empty, or hold no more of the dead cluster's log
// than the seed does. The owner and members are what the replica is configured with, and must agree with the seed.
func (s *Seed) Plant(disk store.Disk, owner store.Owner, members []wire.Member) error {
	first, err := state.Decode(s.state)
	if err != nil {
		return err
	}
	seeded := first.Membership
	switch {
	case owner.Cluster != s.Cluster:
		return fmt.Errorf("the seed is for a new cluster: put cluster = %q in the config, in place of %q",
			s.Cluster, owner.Cluster)
	case !seeded.IsVoter(owner.Node):
		return fmt.Errorf("the seed is for replicas %v, and this is replica %d", seeded.Voters(), owner.Node)
	case len(members) != len(seeded.Members) ||
		slices.ContainsFunc(members, func(member wire.Member) bool { return !slices.Contains(seeded.Members, member) }):
		return fmt.Errorf("the config's [[members]] differ from those that the seed was made with: %+v", seeded.Members)
	}
	isRecorded := s.recordedAs.number != 0
	if isRecorded {
		if err := s.checkNotOvertaken(); err != nil {
			return err
		}
	}
	var from survivor
	survey, err := store.TakeSurvey(disk)
	switch {
	case err != nil:
	case survey == nil:
		err = cmp.Or(s.checkHoldsItsPart(nil, owner.Node, first), store.CheckNoSegments(disk))
	case survey.Manifest.Cluster == s.Dead:
		if from, err = newSurvivor(survey, disk); err == nil {
			err = s.prepareSurvivor(from, owner.Node, first)
		}
	}
	if err != nil {
		return err
	}
	held, isHolder := s.holderFor(owner.Node, seeded.Members)
	isNeeded := isHolder && !slices.Contains(s.contradicted, held.node)
	succeed := func() error {
		if err := s.saveRebuilt(disk, survey); err != nil {
			return err
		}
		return store.Succeed(disk, owner, s.Dead, wire.Tip{LogID: first.LogID, Digest: first.Digest}, s.state, from.committed.End, isNeeded)
	}
	if !isRecorded || survey != nil && survey.Manifest.Cluster != s.Dead { // A directory that will be refused must claim nothing.
		return succeed()
	}
	return store.FoundOnce(s.Archive, disk, owner, s.DiskID, succeed)
}

// prepareSurvivor makes sure that a directory of the dead cluster loses nothing to the seed, and has what the seed needs of it.
func (s *Seed) prepareSurvivor(from survivor, node wire.NodeID, first *state.State) error {
	if err := cmp.Or(s.checkSameFounding(from, first), s.checkNothingStranded(from, first), s.checkNoBetter(from, first)); err != nil {
		return err
	}
	if err := checkNotInTail(from, first); err != nil {
		return err
	}
	if err := s.checkSameLog(from, first); err != nil {
		return err
	}
	if err := s.seal(from); err != nil {
		return err
	}
	return s.checkHoldsItsPart(&from, node, first)
}

// seal writes again the frames whose seals were damaged. If a crash tears one, the seed still has it for the next try.
func (s *Seed) seal(to survivor) error {
	for _, data := range s.unsealed {
		frame, err := wire.ParseFrame(data)
		if err == nil {
			err = store.Fill(to.disk, to.Manifest.Key, []wire.Frame{frame}, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHoldsItsPart keeps a survivor that the seed relies on from being founded on any directory but its own.
func (s *Seed) checkHoldsItsPart(from *survivor, node wire.NodeID, first *state.State) (err error) {
	held, isHolder := s.holderFor(node, first.Membership.Members)
	if !isHolder {
		return nil
	}
	last := held.last
	isHeld := from != nil && s.isUnsealed(last)
	if from != nil && !isHeld {
		_, err = from.Scan(from.disk, store.Range{From: last, To: first.LogID.End}, 1, func(frame wire.Frame, _ bool) bool {
			isHeld = first.History.Holds(frame)
			return false
		})
	}
	if err != nil || isHeld {
		return err
	}
	return fmt.Errorf("%w: the seed was made from %s's, and some of the entries that it keeps are nowhere else. "+
		"Point data_dir at that directory. If it is lost, make a new seed from what is left", ErrNotTheSurvivor, Name(held.node))
}

func (s *Seed) isUnsealed(start wire.Position) bool {
	return slices.ContainsFunc(s.unsealed, func(frame []byte) bool { return wire.Frame(frame).Start() == start })
}

// checkNoBetter protects a survivor from which the seed should have been made.
func (s *Seed) checkNoBetter(from survivor, first *state.State) error {
	saved, err := checkpointed(from.Survey)
	if err != nil {
		return err
	}
	isBetter := from.own.Outranks(logSummary(first, s.commit))
	if start, found := from.firstOtherFrame(saved, first); found {
		return s.checkOtherFrame(from.Survey, start, isBetter)
	}
	if !isBetter {
		return nil
	}
	return fmt.Errorf("the data directory is a better survivor: its log reaches %v, and the seed's only %v. Make the "+
		"seed here instead, with `tideline force-restart`, or move this directory away to give up what it holds",
		from.Last, first.LogID)
}

// checkNothingStranded protects a survivor that was passed over because damage made its log look short.
func (s *Seed) checkNothingStranded(from survivor, first *state.State) error {
	if slices.Contains(s.setAside, from.Manifest.Node) {
		return nil
	}
	entries := 0
	err := from.stranded(first, func(frame wire.Frame) { entries += frame.Entries() })
	if err != nil || entries == 0 {
		return err
	}
	return fmt.Errorf("%w: %d of them. Make the seed from both survivors, with `tideline force-restart --with`, or move "+
		"this directory away to give them up", ErrStranded, entries)
}
