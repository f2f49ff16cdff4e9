package upkeep

import (
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// complaintPause is how long the leader waits for the voters to agree before it says that they do not, in retries.
const complaintPause = 30

// adopting is how the log comes to name its archive. A config only says where to look, and an empty mount point or a
// mistyped prefix takes uploads as readily as the real thing. So each voter reports the marker that it finds there, and the
// leader records the one that a majority find. Nothing is uploaded to, or dropped on the word of, a place without it.
//
// A voter first claims the cluster's folder for its log. It does so at the first commit, so that the first log to serve has it.
type adopting struct {
	hasClaimed bool
	looking    bool
	lookAt     time.Duration
}

// adoption is the leader's side, for one term.
type adoption struct {
	seen       map[wire.NodeID]wire.ArchiveID
	proposed   bool
	complainAt time.Duration
}

// needsArchiveID reports whether the log has a sealed segment, and has adopted no archive.
func (u *Upkeep) needsArchiveID() bool {
	return u.State.ArchiveID == 0 && u.State.Deleted < u.State.LogID.End.Segment()
}

func (u *Upkeep) lookForMarker() {
	a := &u.adopting
	if !u.config.HasArchive || u.State.ArchiveID != 0 || a.hasClaimed && !u.needsArchiveID() || a.looking || u.now < a.lookAt ||
		u.Node.Leader() == 0 || !u.Node.Log().Membership().IsVoter(u.config.Node) {
		return
	}
	log := wire.LogIdentity{Cluster: u.config.Cluster, Founding: u.State.History.Founding(u.config.Cluster)}
	if log.Founding == 0 {
		return
	}
	a.looking = true
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (wire.ArchiveID, error) {
		id, err := store.FindMarker(devices.Archive)
		if err != nil {
			return 0, err
		}
		return id, store.ClaimFolder(devices.Archive, log)
	}, func(id wire.ArchiveID, err error) {
		a.looking, a.hasClaimed = false, err == nil
		if err != nil {
			a.lookAt = u.now + 2*u.config.Retry
			u.reportStall(u.nextToArchive(), "could not identify the archive: "+err.Error())
		} else if u.needsArchiveID() {
			a.lookAt = u.now + u.config.Retry/2
			u.tell(u.Node.Leader(), &wire.ArchiveSeen{ID: id})
		} else {
			u.archiving.stall = "" // No upload will come soon to clear it.
		}
	})
}

func (u *Upkeep) receiveSeen(from wire.NodeID, id wire.ArchiveID) {
	u.forgetEarlierTerms()
	if u.Node.Log().Membership().IsVoter(from) {
		u.adoption.seen[from] = id
	}
}

// adoptArchive is the command that names the archive, once a majority of the voters have found the same one.
func (u *Upkeep) adoptArchive() []wire.Command {
	a := &u.adoption
	if a.proposed || !u.needsArchiveID() || len(a.seen) == 0 {
		return nil
	}
	voters, finders := u.State.Membership.Voters(), map[wire.ArchiveID]int{}
	for _, voter := range voters {
		id := a.seen[voter]
		if finders[id]++; id != 0 && finders[id] > len(voters)/2 {
			a.proposed = true
			return []wire.Command{&wire.AdoptArchive{ID: id}}
		}
	}
	if u.complaintDue(&a.complainAt) {
		u.reportStall(u.nextToArchive(), "nothing is archived, since no majority of the voters has found the same archive: "+
			"give them all one [archive], and see that it is mounted")
	}
	return nil
}

// complaintDue is true once in each complaintPause, from one pause after it is first asked.
func (u *Upkeep) complaintDue(at *time.Duration) bool {
	due := *at != 0 && u.now >= *at
	if due || *at == 0 {
		*at = u.now + complaintPause*u.config.Retry
	}
	return due
}

// identified reads only from the cluster's archive. What some other place lacks is not damage.
func identified(archive store.Archive, id wire.ArchiveID, read store.Medium) store.Medium {
	return func(at wire.Position, length int) ([]byte, error) {
		if err := store.CheckIdentity(archive, id); err != nil {
			return nil, err
		}
		return read(at, length)
	}
}
