package anchor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

// Path is where a replica keeps its anchor. Unless its config says, that is one of three places: beside the data directory,
// beside the config, or in the user's directory for state. An anchor that exists stays where it is. A new one goes to the first
// place that is on another lasting device than the data, or failing that, to the first that can be written.
// It never goes to a place that is shorter-lived than the data.
func Path(settings config.Config) (string, error) {
	data, err := filepath.Abs(settings.DataDir)
	if err != nil {
		return "", err
	}
	if settings.AnchorFile != "" {
		path, err := filepath.Abs(settings.AnchorFile)
		if err == nil && isWithin(path, data) {
			err = fmt.Errorf("the anchor %s would be rolled back together with data_dir: set anchor_file to a file outside it", path)
		}
		return path, err
	}
	places := lastingPlaces(defaultPlaces(settings, data), data, func(path string) bool { return isFleeting(nearest(path)) })
	if len(places) == 0 {
		return "", errors.New("every default place for the anchor is in memory or in a container's own layer, where it would go " +
			"missing while the data lasts. Set anchor_file to a file on a volume, outside data_dir and if possible on another device")
	}
	return choose(places, func(path string) bool { return isApart(path, data) }), nil
}

// lastingPlaces leaves out those where an anchor would go missing whenever the container or the machine is started afresh.
// Nobody would notice while the replicas restart one at a time, and the first power cut would stop the cluster.
func lastingPlaces(places []string, data string, isFleeting func(string) bool) []string {
	if isFleeting(data) {
		return places
	}
	return slices.DeleteFunc(places, isFleeting)
}

func defaultPlaces(settings config.Config, data string) []string {
	directories := []string{settings.Dir}
	if state := os.Getenv("XDG_STATE_HOME"); state != "" {
		directories = append(directories, filepath.Join(state, "tideline"))
	} else if home := os.Getenv("HOME"); home != "" {
		directories = append(directories, filepath.Join(home, ".local", "state", "tideline"))
	}
	// Trials on one machine may use a cluster's ID again, each with a data directory of its own.
	name := fmt.Sprintf("%v-%d-%08x.anchor", settings.Cluster, settings.ID, wire.Checksum([]byte(data)))
	places := []string{data + ".anchor"}
	for _, directory := range directories {
		path, err := filepath.Abs(filepath.Join(directory, name))
		if directory != "" && err == nil && !isWithin(path, data) {
			places = append(places, path)
		}
	}
	return places
}

// choose looks off the data's device first, since a snapshot of that device may bring back an anchor that was given up.
func choose(places []string, isApart func(string) bool) string {
	var apart []string
	for _, path := range places {
		if isApart(path) {
			apart = append(apart, path)
		}
	}
	ranked := slices.Concat(apart, places)
	for _, suits := range []func(string) bool{exists, mayCreate} {
		if at := slices.IndexFunc(ranked, suits); at >= 0 {
			return ranked[at]
		}
	}
	return places[0]
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func mayCreate(path string) bool { return unix.Access(nearest(path), unix.W_OK) == nil }

func isWithin(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

// nearest is the path, or if there is nothing there yet, its nearest ancestor.
func nearest(path string) string {
	for {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
			return path
		}
		path = filepath.Dir(path)
	}
}

// SharesDevice reports whether two paths are on the same file system, or will be once they exist.
func SharesDevice(one, other string) bool {
	var first, second unix.Stat_t
	return unix.Stat(nearest(one), &first) == nil && unix.Stat(nearest(other), &second) == nil && first.Dev == second.Dev
}

// isApart reports whether an anchor at a lasting path would outlive a rollback of the data. One for data that is in memory or in
// a container's own layer would be left behind.
func isApart(path, data string) bool {
	return !SharesDevice(path, data) && !isFleeting(nearest(data))
}
