package coldrows

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// mostCopies is how many files are fetched at once. Each is held in memory twice.
	mostCopies = 3
	// A file is taken for lost once every voter has been asked in vain in lostRounds rounds running.
	lostRounds = 8
	// A peer that does not answer is given twice as long in each round, up to mostDoublings times.
	mostDoublings = 4

	// theArchive stands among the nodes that a file may come from.
	theArchive wire.NodeID = 0
)

// copier gets the files that the disk lacks. It gathers sound blocks from one copy after another, beginning with its own,
// so it succeeds even if every copy is damaged somewhere.
type copier struct {
	*shelf
	copies   []*copying
	failures []*failure
}

type copying struct {
	file    *rowfile.File
	sources []wire.NodeID // Those that are yet to be tried, beginning with the present one.
	whole   []byte        // What has been gathered.
	working bool          // A job has it.

	offered  []byte // From the present peer so far.
	fetch    *wire.RowsFetch
	giveUpAt time.Duration
	answered []wire.NodeID
}

// failure is a file for which whole rounds have been in vain.
type failure struct {
	number         uint64
	rounds, denied int
	retryAt        time.Duration
}

func (c *copier) failureOf(file *rowfile.File) *failure {
	if at := slices.IndexFunc(c.failures, func(f *failure) bool { return f.number == file.Number }); at >= 0 {
		return c.failures[at]
	}
	return &failure{number: file.Number}
}

func (c *copier) isLost(file *rowfile.File) bool { return c.failureOf(file).denied >= lostRounds }

func (c *copier) isMissing(number uint64) bool {
	return slices.ContainsFunc(c.missing, func(file *rowfile.File) bool { return file.Number == number })
}

func (c *copier) advance() {
	c.failures = slices.DeleteFunc(c.failures, func(f *failure) bool { return !c.isMissing(f.number) })
	c.copies = slices.DeleteFunc(c.copies, func(one *copying) bool {
		isOver := !one.working && (!c.isMissing(one.file.Number) || !c.step(one))
		if isOver {
			delete(c.busy, one.file.Number)
		}
		return isOver
	})
	for i := 0; i < len(c.missing) && len(c.copies) < mostCopies; i++ {
		if file := c.missing[i]; !c.busy[file.Number] && c.now >= c.failureOf(file).retryAt {
			one := &copying{file: file, sources: c.sourcesOf(file)}
			c.busy[file.Number], c.copies = true, append(c.copies, one)
			c.step(one)
		}
	}
}

// sourcesOf spares the leader if any other replica will do. The archive comes last, since a job that it keeps waiting cannot be given up.
func (c *copier) sourcesOf(file *rowfile.File) []wire.NodeID {
	leader, peers := c.Node.Leader(), c.Node.Roster.InTouch()
	others := slices.DeleteFunc(slices.Clone(peers), func(id wire.NodeID) bool { return id == leader })
	turn := (int(file.Number) + c.failureOf(file).rounds) % max(1, len(others))
	sources := slices.Concat([]wire.NodeID{c.config.Node}, others[turn:], others[:turn])
	if len(others) < len(peers) {
		sources = append(sources, leader)
	}
	if c.config.HasArchive {
		sources = append(sources, theArchive)
	}
	return append(sources, c.config.Node) // Another copy's links may lead to blocks of its own that it could not reach.
}

// step reports whether there is any source left.
func (c *copier) step(one *copying) bool {
	if one.fetch != nil && c.now < one.giveUpAt {
		return true
	}
	if one.fetch != nil {
		one.sources, one.offered, one.fetch = one.sources[1:], nil, nil
	}
	if len(one.sources) == 0 {
		c.fail(one)
		return false
	}
	file := one.file
	switch from := one.sources[0]; from {
	case c.config.Node:
		c.gather(one, func(devices store.Devices) []byte { return OnDisk(devices.Disk)(file, 0, int(file.Bytes)) })
	case theArchive:
		c.gather(one, func(devices store.Devices) []byte { return InArchive(devices.Archive)(file, 0, int(file.Bytes)) })
	default:
		one.fetch = c.fetchOf(file, len(one.offered), min(c.config.ChunkBytes, int(file.Bytes)-len(one.offered)))
		one.giveUpAt = c.now + 2*c.config.Retry<<min(c.failureOf(file).rounds, mostDoublings)
		c.Node.Send(from, one.fetch)
	}
	return true
}

func (c *copier) receive(from wire.NodeID, answer *wire.RowsFetched) {
	at := slices.IndexFunc(c.copies, func(one *copying) bool {
		return one.fetch != nil && one.fetch.ID == answer.ID && one.sources[0] == from
	})
	if at < 0 {
		return
	}
	one := c.copies[at]
	length, size := int(one.fetch.Length), int(one.file.Bytes)
	one.fetch = nil
	// A peer that gives nothing most likely has no such file. In later rounds it may just be unable to read that part.
	if len(answer.Data) == 0 && c.failureOf(one.file).rounds == 0 {
		one.sources, one.offered = one.sources[1:], nil
		return
	}
	if one.offered == nil {
		one.offered = make([]byte, 0, size)
	}
	one.offered = one.offered[:len(one.offered)+length]
	if copy(one.offered[len(one.offered)-length:], answer.Data); len(one.offered) == size {
		offered := one.offered
		one.offered = nil
		c.gather(one, func(store.Devices) []byte { return offered })
	}
}

// gather takes what is sound from the present source's copy, and saves the file once it is whole.
func (c *copier) gather(one *copying, read func(store.Devices) []byte) {
	file, from := one.file, one.sources[0]
	isOwn := from == c.config.Node
	one.working, one.sources, one.answered = true, one.sources[1:], append(one.answered, from)
	store.Start(c.Jobs, store.JobRows, func(devices store.Devices) (isSaved bool, _ error) {
		data := read(devices)
		if isSound := rowfile.IsSound(&file.RowFile, data); len(data) == 0 || isSound && isOwn {
			return isSound, nil
		} else if !isSound {
			if one.whole == nil {
				one.whole = make([]byte, file.Bytes)
			}
			if !rowfile.Mend(&file.RowFile, one.whole, data) {
				return false, nil
			}
			data = one.whole
		}
		return true, Save(devices.Disk, file.RowFileID, data)
	}, func(isSaved bool, err error) {
		one.working = false
		if name := rowfile.Name(file.RowFileID); len(one.answered) == 1 && c.failureOf(file).rounds == 0 && c.held[name] != nil && (!isSaved || one.whole != nil) {
			c.Board.Warn(notice.RowsDamaged, "%s is damaged on this disk, and will be fetched again", name)
		}
		if !c.check(err) {
			one.sources, one.answered = nil, nil
		} else if isSaved {
			c.Board.Trace(notice.RowsCopied)
			c.add(file.RowFileID)
		}
	})
}

func (c *copier) fail(one *copying) {
	f := c.failureOf(one.file)
	if f.rounds++; f.rounds == 1 {
		c.failures = append(c.failures, f)
	}
	f.retryAt = c.now + c.config.Retry<<min(f.denied/2, mostDoublings)
	if slices.ContainsFunc(c.Node.Log().Membership().Voters(), func(id wire.NodeID) bool { return !slices.Contains(one.answered, id) }) || c.Node.Behind() {
		f.denied = 0
	} else if f.denied++; f.denied%lostRounds == 0 {
		c.Board.Warn(notice.RowsLost, "neither a replica nor the archive has %s, so quiet and new streams from %q to %q are refused. "+
			"Put it back from a backup, in any data directory", rowfile.Name(one.file.RowFileID), one.file.First, one.file.Last)
	}
}
