package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/anchor"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// openReplica recovers the replica, and makes its first anchor durable. The anchor is left alone if the directory is refused.
func (m *machine) openReplica(settings config.Config, config replica.Config, log *slog.Logger) (*replica.Replica, error) {
	if m.anchor != nil {
		if archive := m.devices.prompt.Archive; archive != nil {
			m.anchor.Recall(archive, log)
			config.AnchorIsArchived = true
		}
		config.Anchor, config.OtherAnchor = &m.anchor.Found, m.anchor.Other
		config.AnchorSharesDevice = anchor.SharesDevice(m.anchor.Name(), settings.DataDir)
		config.OneDevice = config.AnchorSharesDevice && settings.OneDevice
	}
	config.VMGeneration, config.DrivesFanout = m.vmGeneration, true
	if m.mark != nil {
		config.MemoryMark = &m.mark.Found
	}
	core, err := replica.Open(config, m.devices.prompt.Disk, freshSeed())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", settings.DataDir, err)
	}
	if m.anchor == nil {
		return core, nil
	}
	if err := m.anchor.Save(core.Anchor()); err != nil {
		return nil, fmt.Errorf("saving the anchor: %w", err)
	}
	log.Info("anchored", "anchor", m.anchor.Name(), "shares_device_with_data", config.AnchorSharesDevice)
	if m.mark != nil {
		log.Info("keeping a memory mark", "file", m.mark.Name(), "left_by_an_earlier_run", m.mark.Found.Legacy.Name != 0)
	}
	return core, nil
}

// keepAnchor saves the anchor in the background. The function that it returns ends that, and saves the last one.
func (m *machine) keepAnchor(ctx context.Context, stop context.CancelCauseFunc, log *slog.Logger) (finish func() error) {
	if m.anchor == nil {
		return func() error { return nil }
	}
	keeping, cancel := context.WithCancel(ctx)
	var keeper, mirror sync.WaitGroup
	keeper.Go(func() { m.anchor.Keep(keeping, stop, log) })
	if archive := m.devices.prompt.Archive; archive != nil {
		mirror.Go(func() { m.anchor.Mirror(keeping, archive, log) })
	}
	return func() error {
		cancel()
		keeper.Wait()
		m.linger(mirror.Wait)
		return m.anchor.Sync()
	}
}

// Anchoring describes a replica's anchor file.
type Anchoring struct {
	Path         string
	SharesDevice bool // With the data directory.
	HasServed    bool // The replica has acknowledged entries in this cluster, or has been removed from it.
}

// InspectAnchor makes no file. The replica chooses the default place itself, since it may run with other rights.
func InspectAnchor(settings config.Config) (Anchoring, error) {
	path, err := anchor.Path(settings)
	if err != nil {
		return Anchoring{}, err
	}
	anchoring := Anchoring{Path: path, SharesDevice: anchor.SharesDevice(path, settings.DataDir)}
	if _, err := os.Stat(path); err != nil {
		return anchoring, nil
	}
	file, err := anchor.Open(settings)
	if err != nil {
		return Anchoring{}, err
	}
	defer file.Close()
	anchoring.HasServed = file.Found.Reached != wire.LogID{} || file.Found.Removed
	return anchoring, nil
}

// checkAnchorApart also notices a data disk that is not mounted.
func checkAnchorApart(settings config.Config) error {
	if settings.MayShareDevice() {
		return nil
	}
	path, err := anchor.Path(settings)
	if err == nil && anchor.SharesDevice(path, settings.DataDir) {
		err = fmt.Errorf("the anchor, %s, shares a device with %s, so a snapshot would roll back both unnoticed. Mount the data disk, or "+
			"move anchor_file. If this host has only one device, put one_device = true at the top of the config", path, settings.DataDir)
	}
	return err
}

// Vouch gives a stopped replica's directory an anchor in place of one that is missing, and returns the anchor's path.
// It also lifts the doubt on a disk that was too full to rename a file, or has lost a floor record.
func Vouch(settings config.Config) (string, error) {
	if _, err := os.Stat(settings.DataDir); err != nil {
		return "", err
	}
	directory, err := disk.Open(settings.DataDir, true)
	if err != nil {
		return "", err
	}
	defer directory.Close()
	if store.NeedsConverting(directory) { // Only a start may do that, once a majority has been upgraded.
		return "", fmt.Errorf("an earlier release wrote %s, and might not start there afterwards. Vouch with that program, or "+
			"first start a majority with this one", settings.DataDir)
	}
	// A file made here could be in a place, or belong to a user, that the replica cannot use. It would then not start at all.
	if path, err := anchor.Path(settings); err != nil {
		return "", err
	} else if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("%w. The replica makes that file as it starts, so start it once. If it logs another path "+
			"as 'anchored', set anchor_file to that", err)
	}
	file, err := anchor.Open(settings)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if file.Found.Removed {
		return "", replica.ErrRemoved
	}
	survey, err := store.TakeSurvey(directory)
	if err != nil {
		return "", err
	}
	if survey == nil || survey.Manifest.Cluster != settings.Cluster || survey.Manifest.Node != settings.ID {
		return "", fmt.Errorf("%s does not hold this replica's log", settings.DataDir)
	}
	restarted := survey.Manifest
	restarted.Hard, restarted.Floor = restarted.Hard.Restarted(survey.Last), survey.Last
	if restarted.Hard.Standing == wire.Lost || file.Found.Accuses(&restarted) {
		return "", errors.New("this disk is known to have lost something, so nobody can vouch for it. Start enough intact " +
			"replicas to rebuild it, or see 'A lost majority' in the runbook")
	}
	if err := survey.LiftDoubt(directory); err != nil {
		return "", err
	}
	return file.Name(), file.Save(survey.Manifest.Vouch(file.Found))
}
