// Package state holds what the committed log implies: where each stream ends and where its entries lie, what each
// client ID has saved, who the members are, and what the archive holds.
//
// [State] changes only by applying committed frames, so it never has to undo anything. A leader decides new writes
// with a [Planner], which overlays the state with what the leader has proposed and is thrown away with its term.
//
// Each feature is a package below this one, with a table and a plan. Package parts says what they have in common, and
// parts.go lists them. This package keeps only what spans several: the path of an append (planner.go, bundle.go, apply.go),
// the ends of streams (trims.go, endings.go, erasures.go), and the snapshot. docs/architecture.md has the map.
//
// Every row is charged to a user, and the planner refuses what would pass a quota (package quota).
//
// Nothing that an append does may grow with the number of rows. So the tables keep their rows encoded, out of the
// collector's sight, and a [Snapshot] shares them (package table). Idle rows move to files, or expire (package shelf).
package state

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/cursors"
	"tideline/internal/core/state/fences"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/logclock"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/removals"
	"tideline/internal/core/state/segments"
	"tideline/internal/core/state/shelf"
	"tideline/internal/core/state/spending"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// Summary is the part of the state whose size does not depend on streams or clients.
type Summary struct {
	LogID      wire.LogID // The last frame applied.
	History    wire.History
	Membership wire.Membership
	Runs       wire.Runs
	Disks      wire.Disks
	Users      wire.Users
	Releases   wire.Releases
	Whole      index.Tree // The index of frames.

	Issued      uint64 // Client IDs handed out so far.
	Forgotten   uint64 // The highest ID of a Kafka producer of which anything has been forgotten.
	Unconfirmed uint64 // Elections won without proof that no disk was rolled back.

	ArchiveID    wire.ArchiveID        // The marker of the cluster's archive, or 0 until it has adopted one.
	Consents     segments.Consents     // To deletion.
	ArchiveTerms segments.ArchiveTerms // The same, for what is archived.
	RelayRoll    wire.RelaySet         // The relays that may have a copy of the log.
	Scrub        wire.Scrub            // How far the archive has been read back.

	segments.Archive
	Succession
	Milestones segments.Milestones
	Cleaning   packs.Cleaning
	Cold       streams.Cold

	Coordinators   wire.Coordinators // Of Kafka's groups.
	ErasureNumbers wire.ErasureNumbers

	Sizes  Sizes          // Of the latest segments.
	Digest wire.Digest128 // Of the last frame applied, or 0 if that is not known.

	format     wire.Format
	clock      logclock.Clock
	Hindsight  logclock.Hindsight
	inherited  producers.Inherited
	receipts   fences.Receipts
	Precedents fences.Precedents
	Rescues    wire.Rescues // One for each wire.Rescued.

	cursorChanges, txnChanges uint64 // See overlay.
	offsetDrops               uint64 // How often a topic's offsets have been dropped.
}

// Entries is the index of the log's next entry. That is their number, unless a rescue has made it leap.
func (s *Summary) Entries() wire.Index { return s.Whole.End.Index }

// State is everything that the log implies, as of a committed mark.
type State struct {
	Summary
	Streams streams.Table
	Shelf   shelf.Shelf
	Clients clients.Table
	bases   table.Table[packs.Base]
	Cursors cursors.Table

	// What only the Kafka door needs.
	Topics    topics.Table
	Producers producers.Table
	Groups    groups.Table
	Txns      txns.Table
	Withheld  txns.Withheld

	applying  applying
	isLent    bool
	plannedIn wire.Term    // That of its latest planner.
	arriving  []ownedBatch // Empty between frames.
	scratch   scratch
	accounts  quota.Accounts
	Removals  removals.History

	Spending   spending.Counts
	authorship spending.Authorship
}

// New makes the state of an empty log.
func New(membership wire.Membership) *State {
	s := &State{
		Summary:   Summary{Membership: membership},
		accounts:  quota.NewAccounts(),
		Streams:   streams.New(),
		Clients:   clients.New(),
		bases:     table.New((*packs.Base).Fields),
		Cursors:   cursors.New(),
		Txns:      txns.New(),
		Topics:    topics.New(),
		Producers: producers.New(),
		Groups:    groups.New(),
	}
	s.link()
	return s
}

// LimitCaches sets how many rows of each table are kept decoded, unless that is 0. The simulator makes it few.
func (s *State) LimitCaches(rows int) {
	if rows > 0 {
		s.Streams.Young.CacheRows, s.bases.CacheRows = rows, rows
		for _, part := range s.parts() {
			part.LimitCache(rows)
		}
	}
}

// Replace makes this state the other one, which must not be used again. The limit on the caches stays.
func (s *State) Replace(other *State) {
	assert.That(!s.IsHalfApplied(), "a snapshot is not installed in the middle of a frame")
	other.LimitCaches(s.Streams.Young.CacheRows)
	other.Spending = s.Spending
	other.Spending.HasGap = other.authorship.Begun
	*s = *other
	s.link()
}

// Counts is the number of streams that have not ended, and of remembered client IDs.
func (s *State) Counts() (streams, clients int) {
	return int(s.accounts.Total[quota.StreamCount]), s.Clients.Rows.Count() + int(s.Cold.Shelved.Named+s.Cold.Shelved.Issued+s.Cold.Shelved.Keys)
}

func (s *State) remember(saving *wire.Append, first wire.Index) {
	if saving.Rider != nil {
		s.applyRider(saving, first)
	}
	if saving.Client != "" {
		result := clients.Saved{Index: first, Offset: saving.Batches[0].Batch.Offset(), Digest: saving.Digest}
		s.Clients.Remember(s.Clients.Edit(table.KeyOf(saving.Client), saving.Owner), saving.Sequence, saving.Keep, result)
	}
}

func (s *State) applyHousekeeping(frame wire.Frame, command wire.Command) {
	switch command := command.(type) {
	case *wire.Membership:
		s.Membership = *command
		s.Consents, s.ArchiveTerms = s.Consents.Without(command.Removed), s.ArchiveTerms.Without(command.Removed)
	case *wire.Runs:
		s.Runs = *command
	case *wire.Disks:
		s.Disks = *command
	case *wire.IndexBlock:
		s.absorbBlock(command, frame.Address()+wire.Position(command.At))
	case *wire.SetTopic:
		s.setTopic(command)
	case *wire.LoadRows:
		s.Streams.Load(command, s.Shelf.Unshelve)
	case *wire.ShelveRows:
		s.Shelf.Shelve(command)
	case *wire.TurnRows:
		s.Streams.Turn(command, s.Format())
	case *wire.ExpireStreams:
		s.expireStreams(command)
	case *wire.AdoptRows:
		s.Cold.Adopt(command, frame, s.Deleted, s.Archived)
	case *wire.MergeRuns:
		s.Cold.Merge(command)
	case *wire.Milestone:
		if !command.IsV1() {
			s.clock.Reckon(command.Uptime - s.Milestones.Last().Uptime)
		}
		s.Milestones = s.Milestones.With(*command)
	case *wire.Pack:
		applyPack(s, command, frame)
	case *wire.Erase:
		s.Cleaning.Erasures.Add(*command)
		s.Removals.NoteErasure(command, frame.Address())
		for _, part := range s.parts() {
			part.EntriesErased(command)
		}
	case *wire.Erased:
		s.Cleaning.Erasures.Finish(command.Count)
	case *wire.Trim:
		s.trim(command)
	case *wire.DealShards:
		s.Coordinators.DealShards, s.Coordinators.Deals = *command, s.Coordinators.Deals+1
	case *wire.ChangeUsers:
		s.Users = s.Users.With(command, frame.LogID())
		s.authorship.Begun = s.authorship.Begun || !command.IsV1()
		for _, user := range command.Remove {
			for _, part := range s.parts() {
				part.UserRemoved(user)
			}
		}
	case *wire.Receipt:
		s.receipts.Add(*command)
	case *wire.Precedent:
		s.Precedents.Add(command, frame.LogID())
	case *wire.ChangeCursors:
		s.Removals.NoteOutset(command.Outset)
		s.applyToParts(command, frame)
	case *wire.BoundForgotten:
		s.inherit(true)
	case *wire.Unconfirmed:
		s.Unconfirmed++
	default:
		s.applyUpkeep(frame, command)
	}
}

// applyUpkeep takes the commands about the archive and about what is kept.
func (s *State) applyUpkeep(frame wire.Frame, command wire.Command) {
	switch command := command.(type) {
	case *wire.Silence:
		s.clock.Pass(command.Millis)
	case *wire.DoubtDates:
		s.clock.Doubt(command.IsDoubted)
	case *wire.Archived:
		s.Archived = max(s.Archived, command.Before)
	case *wire.ArchivedSegment:
		assert.That(command.Segment < frame.Start().Segment(), "only a sealed segment is archived")
		s.AddArchived(command.Segment, command.Hash)
	case *wire.Rescued:
		breakWithLostHistory(s, frame.Cluster())
		s.Rescues = append(slices.Clip(s.Rescues), wire.Rescue{Term: frame.Term(), Index: frame.FirstIndex(), Floor: frame.Floor()})
	case *wire.Blanking:
		s.applyBlanking(command)
	case *wire.Rehash:
		s.Rehash(command)
	case *wire.Releases:
		s.Releases = *command
	case *wire.SetFormat:
		s.raiseFormat(command.Format)
	case *wire.Scrub:
		s.Scrub = *command
	case *wire.AdoptArchive:
		s.ArchiveID = command.ID
	case *wire.RelayRoll:
		s.RelayRoll = s.RelayRoll.With(command.Enrolled).Without(command.Retired)
	case *wire.ArchiveTerms:
		s.ArchiveTerms = s.ArchiveTerms.With(*command)
	case *wire.Consent:
		s.Consents = s.Consents.With(*command)
	case *wire.GiveUp:
		s.GivenUp = append(slices.Clip(s.GivenUp), command.Span)
	case *wire.Deleted:
		s.Expire(command.Before)
		s.Removals.NoteExpiry(frame.End())
	default:
		s.applyToParts(command, frame)
	}
}

// Expire applies a deletion by the operator's rule.
func (s *Summary) Expire(before wire.Segment) {
	s.Deleted = max(s.Deleted, before)
	s.Cleaning.Expire(before)
}

// AnswerRetry answers an append whose sequence number is known to be committed. It says saved only if the digests agree.
func (s *State) AnswerRetry(retry *wire.Append) wire.Result {
	if s.Shelf.MayHaveClient(retry.Client) {
		return wire.Refusal(wire.Busy, "client ID %q has just left memory: send this again", retry.Client)
	}
	return s.Clients.AnswerRetry(retry)
}

// LastSequence is the last committed number of a named client ID, unless that is retired or not allowed.
func (s *State) LastSequence(id string) (last wire.Sequence, known bool) {
	if wire.CheckName(id) != nil || wire.IsIssued(id) || s.Shelf.MayHaveClient(id) {
		return 0, false
	}
	if c := s.Clients.Rows.Get(id); c != nil {
		return c.Last, !c.Retired
	}
	return 0, true
}

// AgeInMinutes is the log's own time, by which rows expire.
func (s *State) AgeInMinutes() wire.Sequence { return s.clock.Minutes() }

// ProducerID is the Kafka producer ID that goes with a client ID that the log handed out.
func ProducerID(client string) int64 { return clients.NumberOf(client) }

// HoldsErrand reports whether the state shows a write that is no append to be done, and if so gives its result.
func HoldsErrand(s *State, request wire.Write) (result wire.Result, isDone bool) {
	if ticket := wire.TicketOf(request); ticket != nil && ticket.InDoubt {
		return s.receipts.FindDone(ticket, request)
	}
	retirement, isAboutID := request.(*wire.ClientRequest)
	if !isAboutID || retirement.Action != wire.RetireID {
		return result, false
	}
	id := retirement.Client
	if c := s.Clients.Rows.Get(id); c != nil {
		return result, c.Retired
	}
	number := ProducerID(id)
	return result, clients.IsHandedOut(id) && 0 < number && uint64(number) <= s.Issued && !s.Shelf.MayHaveClient(id)
}
