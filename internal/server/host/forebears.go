package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// A founder keeps each of its cluster's young forebears (see rescue.Seed.YoungForebears) as the name of an empty file in its data
// directory. So it knows them at every start, whether or not the archive answers.

// forebearPrefix names the cluster too, since a survivor's directory passes to the next one.
func forebearPrefix(cluster wire.ClusterID) string { return fmt.Sprintf("cluster-%v-after-", cluster) }

func saveForebears(settings config.Config, young []wire.ClusterID) error {
	for _, dead := range young {
		name := filepath.Join(settings.DataDir, forebearPrefix(settings.Cluster)+dead.String())
		err := os.WriteFile(name, nil, 0o600)
		if err == nil {
			err = disk.SyncPath(settings.DataDir)
		}
		if err != nil {
			return fmt.Errorf("%s is founded, but its config must list %v under forebears: %w", settings.DataDir, young, err)
		}
	}
	return nil
}

// allForebears adds the saved ones to those in the config.
func allForebears(settings config.Config) ([]wire.ClusterID, error) {
	all := slices.Clone(settings.Forebears)
	if !config.IsSuccessor(settings.Cluster) {
		return all, nil
	}
	files, err := os.ReadDir(settings.DataDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		var dead wire.ClusterID
		id, isOne := strings.CutPrefix(file.Name(), forebearPrefix(settings.Cluster))
		if isOne && dead.UnmarshalText([]byte(id)) == nil && !slices.Contains(all, dead) {
			all = append(all, dead)
		}
	}
	return all, nil
}
