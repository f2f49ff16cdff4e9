package host

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// relayFile keeps a replica's memory of relays across a restart. It is only a hint of where to call: nothing waits for it, and
// a replica starts without it if it cannot be read.
type relayFile struct {
	path    string
	cluster wire.ClusterID
	latest  chan []wire.RelaySeen
}

// savedRelays names the cluster, since a survivor's directory passes to the one that carries on from it.
type savedRelays struct {
	Cluster wire.ClusterID
	Relays  []wire.RelaySeen
}

func newRelayFile(settings config.Config) *relayFile {
	return &relayFile{filepath.Join(settings.DataDir, "relays.json"), settings.Cluster, make(chan []wire.RelaySeen, 1)}
}

func (f *relayFile) read(log *slog.Logger) []wire.RelaySeen {
	var saved savedRelays
	data, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the addresses of relays could not be read", "file", f.path, "error", err)
	}
	if err != nil || saved.Cluster != f.cluster {
		return nil
	}
	return saved.Relays
}

// set never blocks. It is called only from the replica's thread, and replaces any list that is still waiting.
func (f *relayFile) set(relays []wire.RelaySeen) {
	select {
	case <-f.latest:
	default:
	}
	f.latest <- relays
}

func (f *relayFile) keep(ctx context.Context, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case relays := <-f.latest:
			if err := f.write(relays); err != nil {
				log.Warn("the addresses of relays could not be saved", "file", f.path, "error", err)
			}
		}
	}
}

func (f *relayFile) write(relays []wire.RelaySeen) error {
	data, err := json.Marshal(savedRelays{f.cluster, relays})
	if err != nil {
		return err
	}
	partial := f.path + ".partial"
	if err := os.WriteFile(partial, data, 0o600); err != nil {
		return err
	}
	if err := disk.SyncPath(partial); err != nil {
		return err
	}
	if err := os.Rename(partial, f.path); err != nil {
		return err
	}
	return disk.SyncPath(filepath.Dir(f.path))
}
