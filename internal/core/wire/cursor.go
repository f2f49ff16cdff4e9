package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	tagChangeCursorsV1 = 171 // Its cursors have no Since or Selection. It is no longer written.
	tagChangeCursors   = 211
	tagCursorRequest   = 172
)

const (
	// MaxMoves bounds the cursors that one append moves.
	MaxMoves = 64
	// MaxShards bounds the cursors of one group, and so how many of its workers are busy at once.
	MaxShards = 64
	// MaxWorkerBytes bounds the name of a group's worker.
	MaxWorkerBytes = 64
	// LeastLease and LongestLease bound how long a silent worker keeps its shards.
	LeastLease, LongestLease = 100 * time.Millisecond, time.Hour

	cursorFraming = 48
)

// Generation changes whenever a cursor is created, set or given to another worker. No two such changes in one log get
// the same one, so nothing that was learned of a cursor before the change can pass for current. 0 means no cursor.
type Generation uint64

// Cursor is a named place in the log. Whoever uses it has dealt with their entries before Position.
type Cursor struct {
	Name       string
	Generation Generation
	Position   Index
	// Since, unless it is 0, is where the log ended when the cursor was put at the oldest entry. What was gone by then is no loss to it.
	Since Position
	// Selection, unless it is 0, is the only one whose readers may move it.
	Selection Selection

	// The rest is set only for a shard of a group.
	Shards uint8         // How many the group has.
	Worker string        // Who holds this one, if anybody.
	Lease  time.Duration // How long that worker may stay silent.
}

// Selection is a digest of the streams that a read asks for. It is never 0.
type Selection uint64

// AnySelection is for a move that is meant to bind nothing. Every digest is odd, and so is not this.
const AnySelection Selection = 0xa57c_31d9_6e04_b8f2

// Selection ignores the order of the names, and the shard. A bare name counts as its topic, which takes its place once that grows.
func (r *ReadRequest) Selection() Selection {
	names := slices.Clone(r.Streams)
	for i, addressing := range r.Addressing {
		if addressing == AsBareName || addressing == AsTopic {
			names[i] += "\x01"
		}
	}
	slices.Sort(names)
	digest := sha256.Sum256([]byte(strings.Join(append(slices.Compact(names), r.Filter.Prefix), "\x00")))
	return Selection(binary.LittleEndian.Uint64(digest[:]) | 1)
}

// CheckSelection says why a reader of these streams may not use the cursor, if it may not.
func (cursor *Cursor) CheckSelection(selection Selection) error {
	if cursor.Selection == 0 || cursor.Selection == selection {
		return nil
	}
	return fmt.Errorf("cursor %q keeps the place in other streams than these: select the same, or set the cursor to change them", cursor.Name)
}

// ShardCursor names the cursor of one of a group's shards.
func ShardCursor(group string, shard int) string { return group + "#" + strconv.Itoa(shard) }

// ShardOfCursor undoes ShardCursor. It is 0 for a cursor that has no shards.
func ShardOfCursor(name string, shards uint8) uint8 {
	if shards == 0 {
		return 0
	}
	shard, _ := strconv.Atoi(name[strings.LastIndex(name, "#")+1:]) // Only a claim gives a cursor shards, and that names it so.
	return uint8(shard)
}

// GroupOfCursor is the group for one of whose shards ShardCursor can make the name, or else the name.
func GroupOfCursor(name string) string {
	group, shard := name[:max(strings.LastIndex(name, "#"), 0)], ShardOfCursor(name, MaxShards)
	if shard < MaxShards && ShardCursor(group, int(shard)) == name {
		return group
	}
	return name
}

// ShardCursors names all of a group's cursors, in order.
func ShardCursors(group string, shards int) []string {
	names := make([]string, shards)
	for shard := range names {
		names[shard] = ShardCursor(group, shard)
	}
	return names
}

// Move advances a cursor, provided that it has this generation and stands at From.
type Move struct {
	Cursor     string
	Generation Generation
	From, To   Index
	// Selection binds the cursor in the same step, and only a bound one may be moved with 0. Moves were stored without it, so see codeSelections.
	Selection Selection
}

// Make takes a move that has been allowed.
func (cursor *Cursor) Make(move Move) {
	if cursor.Position = move.To; move.Selection != AnySelection {
		cursor.Selection = cmp.Or(cursor.Selection, move.Selection)
	}
}

func codeSelections(c *Codec, moves []Move) {
	for i := range moves {
		Uint(c, &moves[i].Selection)
	}
}

func movesBytes(moves []Move) (size int) {
	for _, move := range moves {
		size += cursorFraming + len(move.Cursor)
	}
	return size
}

func checkMoves(moves []Move) error {
	if len(moves) == 0 || len(moves) > MaxMoves {
		return fmt.Errorf("one request moves from 1 to %d cursors, and not %d", MaxMoves, len(moves))
	}
	for i, move := range moves {
		switch err := CheckName(move.Cursor); {
		case err != nil:
			return fmt.Errorf("cursor: %w", err)
		case move.Generation == 0:
			return fmt.Errorf("the move of cursor %q lacks the cursor's generation: create or read the cursor first", move.Cursor)
		case move.To < move.From:
			return fmt.Errorf("cursor %q cannot move back from %d to %d: set it instead", move.Cursor, move.From, move.To)
		case slices.ContainsFunc(moves[:i], func(earlier Move) bool { return earlier.Cursor == move.Cursor }):
			return fmt.Errorf("cursor %q is moved twice", move.Cursor)
		}
	}
	return nil
}

// CursorAction is what a CursorRequest does.
type CursorAction uint8

const (
	// MoveCursors makes Moves, as an append with no entries would.
	MoveCursors CursorAction = iota
	// SetCursor puts the cursor at Position, if it has Generation. With generation 0 it creates the cursor.
	// Result.Sequence is the new generation.
	SetCursor
	// DeleteCursor removes the cursor, if it has Generation.
	DeleteCursor
	// ClaimShards renews the worker's Lease, and gives it its share of the group Name. Cursors that the group lacks are
	// created at Position. The worker learns what it holds by reading the cursors.
	ClaimShards
	// ReleaseShards frees the worker's shards at once.
	ReleaseShards
	// BindCursor gives the cursor a Selection, if it has Generation, and neither it nor its group has another. SetCursor undoes that.
	BindCursor
)

// CursorRequest changes cursors without appending anything.
type CursorRequest struct {
	Route
	Ticket Ticket
	Action CursorAction
	Cursor
	Moves []Move
	// IfPosition, unless it is nil, is where the cursor must stand for SetCursor or DeleteCursor.
	IfPosition *Index
	Owner      string // The user who asks, if there is security. The session sets it.
}

// Names are the cursors that a request which has passed Check may change.
func (r *CursorRequest) Names() (names []string) {
	switch r.Action {
	case MoveCursors:
		for _, move := range r.Moves {
			names = append(names, move.Cursor)
		}
		return names
	case ClaimShards, ReleaseShards:
		return ShardCursors(r.Name, int(r.Shards))
	}
	return []string{r.Name}
}

// Rows is the most cursors that the request changes.
func (r *CursorRequest) Rows() int { return max(1, len(r.Moves), int(r.Shards)) }

// Size is about how much memory the request takes.
func (r *CursorRequest) Size() int { return r.Cursor.Size() + len(r.Owner) + movesBytes(r.Moves) }

// Check says what is wrong with the request's form, if anything.
func (r *CursorRequest) Check() error {
	switch {
	case r.Owner != "" && CheckOwner(r.Owner) != nil:
		return errors.New("the cursor's owner is not a user")
	case r.Action == MoveCursors:
		return checkMoves(r.Moves)
	case r.Action == SetCursor, r.Action == DeleteCursor, r.Action == BindCursor:
		if err := CheckName(r.Name); err != nil {
			return fmt.Errorf("cursor: %w", err)
		}
		return nil
	case r.Action > ReleaseShards:
		return errors.New("unknown action on a cursor")
	case r.Shards == 0 || r.Shards > MaxShards:
		return fmt.Errorf("a group has from 1 to %d shards", MaxShards)
	case len(r.Worker) > MaxWorkerBytes || CheckName(r.Worker) != nil:
		return fmt.Errorf("a worker's name has from 1 to %d bytes of UTF-8, without control characters", MaxWorkerBytes)
	case r.Action == ClaimShards && (r.Lease < LeastLease || r.Lease > LongestLease):
		return fmt.Errorf("a lease lasts from %v to %v, and not %v", LeastLease, LongestLease, r.Lease)
	}
	if err := cmp.Or(CheckName(r.Name), CheckName(ShardCursor(r.Name, MaxShards))); err != nil {
		return fmt.Errorf("a group's name, with its shards' numbers: %w", err)
	}
	return nil
}

// ChangeCursors is the command that replaces some cursors. One with generation 0 is removed.
type ChangeCursors struct {
	Cursors []Cursor
	Owner   string // The user who is charged for those that are new.
	Outset  Outset // Zero unless one of them is put at the oldest entry, or there are none.
	v1      bool
}

// Outset is how much the operator's rule had deleted when the log ended at a position, which is some cursor's Since.
type Outset struct {
	At       Position
	Expired  Segment
	HasPacks bool // So entries may have outlived their segments.
}

// Fields lists the outset's fields for a codec.
func (o *Outset) Fields(c *Codec) {
	Uint(c, &o.At)
	Uint(c, &o.Expired)
	c.Bool(&o.HasPacks)
}

// Size is no less than the cursor's encoding.
func (cursor *Cursor) Size() int {
	return cursorFraming + 2*binary.MaxVarintLen64 + len(cursor.Name) + len(cursor.Worker)
}

func (change *ChangeCursors) commandTag() uint8 {
	if change.v1 {
		return tagChangeCursorsV1
	}
	return tagChangeCursors
}

func (*CursorRequest) messageTag() uint8 { return tagCursorRequest }

func (cursor *Cursor) Fields(c *Codec) {
	c.Text(&cursor.Name)
	cursor.FieldsButName(c)
}

// FieldsButName is for where the name is stored already.
func (cursor *Cursor) FieldsButName(c *Codec) {
	if cursor.fieldsV1(c); c.Since(6) {
		Uint(c, &cursor.Since)
		Uint(c, &cursor.Selection)
	}
}

func (cursor *Cursor) fieldsV1(c *Codec) {
	Uint(c, &cursor.Generation)
	Uint(c, &cursor.Position)
	Uint(c, &cursor.Shards)
	c.Text(&cursor.Worker)
	Int(c, &cursor.Lease)
}

func (m *Move) Fields(c *Codec) {
	c.Text(&m.Cursor)
	Uint(c, &m.Generation)
	Uint(c, &m.From)
	Uint(c, &m.To)
}

func (r *CursorRequest) Fields(c *Codec) {
	r.code(c)
	r.Ticket.Fields(c)
	Uint(c, &r.Action)
	r.Cursor.Fields(c)
	List(c, &r.Moves)
	codeSelections(c, r.Moves)
	optional(c, &r.IfPosition)
	c.Text(&r.Owner)
}

func (i *Index) Fields(c *Codec) { Uint(c, i) }

func (change *ChangeCursors) Fields(c *Codec) {
	if change.v1 {
		Each(c, &change.Cursors, func(c *Codec, cursor *Cursor) {
			c.Text(&cursor.Name)
			cursor.fieldsV1(c)
		})
	} else {
		List(c, &change.Cursors)
		change.Outset.Fields(c)
	}
	c.Text(&change.Owner)
}
