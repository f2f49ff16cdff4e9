package host

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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

// findSuccessor describes the successor that has a pulse, if there is one.
func findSuccessor(archive store.Archive, settings config.Config) (detail string, _ error) {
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
		return "", err
	}
	return fmt.Sprintf("cluster %v carries on from it, as the archive's %s shows", found.Cluster, store.SuccessionName(found.Number)), nil
}

func (l *loop) lookForSuccessor(archive store.Archive, settings config.Config) error {
	detail, err := findSuccessor(archive, settings)
	if detail != "" {
		err = errors.Join(os.WriteFile(supersededFile(settings), nil, 0o600), disk.SyncPath(settings.DataDir))
		l.inbox.urgent.Put(0, replica.Superseded{Detail: detail, HasLeader: true})
	}
	return err
}

// checkNotSuperseded has a replica that a pulse has stopped wait for the archive, which may be slower than an election.
func checkNotSuperseded(archive store.Archive, settings config.Config) error {
	file := supersededFile(settings)
	if _, err := os.Stat(file); archive == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// An empty mount point shows no successor either. The archive may be mounted or unmounted during the search.
	_, before := store.FindMarker(archive)
	detail, err := findSuccessor(archive, settings)
	_, after := store.FindMarker(archive)
	switch err = cmp.Or(err, before, after); {
	case detail != "":
		return fmt.Errorf("%w: %s. Found this replica again from that cluster's seed", replica.ErrSuperseded, detail)
	case err != nil:
		return fmt.Errorf("%w, and the archive cannot say whether that still holds: %w. If the cluster is to live on, delete %s",
			replica.ErrSuperseded, err, file)
	}
	return os.Remove(file) // The operator has deleted the successor's record.
}
