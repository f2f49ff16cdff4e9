package wire

import (
	"errors"
	"slices"
)

// tagAppendWithRider is followed by an append's usual fields, and then by its rider.
const tagAppendWithRider = 170

// Rider is what an append changes besides its streams. It is a condition of the append, and takes effect with it.
// It has moves or a transaction.
type Rider struct {
	Moves []Move
	Txn   *TxnRider
}

// Size is no less than the rider takes in a frame. It is 0 for nil.
func (r *Rider) Size() int {
	switch {
	case r == nil:
		return 0
	case r.Txn != nil:
		return 2*txnFraming + len(r.Txn.Name) + movesBytes(r.Moves) // A staged batch is logged as a ChangeTxn, which this covers.
	}
	return movesBytes(r.Moves)
}

// Rows is how many rows of the state the rider changes.
func (r *Rider) Rows() int {
	if r == nil {
		return 0
	}
	return max(len(r.Moves), 1)
}

// Stages reports whether the append's batch is to wait in a transaction.
func (r *AppendRequest) Stages() bool { return r.ToTopic && r.Rider != nil }

func (r *AppendRequest) checkRider() error {
	switch rider := r.Rider; {
	case rider.Txn == nil && !r.ToTopic:
		return checkMoves(rider.Moves)
	case r.IsPiece():
		return errors.New("only the leader publishes a transaction in pieces")
	case rider.Txn == nil || len(rider.Moves)+len(r.Conditions)+len(r.Targets) > 0 || r.Client != "":
		return errors.New("an append to a topic moves no cursor, and one in a transaction has no condition, target or client ID")
	}
	return r.Rider.Txn.checkName()
}

// weighRider ends the check of an append that has one, given the size of its records once expanded.
func (r *AppendRequest) weighRider(contents *contentDigest, expanded int) {
	if r.Rider.Txn != nil {
		r.Rider.Txn.Weight = uint32(max(expanded, EstimateSize(&Append{Batches: r.Batches})))
	} else {
		contents.addBytes(Marshal(nil, r.Rider))
	}
}

func (r *Rider) Fields(c *Codec) {
	List(c, &r.Moves)
	hasTxn, binds := r.Txn != nil, slices.ContainsFunc(r.Moves, func(move Move) bool { return move.Selection != 0 })
	c.Flags(&hasTxn, &binds)
	if codeIf(c, &r.Txn, hasTxn); binds {
		codeSelections(c, r.Moves)
	}
}

// optional codes a flag, and then the value if there is one.
func optional[T any, P interface {
	*T
	Value
}](c *Codec, field *P) {
	isPresent := *field != nil
	c.Bool(&isPresent)
	codeIf(c, field, isPresent)
}

// codeIf is optional, where the flag has been coded already.
func codeIf[T any, P interface {
	*T
	Value
}](c *Codec, field *P, isPresent bool) {
	if c.decoding {
		if *field = nil; isPresent {
			*field = new(T)
		}
	}
	if isPresent {
		(*field).Fields(c)
	}
}
