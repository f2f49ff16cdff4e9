package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/anchor"
	"tideline/internal/server/archive"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
	"tideline/internal/server/security"
)

// Inspect is rescue.Inspect on a directory that no replica is using.
func Inspect(path string, visit func(frame wire.Frame, committed bool) error) (*rescue.Report, error) {
	directory, err := openExisting(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return rescue.Inspect(directory, visit)
}

// ReadSetAside returns the frames in a file that a replica has set aside. The replica may be running.
func ReadSetAside(file string) ([]wire.Frame, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	return store.ParseSetAside(data)
}

func openExisting(path string) (*disk.Disk, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	return disk.OpenToRead(path)
}

// Rescue is the options of a restore or a forced restart. Beside their flags, cmd/tideline/restore.go says what each gains, why it
// is off, when to turn it on, and where the journal has it.
type Rescue struct {
	ReadArchive    bool // Check every archived segment.
	DespiteDamage  bool
	TrustUnchecked bool // See rescue.Wreck.
	KeepDoubted    bool
	IsRehearsal    bool
	ReplaceRunning bool
	// ReadFrom and Progress are for ReadArchive. See rescue.Reading.
	ReadFrom uint32
	Progress func(next, end wire.Segment, isSound bool)
}

func (r Rescue) reading() rescue.Reading {
	return rescue.Reading{From: wire.Segment(r.ReadFrom), Together: together, Progress: r.Progress}
}

// SalvageArchive is rescue.FromArchive for the configured cluster.
func SalvageArchive(settings config.Config, options Rescue) (*rescue.Salvage, error) {
	shared, err := archive.Open(settings.Archive, disk.Objects{})
	if err != nil {
		return nil, err
	}
	if shared == nil {
		return nil, errors.New("the config has no [archive] to restore from")
	}
	salvage, err := rescue.FromArchive(shared, settings.Cluster)
	if err == nil && options.ReadArchive {
		err = salvage.ReadArchive(shared, options.reading())
	}
	if err != nil {
		return nil, err
	}
	return salvage, checkArchive(salvage, shared, settings)
}

// checkArchive looks for objects that have been deleted or forged.
func checkArchive(salvage *rescue.Salvage, shared store.Archive, settings config.Config) error {
	if shared != nil {
		salvage.CompareWithAnchors(func(owner store.Owner) (store.Anchor, error) { return anchor.ReadCopy(shared, owner) })
	}
	return checkSignatures(salvage, settings)
}

// checkSignatures goes by the operator's config alone. What the archive says of its own signing could be forged.
func checkSignatures(salvage *rescue.Salvage, settings config.Config) error {
	if !salvage.TakesArchivesWord() {
		return nil
	}
	if settings.Security == nil {
		keys, err := security.ReadArchiveKeys(settings.Dir)
		if err != nil {
			return err
		}
		return salvage.CheckSignatures(keys.Verify)
	}
	authorities, err := security.ReadAuthorities(settings.Security.CA)
	if err != nil {
		return fmt.Errorf("the authority is needed to check the archive's signatures: %w", err)
	}
	return salvage.CheckSignatures(authorities.Verify)
}

// SalvageSurvivors is rescue.FromSurvivors for the configured replica and other directories. None may be in use.
func SalvageSurvivors(settings config.Config, options Rescue, others []string, setAside func(wire.Frame)) (*rescue.Salvage, error) {
	shared, err := archive.Open(settings.Archive, disk.Objects{})
	if err != nil {
		return nil, err
	}
	wreck := rescue.Wreck{
		Cluster: settings.Cluster, Archive: shared, SetAside: setAside, KeepDoubted: options.KeepDoubted,
		RefillArchive: options.DespiteDamage, TrustUnchecked: options.TrustUnchecked, IsRehearsal: options.IsRehearsal,
	}
	for _, path := range append([]string{settings.DataDir}, others...) {
		directory, err := openExisting(path)
		if err != nil {
			return nil, err
		}
		defer directory.Close()
		wreck.Disks = append(wreck.Disks, directory)
	}
	salvage, err := rescue.FromSurvivors(wreck)
	if err == nil && options.ReadArchive && shared != nil {
		err = salvage.ReadArchive(shared, options.reading())
	}
	if err != nil {
		return nil, err
	}
	return salvage, checkArchive(salvage, shared, settings)
}

// MakeSeed records the new cluster's succession in the configured archive, if there is one, and uses up the salvage.
func MakeSeed(settings config.Config, options Rescue, salvage *rescue.Salvage, cluster wire.ClusterID) (*rescue.Seed, error) {
	shared, err := archive.Open(settings.Archive, disk.Objects{})
	var watch rescue.Watch
	if err == nil && !cluster.IsRehearsal() {
		watch = rescue.Watch{Rosters: salvage.Rosters(), MayBeRunning: options.ReplaceRunning}
		err = checkDead(settings, shared, salvage.Predecessors, &watch)
	}
	if err == nil {
		salvage.Founders = settings.WireMembers()
		err = salvage.Record(shared, cluster, wire.ArchiveID(freshID()))
	}
	if err != nil {
		return nil, fmt.Errorf("no seed was written: %w", err)
	}
	seed := salvage.Seed(cluster, settings.WireMembers())
	seed.Watch = watch
	return seed, nil
}

// Plant prepares the configured directory as a first member of the cluster in a seed's file.
func Plant(settings config.Config, path string, trustUnchecked bool) error {
	if err := checkAnchorApart(settings); err != nil {
		return err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	seed, err := rescue.DecodeSeed(data)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	predecessors, err := seed.Predecessors()
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, dead := range predecessors {
		if err := security.CheckForebear(settings, dead); err != nil && settings.Cluster == seed.Cluster {
			return err
		}
	}
	// Without an archive, nothing else stops a backup of a survivor's directory from being founded too.
	used := fmt.Sprintf("%s.used-%v-%d", path, seed.Cluster, settings.ID)
	if _, err := os.Stat(used); err == nil {
		return fmt.Errorf("replica %d has been founded from this seed already, and needs only `tideline serve`, even if it has "+
			"lost its disk. Founding it again could start a second log. If the new cluster has never served, delete %s", settings.ID, used)
	}
	if seed.Archive, err = archive.Open(settings.Archive, disk.Objects{}); err != nil {
		return err
	}
	if !seed.Cluster.IsRehearsal() { // The old cluster may have come back since the seed was made.
		watched := seed.Archive
		if !seed.Watch.HasWaited { // The seed was made without the archive, which may still be out of reach.
			if _, err := readPulses(watched, predecessors); err != nil {
				watched = nil
			}
		}
		if err := checkDead(settings, watched, predecessors, &seed.Watch); err != nil {
			return err
		}
	}
	seed.RefuseUnchecked, seed.DiskID = !trustUnchecked, freshID()
	directory, err := disk.Open(settings.DataDir, settings.DirectIO)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := seed.Plant(directory, store.Owner{Cluster: settings.Cluster, Node: settings.ID}, settings.WireMembers()); err != nil {
		return err
	}
	// The seed may be where nothing can be written, and that must not hold up a rescue.
	if os.WriteFile(used, nil, 0o600) == nil {
		disk.SyncPath(filepath.Dir(used))
	}
	return reserveCheckpoint(directory, settings)
}
