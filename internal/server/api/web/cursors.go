package web

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

const defaultLease = 10 * time.Second

type cursorReply struct {
	Name       string          `json:"name"`
	Position   wire.Index      `json:"position"`
	Generation wire.Generation `json:"generation"`
	Lag        wire.Index      `json:"lag"`
	Shards     uint8           `json:"shards,omitempty"`
	Worker     string          `json:"worker,omitempty"`
	stored     wire.Cursor
}

// move has pointers so that a field which was left out is not taken for 0.
type move struct {
	Cursor     string          `json:"cursor"`
	Generation wire.Generation `json:"generation"`
	From       *wire.Index     `json:"from"`
	To         *wire.Index     `json:"to"`
	// Selection is set until the cursor is bound to one.
	Selection string `json:"selection,omitempty"`
}

func encodeMoves(moves []move) (encoded []wire.Move, _ error) {
	for _, m := range moves {
		if m.From == nil || m.To == nil {
			return nil, refuse(wire.Invalid, "the move of cursor %.255q needs from and to", m.Cursor)
		}
		selection, err := asNumber(cmp.Or(m.Selection, "0"))
		if m.Selection == "any" {
			selection = uint64(wire.AnySelection)
		} else if err != nil {
			return nil, refuse(wire.Invalid, "the selection of cursor %.255q must be as a read gave it, or \"any\"", m.Cursor)
		}
		encoded = append(encoded, wire.Move{Cursor: m.Cursor, Generation: m.Generation, From: *m.From, To: *m.To, Selection: wire.Selection(selection)})
	}
	return encoded, nil
}

func cursorsOf(catalog *wire.Catalog) []cursorReply {
	cursors := []cursorReply{}
	for _, c := range catalog.Cursors {
		cursors = append(cursors, cursorReply{c.Name, c.Position, c.Generation, wire.Index(catalog.Rescues.Between(c.Position, catalog.Entries)), c.Shards, c.Worker, c})
	}
	return cursors
}

func (v *visit) catalog(request wire.CatalogRequest) (*wire.Catalog, error) {
	var e exchange
	request.Linearizable = true
	e.Request = &request
	if err := v.carry(&e); err != nil {
		return nil, err
	}
	catalog := e.Outcome.Reply.(*wire.Catalog)
	return catalog, v.hold(catalog.Size())
}

func (v *visit) cursor(name string) (cursorReply, error) {
	catalog, err := v.catalog(wire.CatalogRequest{Cursors: []string{name}})
	if err != nil {
		return cursorReply{}, err
	}
	if catalog.Cursors[0].Generation == 0 {
		return cursorReply{}, &problem{status: http.StatusNotFound, Outcome: refused, Reason: "no_cursor",
			Detail: "there is no such cursor: create it with PUT /v1/cursors/{name}"}
	}
	return cursorsOf(catalog)[0], nil
}

func (v *visit) listCursors() error {
	page, err := v.catalog(wire.CatalogRequest{ListCursors: true, From: orZero(optional(v, "page", asNumber))})
	if err != nil {
		return err
	}
	return v.reply(struct {
		Cursors []cursorReply `json:"cursors"`
		Next    uint64        `json:"next_page,omitempty"`
	}{cursorsOf(page), page.Next})
}

func (v *visit) describeCursor() error {
	cursor, err := v.cursor(v.request.PathValue("name"))
	if err != nil {
		return err
	}
	return v.reply(cursor)
}

func (v *visit) setCursor() error {
	position := optional(v, "position", asNumber)
	if position == nil {
		v.note(errors.New("position is required: the index to go on from"))
	}
	return v.replaceCursor(wire.SetCursor, wire.Index(orZero(position)))
}

func (v *visit) deleteCursor() error { return v.replaceCursor(wire.DeleteCursor, 0) }

// replaceCursor needs the generation and the position that it replaces, so that a request which arrives late does nothing.
func (v *visit) replaceCursor(action wire.CursorAction, position wire.Index) error {
	generation, ifPosition := optional(v, "if_generation", asNumber), optional(v, "if_position", asPositionOrAny)
	request := &wire.CursorRequest{Action: action, IfPosition: orZero(ifPosition), Cursor: wire.Cursor{
		Name: v.request.PathValue("name"), Generation: wire.Generation(orZero(generation)), Position: position,
	}}
	if request.Generation == 0 && action == wire.DeleteCursor || request.Generation != 0 && ifPosition == nil {
		v.note(errors.New("to change a cursor, give its present if_generation and if_position, " +
			"so that a late copy of this request cannot undo later moves: if_position=any overrides those"))
	}
	outcome, err := v.changeCursors(request)
	if err != nil {
		return err
	}
	return v.reply(struct {
		Outcome    string        `json:"outcome"`
		Generation wire.Sequence `json:"generation,omitempty"`
	}{saved, outcome.Result.Sequence})
}

func asPositionOrAny(text string) (*wire.Index, error) {
	if text == "any" {
		return nil, nil
	}
	position, err := asNumber(text)
	return new(wire.Index(position)), err
}

func (v *visit) changeCursors(request *wire.CursorRequest) (*caller.Outcome, error) {
	var e exchange
	if err := v.understood(); err != nil {
		return &e.Outcome, err
	}
	if err := request.Check(); err != nil {
		return &e.Outcome, refuse(wire.Invalid, "%v", err)
	}
	if e.Request = request; v.LatestFrame != nil {
		e.Origin = originAt(v.LatestFrame())
	}
	return &e.Outcome, v.carry(&e)
}

// saveMoves takes an append that has no entries.
func (v *visit) saveMoves(request *appendRequest) error {
	if len(request.If) > 0 || request.Client != "" || request.Sequence != 0 || request.Remember != 0 {
		return refuse(wire.Invalid, "moves without entries take no conditions, client, sequence or Idempotency-Key")
	}
	moves, err := encodeMoves(request.Moves)
	if err == nil {
		_, err = v.changeCursors(&wire.CursorRequest{Action: wire.MoveCursors, Moves: moves})
	}
	if err != nil {
		return err
	}
	return v.reply(map[string]string{"outcome": saved})
}

func (v *visit) shardsRequest(action wire.CursorAction) *wire.CursorRequest {
	return &wire.CursorRequest{Action: action, Cursor: wire.Cursor{
		Name: v.request.PathValue("group"), Worker: v.request.PathValue("worker"),
		Shards: uint8(min(orZero(optional(v, "shards", asNumber)), math.MaxUint8)),
	}}
}

func (v *visit) claimShards() error {
	request := v.shardsRequest(wire.ClaimShards)
	request.Lease = *cmp.Or(optional(v, "lease", time.ParseDuration), new(defaultLease))
	request.Position = wire.Index(orZero(optional(v, "position", asNumber)))
	if _, err := v.changeCursors(request); err != nil {
		return err
	}
	catalog, err := v.catalog(wire.CatalogRequest{Cursors: request.Names()})
	if err != nil {
		return inDoubt("the claim is saved, but its cursors could not be read: " + problemOf(err).Detail)
	}
	own := slices.DeleteFunc(cursorsOf(catalog), func(cursor cursorReply) bool { return cursor.Worker != request.Worker })
	return v.reply(map[string]any{"outcome": saved, "cursors": own})
}

func (v *visit) releaseShards() error {
	if _, err := v.changeCursors(v.shardsRequest(wire.ReleaseShards)); err != nil {
		return err
	}
	return v.reply(map[string]string{"outcome": saved})
}

// startAtCursor takes the last of a read's parameters. It keeps the read to the cursor's shard, if that is of a group.
// The move that it returns lacks only its To, and is nil if no cursor was named.
func (v *visit) startAtCursor(request *wire.ReadRequest) (*move, error) {
	name := optional(v, "cursor", asText)
	if name == nil {
		return nil, nil
	}
	if request.Origin != wire.FromOldest {
		v.note(errors.New("a read from a cursor has no other start"))
	}
	cursor, err := v.cursor(*name)
	if err != nil {
		return nil, err
	}
	if cursor.Position > 0 {
		request.Origin, request.From = wire.FromIndex, uint64(cursor.Position)
	}
	if request.Since = cursor.stored.Since; cursor.Position == 0 {
		request.Since, request.Linearizable = cmp.Or(request.Since, wire.SinceNow), true
	}
	if request.SkipRemoved {
		request.Since = 0
	}
	request.SkipRemoved = request.SkipRemoved || request.Since != 0 // See untilOvertaken.
	request.Filter.Shard, request.Filter.Shards = wire.ShardOfCursor(cursor.Name, cursor.Shards), cursor.Shards
	moved := &move{Cursor: cursor.Name, Generation: cursor.Generation, From: &cursor.Position}
	if cursor.stored.Selection == 0 {
		moved.Selection = strconv.FormatUint(uint64(request.Selection()), 10)
	} else if err := cursor.stored.CheckSelection(request.Selection()); err != nil {
		return nil, refuse(wire.Invalid, "%v", err)
	}
	return moved, nil
}

func (v *visit) listStreams() error {
	page, err := v.catalog(wire.CatalogRequest{
		ListStreams: true, Prefix: orZero(optional(v, "prefix", asText)), FromName: orZero(optional(v, "page", asText)),
	})
	if err != nil {
		return err
	}
	offsets := map[string]wire.Offset{}
	for _, stream := range page.Topics {
		offsets[stream.Name] = stream.Ends[0]
	}
	return v.reply(struct {
		Offsets map[string]wire.Offset `json:"next_offsets"`
		Next    string                 `json:"next_page,omitempty"`
	}{offsets, page.NextName})
}
