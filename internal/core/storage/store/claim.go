package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// A config or a seed can be copied, and the machines that are given the copy may never hear of the first ones. The archive is what
// they share. So each founder's disk claims its replica's ID there, and then the log that they found claims the cluster's folder.

// ClaimsFolder has those claims, by cluster.
const ClaimsFolder = ".foundings"

// ErrAlreadyFounded refuses to found a replica on a second disk.
var ErrAlreadyFounded = errors.New("this replica has been founded on another disk")

func claimsOf(cluster wire.ClusterID) string { return fmt.Sprintf("%s/%v/", ClaimsFolder, cluster) }

// Claim creates an object, or finds that an earlier try has. It returns ErrExists if the object has other contents.
func Claim(archive Archive, name string, contents []byte) error {
	found, err := archive.Get(name, 0, len(contents)+1)
	if errors.Is(err, ErrNotFound) {
		if err := archive.Create(name, contents); !errors.Is(err, ErrExists) {
			return err
		}
		found, err = archive.Get(name, 0, len(contents)+1)
	}
	if err != nil {
		return err
	}
	if !bytes.Equal(found, contents) {
		return fmt.Errorf("%s: %w", name, ErrExists)
	}
	return archive.Sync(name)
}

// ClaimFolder returns ErrArchiveTaken if another log that was founded under the same cluster ID has come first.
func ClaimFolder(archive Archive, log wire.LogIdentity) error {
	name := folderClaim(log.Cluster)
	err := Claim(archive, name, fmt.Appendln(nil, log))
	if errors.Is(err, ErrExists) {
		return fmt.Errorf("%w, so nothing is archived: %s does not name this log, %v. See 'A cluster that was founded twice' in the runbook",
			ErrArchiveTaken, name, log)
	}
	return err
}

func folderClaim(cluster wire.ClusterID) string { return claimsOf(cluster) + "log" }

// FoundOnce calls found only if no other disk has been founded as this replica. The disk takes the fresh ID, and keeps it as the name
// of a file until found has succeeded, so a command that is cut short can be repeated there and nowhere else.
func FoundOnce(archive Archive, disk Disk, owner Owner, freshID uint64, found func() error) error {
	name, err := nameFounder(disk, owner, freshID)
	if err != nil {
		return err
	}
	seat := fmt.Sprintf("%sreplica-%d", claimsOf(owner.Cluster), owner.Node)
	if err := Claim(archive, seat, fmt.Appendln(nil, name)); errors.Is(err, ErrExists) {
		return fmt.Errorf("%w, and needs only `tideline serve`, even if that disk is lost. Founding it again could start a second log. "+
			"Only if the cluster has never had a leader, delete the archive's %s", ErrAlreadyFounded, seat)
	} else if err != nil {
		return err
	}
	if err := found(); err != nil {
		return err
	}
	if err := disk.Remove(name); err != nil {
		return err
	}
	return disk.SyncDirectory()
}

func nameFounder(disk Disk, owner Owner, freshID uint64) (string, error) {
	names, err := disk.List()
	if err != nil {
		return "", err
	}
	prefix := fmt.Sprintf("founder-%v-", owner.Cluster)
	name := fmt.Sprintf("%s%016x", prefix, freshID)
	if at := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }); at >= 0 {
		name = names[at]
	} else if err := disk.Allocate(name, wire.BlockBytes); err != nil {
		return "", err
	}
	return name, disk.SyncDirectory()
}
