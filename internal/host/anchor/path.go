package anchor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tideline/internal/config"
)

// Path is where a replica keeps its anchor. By default that is beside its data directory. If the directory is a mount point
// whose parent the replica may not write to, it is in the user's own directory for state.
func Path(settings config.Config) (string, error) {
	data, err := filepath.Abs(settings.DataDir)
	if err != nil {
		return "", err
	}
	if settings.AnchorFile != "" {
		return checkOutside(settings.AnchorFile, data)
	}
	beside := data + ".anchor"
	_, err = os.Lstat(beside)
	if !errors.Is(err, fs.ErrNotExist) || mayWriteIn(filepath.Dir(beside)) {
		return beside, nil
	}
	state := os.Getenv("XDG_STATE_HOME")
	if home := os.Getenv("HOME"); state == "" && home != "" {
		state = filepath.Join(home, ".local", "state")
	}
	if state == "" {
		return beside, nil
	}
	return checkOutside(filepath.Join(state, "tideline", fmt.Sprintf("%v-%d.anchor", settings.Cluster, settings.ID)), data)
}

func mayWriteIn(directory string) bool {
	err := unix.Access(directory, unix.W_OK)
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

func checkOutside(path, data string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if within, err := filepath.Rel(data, path); err == nil && filepath.IsLocal(within) {
		return "", fmt.Errorf("the anchor %s would be rolled back together with data_dir: set anchor_file to a file outside it", path)
	}
	return path, nil
}
