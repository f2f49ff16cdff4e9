package coldrows

import (
	"slices"
	"time"

	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// mostMerges is how many merges are worked on at once, beside a flush. Each holds a file in memory.
const mostMerges = 2

// A flush leaves room on the disk for so many files. Retention cannot free what rows take, so they must stop before the log has to.
const spareFiles = 8

// builder makes the files that are due, and tells the leader until they are adopted.
type builder struct {
	*shelf
	leader *leader
	builds []*build
	merges int // That are running.
}

type build struct {
	number uint64
	file   wire.RowFile // Zero until it is on the disk.
	dueAt  time.Duration
	toldTo wire.NodeID
}

func (b *builder) advance() {
	due := b.State.Cold.Due()
	b.builds = slices.DeleteFunc(b.builds, func(one *build) bool { return !slices.Contains(due, one.number) })
	for _, number := range due {
		at := slices.IndexFunc(b.builds, func(one *build) bool { return one.number == number })
		if at < 0 {
			at, b.builds = len(b.builds), append(b.builds, &build{number: number})
		}
		switch one := b.builds[at]; {
		case one.file.Bytes > 0:
			b.report(one)
		case b.now >= one.dueAt && !b.busy[number] && (b.State.Cold.IsFlush(number) || b.merges < mostMerges):
			b.start(one)
		}
	}
}

func (b *builder) report(one *build) {
	to := b.Node.Leader()
	if b.config.Node.IsRelay() || to == 0 || to == one.toldTo && b.now < one.dueAt {
		return
	}
	if one.toldTo, one.dueAt = to, b.now+b.config.Retry; to == b.config.Node {
		b.leader.hear(to, one.file)
	} else {
		b.Node.Send(to, &wire.RowsBuilt{File: one.file})
	}
}

func (b *builder) start(one *build) {
	recipe, reader := b.State.Streams.RecipeOf(one.number), &rowfile.Reader{Cache: b.cache}
	room, merges := int64(2*b.config.FileBytes), 1
	if b.State.Cold.IsFlush(one.number) {
		room, merges = int64(spareFiles*b.config.FileBytes), 0
	}
	b.busy[one.number] = true
	b.merges += merges
	store.Start(b.Jobs, store.JobRows, func(devices store.Devices) (wire.RowFile, error) {
		if free := devices.Disk.Free(); free > 0 && free < room {
			return wire.RowFile{}, store.ErrNoSpace
		}
		reader.Source = OnDisk(devices.Disk)
		file, data := recipe(reader)
		// An earlier run may have built and reported it. To replace that copy would leave none for a moment.
		if data == nil || rowfile.IsSound(&file, reader.Source(&rowfile.File{RowFile: file}, 0, len(data))) {
			return file, nil
		}
		return file, Save(devices.Disk, file.RowFileID, data)
	}, func(file wire.RowFile, err error) {
		delete(b.busy, one.number)
		b.merges -= merges
		for _, lack := range reader.Lacks {
			b.suspect(lack.File)
		}
		if one.dueAt = b.now + b.config.Retry; b.check(err) && file.Bytes > 0 {
			one.file = file
			b.add(file.RowFileID)
		}
	})
}
