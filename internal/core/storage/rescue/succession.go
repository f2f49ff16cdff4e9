package rescue

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A cluster that is lost before it has archived a segment leaves no frame in the next one's log, which must stop its replicas all
// the same. So each rescue records its succession in the archive before it writes a seed. A record is created under the next free
// number, and never replaced. All rescues therefore have one order, and each knows of all before it.

// ErrOvertaken refuses a seed whose cluster another has replaced.
var ErrOvertaken = errors.New("a later seed has been made from the same log")

// AddPredecessors has the new cluster stop the replicas of these too.
func (s *Salvage) AddPredecessors(clusters ...wire.ClusterID) {
	for _, cluster := range clusters {
		if !s.isPredecessor(cluster) {
			s.Predecessors = append(s.Predecessors, cluster)
		}
	}
	s.Unplaced = slices.DeleteFunc(s.Unplaced, s.isPredecessor)
}

func (s *Salvage) isPredecessor(cluster wire.ClusterID) bool {
	return slices.Contains(s.Predecessors, cluster)
}

// Rosters is where the predecessors are known to have run: the log's last members, and the founders of each that came from a seed.
// Such a one may have archived nothing yet.
func (s *Salvage) Rosters() []wire.Membership {
	rosters := []wire.Membership{{Members: s.State.Membership.Members}}
	for _, record := range s.successions {
		if s.isPredecessor(record.Cluster) {
			rosters = append(rosters, wire.Membership{Members: record.Founders})
		}
	}
	return slices.DeleteFunc(rosters, func(roster wire.Membership) bool { return len(roster.Members) == 0 })
}

// findPredecessors lists every cluster that has had this log, or some beginning of it. The archive may be nil.
func (s *Salvage) findPredecessors(archive store.Archive) {
	s.AddPredecessors(slices.Concat(s.State.History.Forebears(s.Cluster), s.State.Predecessors, []wire.ClusterID{s.Cluster})...)
	s.highestFloor = max(s.highestFloor, s.State.SeededFloor)
	s.State.Succession = state.Succession{} // It was the dead cluster's, and a replay would not have it.
	if archive == nil {
		return
	}
	var records []store.Succession
	records, s.unrecordable = s.readSuccessions(archive)
	s.successions = records
	for known := 0; known < len(s.Predecessors); {
		known = len(s.Predecessors)
		for _, record := range records {
			if family := append(record.Predecessors, record.Cluster); slices.ContainsFunc(family, s.isPredecessor) {
				s.AddPredecessors(family...)
			}
		}
	}
	s.Unplaced = slices.DeleteFunc(s.Unplaced, func(cluster wire.ClusterID) bool {
		return slices.ContainsFunc(records, func(record store.Succession) bool { return record.Cluster == cluster })
	})
}

func (s *Salvage) readSuccessions(archive store.Archive) (records []store.Succession, err error) {
	numbers, err := store.ListSuccessions(archive)
	if err != nil {
		return nil, err
	}
	for _, s.lastSuccession = range numbers {
		switch record, err := store.ReadSuccession(archive, s.lastSuccession); {
		case errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrUnreadable):
			s.damaged("could not tell which cluster an earlier rescue made: %v. If it had this log, name it with --predecessor", err)
		case err != nil:
			return nil, err
		default:
			records = append(records, record)
		}
	}
	// Before there were records, founders left notes named CLUSTER-after-DEAD.
	names, err := archive.List(store.AnchorsFolder + "/")
	for _, name := range names {
		var dead wire.ClusterID
		_, after, _ := strings.Cut(name, "-after-")
		if cluster, valid := store.ParseAnchorName(name); valid && dead.UnmarshalText([]byte(after)) == nil {
			records = append(records, store.Succession{Cluster: cluster, Predecessors: []wire.ClusterID{dead}})
		}
	}
	return records, err
}

// Record says in the archive that a new cluster takes the place of the predecessors. It comes before Seed, and no earlier seed of
// this log can be planted afterwards. The fresh ID is for an archive that is older than markers. A rehearsal takes no place.
func (s *Salvage) Record(archive store.Archive, cluster wire.ClusterID, fresh wire.ArchiveID) error {
	if s.floorFor(cluster, false) > wire.HighestFloor {
		return errors.New("this log has been rescued so often that its indexes have run out: copy its entries to a new cluster")
	}
	if archive == nil || cluster.IsRehearsal() {
		return nil
	}
	id, err := s.identify(archive, fresh)
	record := store.Succession{Number: s.lastSuccession + 1, Cluster: cluster, Predecessors: s.Predecessors, Founders: s.Founders}
	record.Floor, record.Partings = s.floorFor(cluster, s.knowsAllFloors()), s.partings()
	if err == nil {
		err = store.Claim(archive, store.SuccessionName(record.Number), store.WithChecksum(&record))
	}
	if errors.Is(err, store.ErrExists) {
		return fmt.Errorf("another rescue has used this archive meanwhile, so run this one again: %w", err)
	} else if err != nil {
		return fmt.Errorf("the succession could not be recorded in the archive: %w. A forced restart can do without, if its config "+
			"has no [archive]", err)
	}
	s.recordedAs = recording{id, record.Number}
	return nil
}

// floorFor lies above every number that a predecessor has given out. Another rescue may have begun from the same entries, and only
// its record says how far it leapt. Where one may be missing, the cluster's random ID makes it unlikely that both chose alike.
func (s *Salvage) floorFor(cluster wire.ClusterID, knowsAll bool) wire.Floor {
	const choices = 64
	highest := max(s.highestFloor, wire.Floor(s.State.Entries()))
	for _, record := range s.successions {
		if s.isPredecessor(record.Cluster) {
			highest = max(highest, record.Floor)
		}
	}
	if knowsAll {
		return wire.FloorAbove(highest)
	}
	return wire.FloorAbove(highest) + wire.Floor(1+cluster%choices)*wire.LeapUnit
}

// knowsAllFloors reports whether each predecessor has either a record, or frames in the log.
func (s *Salvage) knowsAllFloors() bool {
	inLog := append(s.State.History.Forebears(0), s.Cluster)
	return !slices.ContainsFunc(s.Predecessors, func(cluster wire.ClusterID) bool {
		isRecorded := slices.ContainsFunc(s.successions, func(record store.Succession) bool { return record.Cluster == cluster })
		return !isRecorded && !slices.Contains(inLog, cluster)
	})
}

// identify needs a marker, or a place that may be given one, since a record beneath a mount point would never be seen.
func (s *Salvage) identify(archive store.Archive, fresh wire.ArchiveID) (wire.ArchiveID, error) {
	if reported := len(s.Damage); s.unrecordable != nil { // The archive may be back.
		if s.findPredecessors(archive); len(s.Damage) > reported {
			return 0, errors.New(s.Damage[reported])
		}
	}
	if s.unrecordable != nil {
		return 0, s.unrecordable
	}
	if mayMark(archive, s.State) {
		return store.MarkArchive(archive, fresh)
	}
	return store.FindMarker(archive)
}

// recording is where a seed's succession is recorded. It is zero if that is nowhere.
type recording struct {
	archive wire.ArchiveID
	number  uint64
}

// checkNotOvertaken needs the archive that has the seed's record, since no other would have the later ones.
func (s *Seed) checkNotOvertaken() error {
	if s.Archive == nil {
		return fmt.Errorf("%w: the seed is recorded in archive %v, and the config has no [archive]", store.ErrOtherArchive, s.recordedAs.archive)
	}
	if err := store.CheckIdentity(s.Archive, s.recordedAs.archive); err != nil {
		return err
	}
	numbers, err := store.ListSuccessions(s.Archive)
	if err != nil {
		return err
	}
	hasOwn := false
	for _, number := range numbers {
		if number < s.recordedAs.number {
			continue
		}
		record, err := store.ReadSuccession(s.Archive, number)
		if err != nil {
			return fmt.Errorf("could not tell whether the seed is the latest: %w. If that lasts, make another", err)
		}
		if slices.Contains(record.Predecessors, s.Cluster) {
			return fmt.Errorf("%w, for cluster %v. Use that one, or make another", ErrOvertaken, record.Cluster)
		}
		hasOwn = hasOwn || record.Cluster == s.Cluster
	}
	if !hasOwn {
		return fmt.Errorf("%w: it lacks the seed's record, %s, and may be a copy from before that", store.ErrOtherArchive,
			store.SuccessionName(s.recordedAs.number))
	}
	return nil
}
