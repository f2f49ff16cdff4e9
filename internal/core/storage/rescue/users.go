package rescue

import (
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// laterNote is a note of users that the kept log does not reach.
type laterNote struct {
	*store.UsersNote
	name    string
	cluster wire.ClusterID
}

// findUsersNotes lists them, oldest first. The notes of the cluster that wrote the last frame count if they lie beyond it, and all
// those of its successors do. Any earlier cluster's were taken in by a later seed. It comes after findPredecessors.
func (s *Salvage) findUsersNotes(from *shelf) error {
	end := s.State.LogID
	writer := s.State.History.TermStartBefore(end.End).Cluster
	clusters := []wire.ClusterID{writer}
	for _, record := range s.successions {
		if slices.Contains(record.Predecessors, writer) && !slices.Contains(clusters, record.Cluster) {
			clusters = append(clusters, record.Cluster)
		}
	}
	for _, cluster := range clusters {
		first := len(s.usersNotes)
		for _, name := range from.under(store.AnchorsFolder) {
			if !store.IsUsersNote(name, cluster) {
				continue
			}
			switch note, err := store.ReadUsersNote(from.archive, name); {
			case errors.Is(err, store.ErrDamaged):
				s.damaged("the latest changes of users may be undone: %v", err)
			case err != nil:
				return err
			case cluster != writer || note.Users.Version.Compare(end) > 0:
				s.usersNotes = append(s.usersNotes, laterNote{note, name, cluster})
			}
		}
		slices.SortFunc(s.usersNotes[first:], func(a, b laterNote) int { return a.Users.Version.Compare(b.Users.Version) })
	}
	return nil
}

// checkUsersNotes never keeps one that may be forged, since it could let anybody in.
func (s *Salvage) checkUsersNotes(verify Verify) {
	s.usersNotes = slices.DeleteFunc(s.usersNotes, func(note laterNote) bool {
		flaw := verify(note.Statement(note.name), note.Signature, []wire.ClusterID{note.cluster})
		if flaw != nil {
			s.Unsigned = append(s.Unsigned, fmt.Sprintf("%s, whose changes of users will be left out: %v", note.name, flaw))
		}
		return flaw != nil
	})
}

// LaterUsers is what the lost part of the log did to the users, as far as the archive has a note of it. The new cluster's first
// frame does it again. It is empty if there is nothing to do.
func (s *Salvage) LaterUsers() (change wire.ChangeUsers) {
	if len(s.usersNotes) == 0 {
		return change
	}
	kept := s.State.Users
	noted := s.usersNotes[len(s.usersNotes)-1].Users
	if change = noted.Since(kept); noted.Imported == kept.Imported {
		change.Imports = 0
	}
	for i, user := range change.Put {
		if old := kept.Find(user.Name); old == nil || old.AddedAfter != user.AddedAfter {
			added := *user
			added.AddedAfter, change.Put[i] = kept.Version.End, &added // The new log will have other frames at its old place.
		}
	}
	return change
}
