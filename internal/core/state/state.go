// Package state holds what the committed log implies: where each stream ends and where its entries lie, what each
// client ID has saved, who the members are, and what the archive holds.
//
// [State] changes only by applying committed frames, so it never has to undo anything. A leader decides new writes
// with a [Planner], which overlays the state with what the leader has proposed and is thrown away with its term.
//
// Every row is charged to a user, and the planner refuses what would pass a quota (package quota).
//
// Nothing that an append does may grow with the number of rows. So the tables keep their rows encoded, out of the
// collector's sight, and a [Snapshot] shares them (package table). Idle rows expire by the log's clock (package logclock), and quiet streams'
// move to files (generations.go).
package state

import (
	"slices"
	"strconv"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/cursors"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/logclock"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/storage/hashtree"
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
	Whole      index.Tree // The index of frames.

	Issued      uint64       // Client IDs handed out so far.
	Forgotten   uint64       // The highest ID of a Kafka producer of which anything has been forgotten.
	Archived    wire.Segment // The archive holds the segments before this, unless they are deleted.
	Deleted     wire.Segment // The segments before this are gone for good. Cleaning says which of their entries are not.
	Unconfirmed uint64       // Elections won without proof that no disk was rolled back.

	ArchiveID    wire.ArchiveID // The marker of the cluster's archive, or 0 until it has adopted one.
	Consents     Consents       // To deletion.
	ArchiveTerms ArchiveTerms   // The same, for what is archived.
	RelayRoll    wire.RelaySet  // The relays that may have a copy of the log.
	Scrub        wire.Scrub     // How far the archive has been read back.

	Succession
	Milestones Milestones
	Cleaning   packs.Cleaning
	Cold       Cold

	Coordinators   wire.Coordinators // Of Kafka's groups.
	ErasureNumbers wire.ErasureNumbers

	GivenUp wire.Spans // The parts of the log of which no copy is left. Never changed in place.

	Hashes hashtree.Forest // Of the archived segments.
	Sizes  Sizes           // Of the latest segments.
	Digest wire.Digest128  // Of the last frame applied, or 0 if that is not known.

	clock      logclock.Clock
	inherited  inherited
	receipts   receipts
	precedents precedents
	Rescues    wire.Rescues // One for each wire.Rescued.

	cursorChanges, txnChanges uint64 // See overlay.
	offsetDrops               uint64 // How often a topic's offsets have been dropped.
}

// Entries is the index of the log's next entry. That is their number, unless a rescue has made it leap.
func (s *Summary) Entries() wire.Index { return s.Whole.End.Index }

// State is everything that the log implies, as of a committed mark.
type State struct {
	Summary
	streams table.Table[stream] // The young generation. See generations.go.
	older   table.Table[stream]
	fetched fetchedRows
	sorted  sortedSlots
	clients table.Table[client]
	bases   table.Table[packs.Base]
	Cursors cursors.Table

	// What only the Kafka door needs.
	Topics    topics.Table
	producers table.Table[producer]
	Groups    groups.Table
	Txns      txns.Table
	Withheld  txns.Withheld

	applying        applying
	isLent          bool
	plannedIn       wire.Term    // That of its latest planner.
	arriving        []ownedBatch // Empty between frames.
	scratch         scratch
	surplusPointers int // In all named streams. See rowPointers.
	accounts        quota.Accounts
	expiredRows     expiredRows
	beginnings      beginnings
	lasting         lasting
	recent          *recentRemovals
	expiredBy       wire.Position // The operator's rule has deleted nothing since. Like recent, it is in no snapshot.

	Spending   Spending
	authorship authorship
}

// client is what the log remembers of a client ID.
type client struct {
	last    wire.Sequence
	retired bool    // Only a named ID needs this. An issued one is known to have ended because its row is gone.
	usedAt  int64   // The log's age at the last frame that named it.
	results []saved // Of the latest appends, ending with last.
	account quota.AccountID

	// memory is where results lies, if that is known. No snapshot shares it during the epoch in which it was made.
	memory      []saved
	memoryEpoch table.Epoch
}

// addResult puts a result after those that are kept. They move up through their memory, and at its end start again at the front.
func (c *client) addResult(kept []saved, result saved, now table.Epoch) {
	if room := 2 * (len(kept) + 1); len(kept) == cap(kept) {
		if c.memoryEpoch != now || len(c.memory) < room-room/4 || len(c.memory) > 2*room {
			c.memory, c.memoryEpoch = make([]saved, room), now
		}
		kept = c.memory[:copy(c.memory, kept)]
	}
	c.results = append(kept, result)
}

// allExtraResults bounds the results that all clients together have remembered beyond their first wire.MinKeep. They take
// about 16 bytes each in a snapshot. Beyond its user's share a client's window stops growing, and no append is refused.
const allExtraResults = 1 << 21

// clientHead is what an append needs to know of a client ID.
type clientHead struct {
	last    wire.Sequence
	retired bool
}

func (s *State) clientHead(id table.Key) (slot int, head clientHead, exists bool) {
	if row := s.clients.FindKey(id); row != nil {
		return row.Slot, clientHead{row.Value.last, row.Value.retired}, true
	}
	return 0, clientHead{}, false
}

func (c *client) extraResults() int64 { return int64(max(len(c.results)-wire.MinKeep, 0)) }

func (c *client) charge(id string) quota.Usage {
	charge := clientCharge(id)
	charge[quota.ExtraResults] = c.extraResults()
	return charge
}

// saved is where an append's first entry went, and the digest of its contents, or 0 if that is not known.
type saved struct {
	index  wire.Index
	offset wire.Offset
	digest wire.Digest
}

// New makes the state of an empty log.
func New(membership wire.Membership) *State {
	s := &State{
		Summary:   Summary{Membership: membership},
		accounts:  quota.NewAccounts(),
		streams:   table.New((*stream).Fields),
		older:     table.New((*stream).Fields),
		clients:   table.New((*client).Fields),
		bases:     table.New((*packs.Base).Fields),
		Cursors:   cursors.New(),
		Txns:      txns.New(),
		Topics:    topics.New(),
		producers: table.New((*producer).Fields),
		Groups:    groups.New(),
	}
	s.link()
	return s
}

// LimitCaches sets how many rows of each table are kept decoded, unless that is 0. The simulator makes it few.
func (s *State) LimitCaches(rows int) {
	if rows > 0 {
		s.streams.CacheRows, s.clients.CacheRows = rows, rows
		s.producers.CacheRows, s.bases.CacheRows = rows, rows
		for _, part := range s.parts() {
			part.LimitCache(rows)
		}
	}
}

// Replace makes this state the other one, which must not be used again. The limit on the caches stays.
func (s *State) Replace(other *State) {
	assert.That(!s.IsHalfApplied(), "a snapshot is not installed in the middle of a frame")
	other.LimitCaches(s.streams.CacheRows)
	other.Spending = s.Spending
	other.Spending.HasGap = other.authorship.begun
	*s = *other
	s.link()
}

// Counts is the number of streams that have not ended, and of remembered client IDs.
func (s *State) Counts() (streams, clients int) {
	return int(s.accounts.Total[quota.StreamCount]), s.clients.Count() + int(s.Cold.shelved.named+s.Cold.shelved.issued+s.Cold.shelved.keys)
}

// AddArchived notes that the archive holds a segment with this hash, or zero if it has none. A repeat changes nothing.
func (s *Summary) AddArchived(segment wire.Segment, hash wire.Hash) {
	if segment < s.Archived {
		return
	}
	s.Archived = segment + 1
	if !hash.IsZero() {
		s.Hashes.Add(segment, hash)
	}
}

// editClient charges the user if the client ID is new.
func (s *State) editClient(id table.Key, user string) *client {
	c, created := s.clients.CreateKey(id)
	if created {
		c.account = s.accounts.Open(user)
		s.accounts.Charge(c.account, clientCharge(id.Name))
	}
	return c
}

// retireClient keeps a named ID's row, so that it is never taken for new, and its last number, so that a late retry is not
// called refused.
func (s *State) retireClient(command *wire.RetireClient) {
	id, user := command.Client, command.Owner
	c := s.editClient(table.KeyOf(id), user)
	s.accounts.Refund(c.account, c.charge(id))
	if wire.IsIssued(id) {
		s.clients.Remove(id)
		return
	}
	*c = client{last: c.last, retired: true, account: c.account}
	if command.IsV1() {
		c.last = 0 // As in the checkpoints of that time, since every replica must come to the same state.
	}
	s.accounts.Charge(c.account, c.charge(id))
}

func (s *State) mayKeepMoreResults(account quota.AccountID) bool {
	return quota.ShareLeft(s.accounts.List[account].Used[quota.ExtraResults], s.accounts.Total[quota.ExtraResults], allExtraResults) > 0
}

func (s *State) remember(saving *wire.Append, first wire.Index) {
	if saving.Rider != nil {
		s.applyRider(saving, first)
	}
	if saving.Client != "" {
		result := saved{first, saving.Batches[0].Batch.Offset(), saving.Digest}
		s.rememberResult(s.editClient(table.KeyOf(saving.Client), saving.Owner), saving.Sequence, saving.Keep, result)
	}
}

func (s *State) rememberResult(c *client, sequence wire.Sequence, wanted uint16, result saved) {
	assert.That(sequence == c.last+1 && !c.retired, "a client's appends enter the log once each, in order")
	keep := min(max(int(wanted), wire.MinKeep), wire.MaxKeep)
	if keep > len(c.results) && !s.mayKeepMoreResults(c.account) {
		keep = max(len(c.results), wire.MinKeep)
	}
	extraBefore := c.extraResults()
	c.last, c.usedAt = sequence, s.clock.Age
	c.addResult(c.results[max(0, len(c.results)+1-keep):], result, s.clients.Epoch())
	s.accounts.ChargeOne(c.account, quota.ExtraResults, c.extraResults()-extraBefore)
}

func (s *State) applyHousekeeping(frame wire.Frame, command wire.Command) {
	switch command := command.(type) {
	case *wire.Membership:
		s.Membership = *command
		s.Consents, s.ArchiveTerms = s.Consents.without(command.Removed), s.ArchiveTerms.without(command.Removed)
	case *wire.Runs:
		s.Runs = *command
	case *wire.Disks:
		s.Disks = *command
	case *wire.OpenClient:
		s.Issued++
		s.editClient(table.KeyOf(issuedID(s.Issued, command.Owner)), command.Owner).usedAt = s.clock.Age
	case *wire.RetireClient:
		s.retireClient(command)
	case *wire.IndexBlock:
		s.absorbBlock(command, frame.Address()+wire.Position(command.At))
	case *wire.SetTopic:
		s.setTopic(command)
	case *wire.LoadRows:
		s.Rows().load(command)
	case *wire.ShelveRows:
		s.Rows().shelve(command)
	case *wire.TurnRows:
		s.Rows().turn(command)
	case *wire.ExpireStreams:
		s.Rows().expire(command)
	case *wire.AdoptRows:
		s.adoptRows(command, frame)
	case *wire.MergeRuns:
		s.Cold.merge(command)
	case *wire.Milestone:
		if !command.IsV1() {
			s.clock.Reckon(command.Uptime - s.Milestones.Last().Uptime)
		}
		s.Milestones = s.Milestones.With(*command)
	case *wire.Pack:
		applyPack(s, command, frame)
	case *wire.Erase:
		s.Cleaning.Erasures.Add(*command)
		noteErasure(s, command, frame.Address())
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
		s.authorship.begun = s.authorship.begun || !command.IsV1()
		for _, user := range command.Remove {
			for _, part := range s.parts() {
				part.UserRemoved(user)
			}
		}
	case *wire.Receipt:
		s.receipts.add(*command)
	case *wire.Precedent:
		s.precedents.add(command, frame.LogID())
	case *wire.ChangeCursors:
		noteOutset(s, command.Outset)
		s.applyToParts(command, frame)
	case *wire.ForgetProducer:
		s.forgetProducer(command)
	case *wire.DoubtProducer:
		s.doubtProducer(command)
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
	case *wire.Rehash:
		s.rehash(command)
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
		s.expiredBy = frame.End()
	default:
		s.applyToParts(command, frame)
	}
}

// Expire applies a deletion by the operator's rule.
func (s *Summary) Expire(before wire.Segment) {
	s.Deleted = max(s.Deleted, before)
	s.Cleaning.Expire(before)
}

// Recall is the result of a client's committed append, as a retry is told it.
func (s *State) Recall(id string, sequence wire.Sequence) wire.Result {
	original, remembered := s.findSaved(id, sequence)
	if !remembered {
		return unchecked(id, sequence)
	}
	return wire.Result{Code: wire.OK, Index: original.index, Offset: original.offset, Repeat: true}
}

func unchecked(id string, sequence wire.Sequence) wire.Result {
	return wire.Refusal(wire.Unchecked, "number %d of client %q was used too long ago for its contents to be checked: "+
		"the log holds this append or another under it, and nothing was added", sequence, id)
}

// AnswerRetry answers an append whose sequence number is known to be committed. It says saved only if the digests agree.
func (s *State) AnswerRetry(retry *wire.Append) wire.Result {
	if s.Rows().MayBeShelved(retry.Client) {
		return wire.Refusal(wire.Busy, "client ID %q has just left memory: send this again", retry.Client)
	}
	original, _ := s.findSaved(retry.Client, retry.Sequence)
	if original.digest == 0 {
		return unchecked(retry.Client, retry.Sequence)
	}
	if original.digest != retry.Digest {
		return wire.Refusal(wire.SequenceConflict, "number %d of client %q was saved at index %d with other contents: "+
			"is another process using this client ID?", retry.Sequence, retry.Client, original.index)
	}
	return s.Recall(retry.Client, retry.Sequence)
}

// HoldsRetry reports whether this very append is saved under a client ID that is still in use, and if so gives its result.
func (s *State) HoldsRetry(retry *wire.Append) (result wire.Result, held bool) {
	if c := s.clients.Get(retry.Client); c == nil || c.retired || retry.Sequence > c.last {
		return result, false
	}
	result = s.AnswerRetry(retry)
	return result, result.Code == wire.OK
}

// IsUnused reports whether a client ID is open, and has saved nothing.
func (s *State) IsUnused(id string) bool {
	c := s.clients.Get(id)
	return c != nil && !c.retired && c.last == 0
}

// LastSequence is the last committed number of a named client ID, unless that is retired or not allowed.
func (s *State) LastSequence(id string) (last wire.Sequence, known bool) {
	if wire.CheckName(id) != nil || wire.IsIssued(id) || s.Rows().MayBeShelved(id) {
		return 0, false
	}
	if c := s.clients.Get(id); c != nil {
		return c.last, !c.retired
	}
	return 0, true
}

func (s *State) findSaved(id string, sequence wire.Sequence) (original saved, remembered bool) {
	c := s.clients.Get(id)
	if c == nil || sequence > c.last || c.last-sequence >= wire.Sequence(len(c.results)) {
		return saved{}, false
	}
	return c.results[len(c.results)-1-int(c.last-sequence)], true
}

func issuedID(number uint64, owner string) string {
	return wire.WithOwner(wire.IssuedPrefix+strconv.FormatUint(number, 10), owner)
}
