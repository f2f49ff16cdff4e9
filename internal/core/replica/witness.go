package replica

import (
	"fmt"
	"math/bits"
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// This file makes witnesses of clients: see raft/recovery_witness.go.

// proofSpacing is the least time between the proofs that one session gets, for each session that this node has. So a node
// sends at most 5,000 a second. With few clients nearly every answer has one, and with thousands some client gets each commit.
const proofSpacing = 200 * time.Microsecond

// witness is what a session has been given to prove.
type witness struct {
	wantsProofs bool
	owed        bool // It has been told of a commit since its last proof.
	proved      wire.LogID
	nextProofAt time.Duration
	// showedFalseProof is for the pong that answers its ping.
	showedFalseProof bool
}

// offerProof puts a proof ahead of a reply, if one is due. It never sends one alone, so that it costs no packet.
func (r *Replica) offerProof(s *session, connection Connection, reply wire.Message) {
	s.owed = s.owed || tellsOfCommit(reply)
	// A history can only fork in a new term, and the client must see that before any reply from it.
	isDue := r.now >= s.nextProofAt || r.node.Term() != s.proved.Term
	if !s.owed || !isDue {
		return
	}
	s.owed = false
	proof := r.node.Proofs.Latest()
	if proof.Commit() == s.proved {
		return
	}
	s.proved = proof.Commit()
	s.nextProofAt = r.now + time.Duration(len(r.sessions))*proofSpacing
	r.replies = append(r.replies, ToClient{Connection: connection, Message: &wire.Committed{Proof: proof}})
}

// excuses lists sessions that need no preface for now. To look at a session takes three misses in the processor's cache, which for
// each answer was an eighth of the leader's turn. Connections are numbered in order, so few share a place.
type excuses struct {
	term     wire.Term
	founding wire.Founding
	places   []excuse // Their number is 0 or a power of two.
}

type excuse struct {
	connection Connection
	until      time.Duration
}

func (e *excuses) placeOf(connection Connection) *excuse {
	return &e.places[int(connection)&(len(e.places)-1)]
}

func (e *excuses) withdraw(connection Connection) {
	if len(e.places) > 0 {
		*e.placeOf(connection) = excuse{}
	}
}

// prefaceAll is preface for the senders of some writes that have one result.
func (r *Replica) prefaceAll(senders []wire.Sender, result *wire.Result) {
	e, term, founding := &r.excuses, r.node.Term(), r.node.Founding()
	if e.term != term || e.founding != founding || len(e.places) <= len(r.sessions) {
		*e = excuses{term, founding, make([]excuse, 2<<bits.Len(uint(len(r.sessions))))}
	}
	for _, sender := range senders {
		connection := Connection(sender.Connection)
		place := e.placeOf(connection)
		if place.connection == connection && r.now < place.until {
			continue
		}
		r.preface(connection, result)
		if s := r.sessions[connection]; s == nil || !s.wantsProofs {
			*place = excuse{connection, never}
		} else if s.owed && s.toldFounding == founding {
			*place = excuse{connection, s.nextProofAt}
		}
	}
}

// tellsOfCommit leaves out pongs and the like. A client that merely called on a replica with a lost history has seen nothing
// of it, and should not be turned away for it.
func tellsOfCommit(reply wire.Message) bool {
	switch reply := reply.(type) {
	case *wire.Result:
		return reply.Code.Saved()
	case *wire.Entries, *wire.End:
		return true
	}
	return false
}

// hearWitness takes in the proof in a ping, and turns the client away if that is of another history. This replica may be the one
// with the lost history, but the client gives up only once most replicas agree.
func (r *Replica) hearWitness(connection Connection, proof wire.CommitProof) {
	testimony := r.node.Proofs.HearWitness(proof)
	r.sessions[connection].showedFalseProof = testimony == raft.False
	if testimony == raft.Forked {
		r.reject(connection, wire.WrongCluster, fmt.Sprintf("entries have been lost: this client was told that the log is "+
			"committed to %v, and this replica has committed other entries there. The cluster resumed while a disk was rolled "+
			"back. Check what the client has saved and read, and then start it afresh. See 'A forked replica' in the runbook",
			proof.Commit()))
	}
}
