package store

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/wire"
)

// purgeNames is how many objects one job looks at, and purgeLanes how many it removes at once.
const purgeNames, purgeLanes = 8000, 32

// Purge is the job of removing the objects of deleted segments from the archive. It goes by a listing from the folder's start,
// so it also takes any that a late upload has put back since the last one.
type Purge struct {
	History wire.History
	ID      wire.ArchiveID
	Before  wire.Segment
	// ShredBefore is the segment before which not even an old version of those objects may stay. Only an erasure
	// needs that. Otherwise the versions are the operator's, who may keep them against a mistake.
	ShredBefore wire.Segment
	// Spared is how many of the last of those segments stay in the folders of the clusters that this one carries on from.
	Spared wire.Segment
}

// Run reports whether it found nothing more to remove.
func (p Purge) Run(devices Devices) (isDone bool, err error) {
	if err := CheckIdentity(devices.Archive, p.ID); err != nil {
		return false, err
	}
	if err := CheckNotSucceeded(devices.Archive, latestCluster(p.History)); err != nil {
		return false, err
	}
	for _, cluster := range p.History.Forebears(0) {
		folder := p
		if cluster != latestCluster(p.History) {
			folder.Before -= p.Spared
		}
		if isAll, err := folder.purgeFolder(devices, cluster); err != nil || !isAll {
			return false, err
		}
	}
	return true, CheckIdentity(devices.Archive, p.ID)
}

func (p Purge) purgeFolder(devices Devices, cluster wire.ClusterID) (isAll bool, err error) {
	if !mayWrite(devices.Archive, fenceName(cluster)) {
		return true, nil
	}
	refusal := raiseFence(devices.Archive, cluster, latestCluster(p.History), p.Before)
	if refusal != nil && !errors.Is(refusal, ErrNoSpace) {
		return false, refusal
	}
	// Leftovers are listed first, since one whose writer lives may yet become an object.
	leftovers, err := p.leftoversIn(devices.Archive, cluster)
	if err != nil {
		return false, err
	}
	names, isAll, err := p.expiredIn(devices.Archive, devices.Archive.ListAfter, cluster)
	if err != nil {
		return false, err
	}
	names = append(names, leftovers...)
	err = inLanes(devices, names, devices.Archive.Remove)
	if err == nil && refusal != nil && len(names) > 0 {
		return false, nil // The next job has room for the fence.
	}
	if err != nil || !isAll || p.ShredBefore == 0 {
		return isAll, err
	}
	p.Before = min(p.Before, p.ShredBefore)
	if names, isAll, err = p.expiredIn(devices.Archive, devices.Archive.ListRemains, cluster); err != nil {
		return false, err
	}
	return isAll, inLanes(devices, names, devices.Archive.Shred)
}

func inLanes(devices Devices, names []string, remove func(name string) error) error {
	lanes := min(len(names), purgeLanes)
	return devices.together(lanes, func(lane int) (err error) {
		for i := lane; i < len(names) && err == nil; i += lanes {
			err = remove(names[i])
		}
		return err
	})
}

// PartialPrefix begins the name of a file that an archive in a directory keeps beside an object while it writes that, and for good
// if the writer dies. The object's own name follows, and then a dot and one more word.
const PartialPrefix = ".partial-"

// leftoversIn lists those files, but for any that an upload of what is kept may still need.
func (p Purge) leftoversIn(archive Archive, cluster wire.ClusterID) ([]string, error) {
	folder := cluster.String() + "/"
	names, err := archive.List(folder + PartialPrefix)
	return slices.DeleteFunc(names, func(name string) bool {
		file := strings.TrimPrefix(name, folder+PartialPrefix)
		end := strings.LastIndexByte(file, '.')
		if end < 0 {
			return false // Release 0.1.0 did not say whose it was.
		}
		segment, isNumbered := NumberOf(folder + file)
		return !isNumbered || segment >= p.Before || p.keepsHashes(file[:end], segment)
	}), err
}

type lister func(prefix, after string, most int) ([]string, error)

func (p Purge) expiredIn(archive Archive, list lister, cluster wire.ClusterID) (expired []string, isAll bool, err error) {
	if err := CheckIdentity(archive, p.ID); err != nil {
		return nil, false, err
	}
	for after := ""; len(expired) < purgeNames; {
		names, err := list(cluster.String()+"/", after, purgeNames)
		if err != nil {
			return nil, false, err
		}
		for _, name := range names {
			segment, isNumbered := NumberOf(name)
			if isNumbered && segment >= p.Before {
				return expired, true, nil
			}
			// A forebear's folder may also have a history that its successor left behind.
			isOurs := isNumbered && p.History.TermStartBefore((segment+1).Start()).Cluster == cluster
			if isOurs && mayWrite(archive, name) && !p.keepsHashes(name, segment) {
				expired = append(expired, name)
			}
		}
		if len(names) < purgeNames {
			return expired, true, nil
		}
		after = names[len(names)-1]
	}
	return expired, false, nil
}

// keepsHashes spares a block list or a page while the page above it covers any segment that is kept. That could not otherwise
// be computed again if it were lost. It is at most 63 objects of each level, and they have no entries.
func (p Purge) keepsHashes(name string, segment wire.Segment) bool {
	stem, isHashes := strings.CutSuffix(name, HashesSuffix)
	level, err := strconv.Atoi(stem[strings.LastIndexByte(stem, '.')+1:])
	return isHashes && err == nil && level >= 0 && hashtree.Above(segment, level+1) == hashtree.Above(p.Before, level+1)
}

// NumberedPrefix begins the names of all of a cluster's objects that are filed with a segment.
func NumberedPrefix(cluster wire.ClusterID, segment wire.Segment) string {
	return fmt.Sprintf("%v/%010d.", cluster, segment)
}

// NumberOf is the segment that an object is filed with, if any.
func NumberOf(name string) (wire.Segment, bool) {
	const digits = 10
	_, file, _ := strings.Cut(name, "/")
	if len(file) <= digits || file[digits] != '.' {
		return 0, false
	}
	number, err := strconv.ParseUint(file[:digits], 10, 32)
	return wire.Segment(number), err == nil
}
