package host

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tideline/internal/core/base/timing"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
	"tideline/internal/server/security"
)

// supersededFile is empty, and says that a successor's pulse has stopped this replica. It names the cluster, since a survivor's
// directory passes to the next. See journal/bugs/archive/b-rescue-2-a-replaced-cluster-was-restarted.md.
func supersededFile(settings config.Config) string {
	return filepath.Join(settings.DataDir, "superseded-"+settings.Cluster.String())
}

// findSuccessor returns news of the successor that has a pulse, or nil.
func findSuccessor(archive store.Archive, settings config.Config) (*replica.Superseded, error) {
	found, err := store.FindSuccessor(archive, settings.Cluster, func(statement, signature []byte) error {
		if settings.Security == nil {
			return nil // Anyone may then stop a replica.
		}
		authorities, err := security.ReadAuthorities(settings.Security.CA)
		if err != nil {
			return err
		}
		return authorities.VerifySuccessor(statement, signature, settings.Cluster)
	})
	if found.Cluster == 0 {
		return nil, err
	}
	detail := fmt.Sprintf("cluster %v carries on from it, as the archive's %s shows", found.Cluster, store.SuccessionName(found.Number))
	return &replica.Superseded{Detail: detail, HasLeader: true, Parting: found.Partings.From(settings.Cluster)}, nil
}

func noteSuperseded(settings config.Config) error {
	return errors.Join(os.WriteFile(supersededFile(settings), nil, 0o600), disk.SyncPath(settings.DataDir))
}

func (l *loop) lookForSuccessor(archive store.Archive, settings config.Config) error {
	news, err := findSuccessor(archive, settings)
	if news != nil {
		err = noteSuperseded(settings)
		l.inbox.urgent.Put(0, *news)
	}
	return err
}

// heedsSuccessors reports whether a successor's pulse can stop this node.
func heedsSuccessors(archive store.Archive, settings config.Config) bool {
	return archive != nil && !settings.ID.IsRelay() && !settings.Cluster.IsRehearsal()
}

// askForSuccessor begins a look in the archive, which goes on while the replica is opened. The check that it returns waits for the
// answer, but only as long as promise 5 can spare, since an outage of the archive must not keep a cluster down.
func askForSuccessor(archive store.Archive, settings config.Config) (check func(*replica.Replica) error) {
	if !heedsSuccessors(archive, settings) {
		return func(*replica.Replica) error { return nil }
	}
	if _, err := os.Stat(supersededFile(settings)); !errors.Is(err, os.ErrNotExist) {
		return func(core *replica.Replica) error { return checkStillSuperseded(core, archive, settings) }
	}
	answer, timeUp := make(chan *replica.Superseded, 1), time.After(timing.SuccessorWait)
	go func() {
		news, _ := findSuccessor(archive, settings) // keepPulse looks again at once, and reports any trouble.
		answer <- news
	}()
	return func(core *replica.Replica) error {
		var news *replica.Superseded
		select {
		case news = <-answer:
		case <-timeUp:
			if len(answer) > 0 { // The replica took longer to open.
				news = <-answer
			}
		}
		if news == nil {
			return nil
		}
		return errors.Join(news.Explain(core), noteSuperseded(settings))
	}
}

// checkStillSuperseded has a replica that a pulse has stopped wait for the archive, however long that takes.
func checkStillSuperseded(core *replica.Replica, archive store.Archive, settings config.Config) error {
	// An empty mount point shows no successor either. The archive may be mounted or unmounted during the search.
	_, before := store.FindMarker(archive)
	news, err := findSuccessor(archive, settings)
	_, after := store.FindMarker(archive)
	switch err = cmp.Or(err, before, after); {
	case news != nil:
		return news.Explain(core)
	case err != nil:
		return fmt.Errorf("%w, and the archive cannot say whether that still holds: %w. If the cluster is to live on, delete %s",
			replica.ErrSuperseded, err, supersededFile(settings))
	}
	return os.Remove(supersededFile(settings)) // The operator has deleted the successor's record.
}
