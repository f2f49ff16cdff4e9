package cleaner

import (
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// archiveLanes is how many requests one read of the archive makes at once. One at a time, a distant archive gives far less than a log
// can grow by, and a collection would never catch up.
const archiveLanes = 16

// readFrames reads about so many bytes of one segment from a position on, or from the archive, that much in each lane.
func readFrames(reader *store.Reader, from wire.Position, bytes int) ([]wire.Frame, error) {
	if devices := reader.Devices; from.Segment() < reader.First && devices.Archive != nil && devices.Together != nil {
		reader.Devices.Archive, bytes = laned{devices.Archive, devices.Together, bytes}, archiveLanes*bytes
		defer func() { reader.Devices = devices }()
	}
	return store.Scanner{Reader: reader, ChunkBytes: bytes}.Frames(from)
}

// laned is an archive whose long reads are made in parts.
type laned struct {
	store.Archive
	together  func(count int, task func(int))
	laneBytes int
}

func (a laned) Get(name string, offset int64, length int) ([]byte, error) {
	lanes := (length-1)/a.laneBytes + 1
	if lanes <= 1 || lanes > 2*archiveLanes { // A longer one stands for the whole object, whatever its size.
		return a.Archive.Get(name, offset, length)
	}
	parts, errs := make([][]byte, lanes), make([]error, lanes)
	a.together(lanes, func(i int) {
		parts[i], errs[i] = a.Archive.Get(name, offset+int64(i*a.laneBytes), min(a.laneBytes, length-i*a.laneBytes))
	})
	for i, part := range parts {
		if errs[i] != nil || len(part) < a.laneBytes {
			return slices.Concat(parts[:i+1]...), errs[i]
		}
	}
	return slices.Concat(parts...), nil
}
