package store

import (
	"errors"

	"tideline/internal/core/wire"
)

// Errors that a Disk or an Archive wraps so that the store can tell them from a broken device.
var (
	ErrNotFound = errors.New("no such file")
	ErrExists   = errors.New("the object exists already")
	ErrNoSpace  = errors.New("no space left on the disk")
	// ErrUnreadable is a Read's or a Get's, when the device could not give some block of it. Writing that block may cure it.
	ErrUnreadable = errors.New("the device cannot read it")
)

// Disk is one flat directory: the store's whole seam to the machine. Jobs call it concurrently.
//
// Nothing is durable until it is synced. A power loss may keep, drop or garble any unsynced block, and undo any
// change of names since the last SyncDirectory, but it never harms a block that was not being written.
type Disk interface {
	// Allocate creates the file if need be, and reserves room so that writes below size cannot run out of space.
	// It never shrinks a file or changes bytes in it.
	Allocate(name string, size int64) error
	// Write stores the parts one after another in an existing file. The offset and the total length are whole blocks.
	Write(name string, offset int64, parts ...[]byte) error
	// WriteSynced is Write, but returns once those blocks are durable. It makes nothing else durable, and several may be in flight
	// for one file. It fails as Sync does. Reuse need not wait for it, so it must not be for a file that may be given up meanwhile.
	WriteSynced(name string, offset int64, parts ...[]byte) error
	// Read returns fresh memory, at any alignment. It is short, without an error, at the end of the file.
	Read(name string, offset int64, length int) ([]byte, error)
	// Sync makes the file's size and every write that has returned durable, those of an earlier process too. Once it
	// succeeds, Read shows nothing that is only in a cache. Once it has failed, it fails until the process ends.
	Sync(name string) error
	// Shrink frees what lies beyond a size, of whole blocks, in an existing file. It never lengthens one, and never reaches
	// a file that Reuse has renamed. A power loss may undo it.
	Shrink(name string, size int64) error
	// Remove deletes a file. It succeeds if there is none.
	Remove(name string) error
	// Reuse gives a file a new name, and no write to the old name lands in it afterwards. It may do nothing instead, and
	// always does if the new name is taken or the old one is not.
	Reuse(old, name string) error
	// Rename gives a new name, which must be free, to a file that is never written. Unlike Reuse it waits for no write.
	Rename(old, name string) error
	// Replace gives a file the name of another, which is deleted, in one step. Nothing may be writing to the first. It returns ErrNotFound
	// unless both exist.
	Replace(old, name string) error
	// SyncDirectory makes creations, removals and new names durable.
	SyncDirectory() error
	// Free is about how many more bytes could be allocated, or 0 if that is not known.
	Free() int64
	// List names the files, in order.
	List() ([]string, error)
	// Identity is a number that stays the same for as long as the file exists, and differs for any copy of it.
	Identity(name string) (uint64, error)
}

// Archive is a store of whole objects that all replicas share. It may be slow, down, or return wrong bytes.
// Names contain slashes. Jobs call it concurrently.
type Archive interface {
	// Put stores the parts as one object, durably and atomically, replacing any of that name.
	Put(name string, parts ...[]byte) error
	// PutChecked is Put for an object that HoldsEntries, which must not appear once a purge has been there, however late the store is.
	// It first leaves a claim, which ListRemains or a listing by PartialPrefix shows, and then calls check. It stores the object only
	// if that succeeds, and only while the claim has not been removed. An object that is there already serves as the claim.
	PutChecked(name string, check func() error, parts ...[]byte) error
	// Create is Put for a small object that must not replace any. Of all calls for one name at most one succeeds, and the others
	// return ErrExists. So may the call that stored the object, if its request was repeated.
	Create(name string, data []byte) error
	// Sync makes an object durable that is there already. Whoever put it may have died just before its Put returned.
	// It returns ErrDamaged if only another Put can make sure of that.
	Sync(name string) error
	// Get reads part of an object, as Disk.Read does.
	Get(name string, offset int64, length int) ([]byte, error)
	// List names the objects that start with the prefix, in order. Unless the prefix leads there, it may leave out what is in a
	// ForeignFolder, and files whose names begin with a dot.
	List(prefix string) ([]string, error)
	// ListAfter is the first of those that come after a name. It gives fewer than the most only if there are no more.
	ListAfter(prefix, after string, most int) ([]string, error)
	// Remove deletes an object. It succeeds if there is none.
	Remove(name string) error
	// ListRemains is ListAfter for the names of which the store keeps anything that Remove may leave, such as an old version.
	// It may give other objects too.
	ListRemains(prefix, after string, most int) ([]string, error)
	// Shred deletes all that the store keeps under a name.
	Shred(name string) error
	// ShredOlder is Shred, but for the object that the name has now.
	ShredOlder(name string) error
}

// Devices is what a job may touch.
type Devices struct {
	Disk    Disk
	Archive Archive // Nil if the cluster has none.
	Signer  Signer  // Nil if the replica has no key.
	// Together, if set, calls task with each number below count at the same time, and waits. The calls share nothing.
	Together func(count int, task func(int))
	// Recycle, if set, takes back memory that Disk.Read returned.
	Recycle func([]byte)
	// Anchor, if set, begins to raise the durable Anchor.Held to a frame that is synced, and to record the term of a vote that is.
	// Either may be zero, and no call lowers what another has raised. The function that it returns waits for that. Calls may overlap.
	Anchor func(frame wire.LogID, voted wire.Term) (wait func() error)
	// ArchivedAnchor, if set, reads the archive's copy of the anchor. It returns the zero one unless this replica's anchor signed it.
	ArchivedAnchor func() (Anchor, error)

	fencedAs wire.History // See fenced.
	// blankedAs is the hash of the segment that an upload is made from, if that is blanked and the upload leaves a part out.
	blankedAs wire.Hash
}

func (d Devices) raiseAnchor(frame wire.LogID, voted wire.Term) (wait func() error) {
	if d.Anchor == nil {
		return func() error { return nil }
	}
	return d.Anchor(frame, voted)
}

// JobKind tells a driver what a job is for, so that it can schedule, measure or sabotage it.
type JobKind uint8

// The kinds of job. Every append waits for a JobFlush, and some for a JobAnchor. At most one JobSeal runs at a time, and votes wait for it.
const (
	JobFlush JobKind = iota
	JobPrepare
	JobCheckpoint
	JobSnapshot
	JobRead
	JobFill
	JobScrub
	JobArchive
	JobRemove
	JobFormat
	JobFetch // Reads old log for another replica.
	JobSeal
	JobFind   // Reads a few blocks of streams' rows, for which an append or a read is waiting.
	JobRows   // Any other work on the files of rows.
	JobRecall // Reads the archive's copy of the anchor, for which an election may be waiting.
	JobAnchor
)

func (k JobKind) String() string {
	return [...]string{
		"flush", "prepare", "checkpoint", "snapshot", "read", "fill", "scrub", "archive", "remove", "format", "fetch", "seal", "find", "rows",
		"recall", "anchor",
	}[k]
}

// Job is an effect that may block: a short, straight-line program against the devices. It is as deterministic as
// the rest of the core. The driver calls Run away from the replica's thread, and then hands the job back as an event.
type Job struct {
	Kind JobKind
	// Run shares no mutable memory with the replica.
	Run func(Devices)
	// Finish is called by the replica, on its own thread, when the job comes back.
	Finish func()
}

// Jobs collects the jobs that the replica wants started.
type Jobs struct {
	started    []*Job
	confinedTo wire.ClusterID // See rehearsal.go.
}

// Start asks for run to be called elsewhere, and then for finish to be called here with its results.
func Start[T any](jobs *Jobs, kind JobKind, run func(Devices) (T, error), finish func(T, error)) {
	job := &struct { // One allocation for the three.
		Job
		result T
		err    error
	}{}
	confinedTo := jobs.confinedTo
	job.Job = Job{
		Kind:   kind,
		Run:    func(devices Devices) { job.result, job.err = run(confine(devices, confinedTo)) },
		Finish: func() { finish(job.result, job.err) },
	}
	jobs.started = append(jobs.started, &job.Job)
}

// Take returns the jobs started since the last call.
func (j *Jobs) Take() []*Job {
	started := j.started
	j.started = nil
	return started
}
