// Package retention is the leader's part in making topics' retention.ms and retention.bytes come true. It only proposes commands:
// milestones, which date the log by a majority's clocks (calendar.go) and by its uptime (uptime.go),
// and trims, whose offsets a job finds in the index (survey.go).
//
// An entry's age counts from when it was saved. Its own date comes from one producer's clock, and plays no part.
package retention

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

const (
	// period is how often the clocks are read, and the pause between two sweeps of the topics.
	period = time.Second
	// A sweep looks at sliceRows topics and partitions at a time, with slicePause between, so it never holds up appends.
	sliceRows, slicePause = 256, 20 * time.Millisecond
	// One job visits about jobPointers of the index. A stream that needs more than its share goes on in the next sweep.
	jobPointers = 1 << 20
	// complaintPause spaces the warnings about an index that cannot be read.
	complaintPause = time.Minute
)

// Readers gives jobs access to the disk and the archive, and hears what they met.
type Readers interface {
	NewReader() *store.Reader
	Review(*store.Reader)
}

// Parts are the other parts of the replica.
type Parts struct {
	Node    *raft.Node
	State   *state.State
	Readers Readers
	Jobs    *store.Jobs
	Board   *notice.Board
}

// Keeper is one replica's retention. Unless it leads, it only tells the time.
type Keeper struct {
	Parts
	config     Config
	calendar   calendar
	uptime     uptime
	moment     moment
	readings   readings
	doubtsDate bool
	sweep      *sweep // Nil unless it leads.
}

// Config is what the operator has decided.
type Config struct {
	Node wire.NodeID
	// LeastAge is how old a segment must be before delete_old may give it up, if the log is shared. It is 0 without delete_old.
	LeastAge time.Duration
	// Shared says that the log is, even if its state does not show that several users write to it.
	Shared bool
}

// sweep is one term's work on the topics.
type sweep struct {
	term            wire.Term
	slot, partition int
	resumeAt        time.Duration
	complainAt      time.Duration
	surveying       bool
	progress        map[string]progress
	trims           []*survey // Those that found something to trim, which is yet to be proposed.
}

// New makes a keeper.
func New(config Config, parts Parts) *Keeper { return &Keeper{Parts: parts, config: config} }

// Advance does what is due. The state must have applied everything that is committed.
func (k *Keeper) Advance(now time.Duration) {
	if k.followUptime(); k.Node.Role() != wire.Leader {
		k.sweep = nil
		return
	}
	if k.sweep == nil || k.sweep.term != k.Node.Term() {
		k.sweep = &sweep{term: k.Node.Term(), progress: make(map[string]progress)}
		k.calendar = calendar{schedule: k.calendar.schedule}
	}
	k.readClocks(now)
	if s := k.sweep; k.State.Topics.HasExpiring() && now >= s.resumeAt && !s.surveying && len(s.trims) == 0 {
		k.startSurveys(now, k.nextSlice(now))
	}
}

// Commands is what the leader must propose now. Without room there is only the milestone that lets delete_old free some.
func (k *Keeper) Commands(planner *state.Planner, hasRoom bool) (commands []wire.Command) {
	s := k.sweep
	if s == nil || s.term != k.Node.Term() {
		return nil
	}
	if milestone := k.calendar.due; milestone != nil && k.countsUptime() && (hasRoom || k.LeastAge() > 0) {
		milestone.Uptime = k.uptimeNow()
		commands, k.calendar.due = append(commands, milestone), nil
	}
	for count := 0; hasRoom && len(s.trims) > 0 && count < trimsPerFrame; count++ {
		found := s.trims[0]
		s.trims, found.tally.Version = s.trims[1:], found.version
		if found.policy.RetainBytes != topicconfig.Unlimited && found.version != k.versionOf(found.stream) {
			continue // It counted bytes that are gone, so its trim would keep too few.
		}
		if trim := planner.Expire(found.stream, found.before, found.tally, found.policy); trim != nil {
			commands = append(commands, trim)
		} else {
			delete(s.progress, found.stream)
		}
	}
	return commands
}

// trimsPerFrame keeps what retention adds to a frame within a few blocks.
const trimsPerFrame = 32

// nextSlice goes on through the topics, and returns the partitions that may have something to trim.
func (k *Keeper) nextSlice(now time.Duration) (surveys []*survey) {
	s := k.sweep
	s.resumeAt = now + slicePause
	for rows := 0; rows < sliceRows; rows++ {
		name, partitions, policy, found := k.State.Topics.PolicyAt(s.slot)
		if !found {
			s.slot, s.resumeAt = 0, now+period
			break
		}
		for ; policy.Expires() && s.partition < partitions; s.partition++ {
			if rows++; rows > sliceRows {
				return surveys
			}
			if next := k.planSurvey(wire.PartitionStream(name, s.partition), policy); next != nil {
				surveys = append(surveys, next)
			}
		}
		s.slot, s.partition = s.slot+1, 0
	}
	return surveys
}

// versionOf changes whenever cleaning may have changed the sizes of a stream's batches.
func (k *Keeper) versionOf(stream string) uint64 {
	return uint64(k.State.Base(stream).Began) + k.State.Cleaning.Erasures.Collected
}

// planSurvey returns nil if the last survey of a stream shows that another would find nothing.
func (k *Keeper) planSurvey(stream string, policy topicconfig.Policy) *survey {
	known, found := k.sweep.progress[stream]
	if version := k.versionOf(stream); !found || known.version != version {
		known = progress{version: version}
		if logged := k.State.Tally(stream); logged.Version == version {
			known.tally = wire.Tally{From: logged.From, Until: logged.Until, Bytes: logged.Bytes}
		}
	}
	next := survey{stream: stream, policy: policy, progress: known, before: k.State.Start(stream)}
	next.expired = k.reached(policy.RetainMillis).Entries
	end := k.State.EndOffset(stream)
	if next.before == end || !next.mayHaveExpired() && !next.mayBeTooLarge(end) {
		return nil
	}
	next.view = k.State.View(stream)
	return new(next)
}

func (k *Keeper) startSurveys(now time.Duration, surveys []*survey) {
	if len(surveys) == 0 {
		return
	}
	s, reader := k.sweep, k.Readers.NewReader()
	s.surveying = true
	store.Start(k.Jobs, store.JobRead, func(devices store.Devices) (struct{}, error) {
		reader.Devices = devices
		for _, one := range surveys {
			one.run(reader, jobPointers/len(surveys))
		}
		return struct{}{}, nil
	}, func(struct{}, error) {
		s.surveying = false
		k.Readers.Review(reader)
		for _, one := range surveys {
			s.progress[one.stream] = one.progress
			if k.State.Knows(one.stream) && one.before > k.State.Start(one.stream) {
				s.trims = append(s.trims, one)
			}
			if one.err != nil && now >= s.complainAt {
				s.complainAt = now + complaintPause
				k.Board.Warn(notice.DeletionRefused, "stream %q keeps records beyond its retention, since its index cannot be read: %v",
					one.stream, one.err)
			}
		}
	})
}
