package client

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Cursor is a named place in the log, which the log itself keeps. One index is a place in any set of streams, so a cursor
// serves any Query. To use one takes the groups right to its name.
type Cursor struct {
	Name     string `json:"name"`
	Position uint64 `json:"position"` // The index to go on from.
	// Generation changes when the cursor is created, set or given to another worker, and never comes back.
	Generation uint64 `json:"generation"`
	Lag        uint64 `json:"lag"` // The entries of the whole log from Position on.

	Shards int    `json:"shards,omitempty"` // If it is a shard of a group, how many that has,
	Worker string `json:"worker,omitempty"` // and who last claimed this one.
}

// Move advances a cursor, provided that it is still at From, in this generation. Otherwise it fails with ErrCursorChanged.
type Move struct {
	Cursor     string
	Generation uint64
	From, To   uint64
	// Selection says which streams were read. The first move binds the cursor to them, so that a worker with other streams cannot
	// skip entries. It is required until then.
	Selection Selection
}

// Selection stands for the streams that a Query reads.
type Selection uint64

// AnySelection is for a program that handles several queries under one cursor. Its moves bind nothing, and are not checked.
const AnySelection = Selection(wire.AnySelection)

// Selection is the same for all queries that read the same streams.
func (q Query) Selection() Selection { return Selection(q.encode().Selection()) }

// MoveTo is the move from where the cursor is.
func (c Cursor) MoveTo(position uint64) Move {
	return Move{Cursor: c.Name, Generation: c.Generation, From: c.Position, To: position}
}

// For gives the move a Selection.
func (m Move) For(selection Selection) Move {
	m.Selection = selection
	return m
}

func encodeMoves(moves []Move) (encoded []wire.Move) {
	for _, move := range moves {
		encoded = append(encoded, wire.Move{
			Cursor: move.Cursor, Generation: wire.Generation(move.Generation), From: wire.Index(move.From), To: wire.Index(move.To),
			Selection: wire.Selection(move.Selection),
		})
	}
	return encoded
}

func cursorsOf(catalog *wire.Catalog) (cursors []Cursor, _ error) {
	for _, cursor := range catalog.Cursors {
		cursors = append(cursors, cursorOf(cursor, catalog))
	}
	return cursors, nil
}

func cursorOf(cursor wire.Cursor, catalog *wire.Catalog) Cursor {
	return Cursor{
		Name: cursor.Name, Position: uint64(cursor.Position), Generation: uint64(cursor.Generation),
		Lag: catalog.Rescues.Between(cursor.Position, catalog.Entries), Shards: int(cursor.Shards), Worker: cursor.Worker,
	}
}

func errNoCursor(name string) error {
	return &Error{Detail: fmt.Sprintf("there is no cursor %q", name), reason: ErrNoCursor}
}

// Cursors yields the cursors that the user may use.
func (c *Client) Cursors(ctx context.Context) iter.Seq2[Cursor, error] {
	return listPages(ctx, c, wire.CatalogRequest{ListCursors: true}, cursorsOf)
}

// Cursor reads one linearizably, or fails with ErrNoCursor.
func (c *Client) Cursor(ctx context.Context, name string) (Cursor, error) {
	found, err := c.cursors(ctx, name)
	if err != nil {
		return Cursor{}, err
	}
	if found[0].Generation == 0 {
		return Cursor{}, errNoCursor(name)
	}
	return found[0], nil
}

// cursors gives generation 0 to those that do not exist.
func (c *Client) cursors(ctx context.Context, names ...string) ([]Cursor, error) {
	catalog, err := c.catalog(ctx, wire.CatalogRequest{Cursors: names})
	if err != nil {
		return nil, err
	}
	return cursorsOf(catalog)
}

// SetCursor creates a cursor, or puts one anywhere in the log. Any move that was based on its old place then fails.
// The result has its Name, Position and new Generation.
func (c *Client) SetCursor(ctx context.Context, name string, position uint64) (Cursor, error) {
	ctx, cancel := c.shareTimeout(ctx)
	defer cancel()
	for {
		found, err := c.cursors(ctx, name)
		if err != nil {
			return Cursor{}, err
		}
		if set, err := c.replaceCursor(ctx, wire.SetCursor, found[0], position); !errors.Is(err, ErrCursorChanged) {
			return set, err
		}
	}
}

// DeleteCursor removes one, or fails with ErrNoCursor.
func (c *Client) DeleteCursor(ctx context.Context, name string) error {
	ctx, cancel := c.shareTimeout(ctx)
	defer cancel()
	for {
		found, err := c.Cursor(ctx, name)
		if err != nil {
			return err
		}
		if _, err := c.replaceCursor(ctx, wire.DeleteCursor, found, 0); !errors.Is(err, ErrCursorChanged) {
			return err
		}
	}
}

// replaceCursor names the generation that it replaces, so that a try which arrives late cannot undo what workers have done since.
func (c *Client) replaceCursor(ctx context.Context, action wire.CursorAction, old Cursor, position uint64) (Cursor, error) {
	call := &caller.Call{Request: &wire.CursorRequest{
		Action: action, Cursor: wire.Cursor{Name: old.Name, Generation: wire.Generation(old.Generation), Position: wire.Index(position)},
	}}
	if err := c.do(ctx, call); err != nil {
		return Cursor{}, err
	}
	return Cursor{Name: old.Name, Position: position, Generation: uint64(call.Outcome.Result.Sequence)}, nil
}

// onlyMoves reports whether the batch is for moveCursors. The log numbers only appends that have entries.
func (b *Batch) onlyMoves() bool {
	return len(b.Moves) > 0 && len(b.Records) == 0 && len(b.If) == 0 && b.Sequence == 0
}

func (c *Client) moveCursors(ctx context.Context, moves []Move) error {
	request := &wire.CursorRequest{Action: wire.MoveCursors, Moves: encodeMoves(moves)}
	if err := request.Check(); err != nil {
		return &Error{Detail: err.Error(), reason: ErrInvalid}
	}
	return c.do(ctx, &caller.Call{Request: request})
}
