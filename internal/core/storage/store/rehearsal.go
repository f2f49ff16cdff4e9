package store

import (
	"fmt"
	"strings"

	"tideline/internal/core/wire"
)

// A rehearsal's log begins with the live cluster's, and a segment is filed under the cluster that sealed it. But the rehearsal's
// version may differ: its survivor's tail may never have committed, and it may have given up a part. The live cluster would then
// archive nothing more, or have a good object replaced, and a real restore would take the rehearsal's entries for its own.

// ConfineTo keeps the jobs that are started from now on from writing in any other cluster's folder of the archive.
func (j *Jobs) ConfineTo(cluster wire.ClusterID) { j.confinedTo = cluster }

// confine does nothing if the cluster is 0.
func confine(devices Devices, cluster wire.ClusterID) Devices {
	if cluster != 0 && devices.Archive != nil {
		devices.Archive = confinedArchive{devices.Archive, cluster}
	}
	return devices
}

type confinedArchive struct {
	Archive
	cluster wire.ClusterID
}

func mayWrite(archive Archive, name string) bool {
	confined, isConfined := archive.(confinedArchive)
	folder, _, _ := strings.Cut(name, "/")
	return !isConfined || folder == confined.cluster.String() || name == folderClaim(confined.cluster)
}

func (a confinedArchive) Put(name string, parts ...[]byte) error {
	if !mayWrite(a, name) {
		return errConfined(name)
	}
	return a.Archive.Put(name, parts...)
}

func (a confinedArchive) PutChecked(name string, check func() error, parts ...[]byte) error {
	if !mayWrite(a, name) {
		return errConfined(name)
	}
	return a.Archive.PutChecked(name, check, parts...)
}

func (a confinedArchive) Create(name string, data []byte) error {
	if !mayWrite(a, name) {
		return errConfined(name)
	}
	return a.Archive.Create(name, data)
}

func (a confinedArchive) Remove(name string) error {
	if !mayWrite(a, name) {
		return errConfined(name)
	}
	return a.Archive.Remove(name)
}

func (a confinedArchive) Shred(name string) error {
	if !mayWrite(a, name) {
		return errConfined(name)
	}
	return a.Archive.Shred(name)
}

func (a confinedArchive) ShredOlder(name string) error {
	if !mayWrite(a, name) {
		return errConfined(name)
	}
	return a.Archive.ShredOlder(name)
}

func errConfined(name string) error {
	return fmt.Errorf("%s is absent or different, and only the live cluster may write it, since this is a rehearsal", name)
}
