package caller

import (
	"testing"

	"tideline/internal/core/wire"
)

func proofOf(commit wire.LogID, termStarts ...wire.TermStart) wire.CommitProof {
	return wire.ProofKey{1}.Prove(7, &wire.LogSummary{Last: commit, Commit: commit, TermStarts: termStarts})
}

// dialledWitness is a caller that has begun to call on a node, and the link to that node.
func dialledWitness(node wire.NodeID) (*Caller, Link) {
	c := New(Config{Seeds: []string{addrOf(node)}, Witness: true}, [2]uint64{1, 1})
	c.Submit(0, &Call{Request: &wire.StatusRequest{}})
	link := c.Flush(0).Dials[0].Link
	c.Received(0, link, &wire.Welcome{Cluster: 7, Node: node})
	return c, link
}

// A relay cannot check proofs, so only the client can see that it is being served from another history.
func TestAWitnessBelievesNoNodeWithAnotherHistory(t *testing.T) {
	c, link := dialledWitness(wire.FirstRelay)
	seen := proofOf(wire.LogID{Term: 1, End: 900}, wire.TermStart{Term: 1})
	c.Received(0, link, &wire.Committed{Proof: seen})
	forked := proofOf(wire.LogID{Term: 70, End: 1000}, wire.TermStart{Term: 1}, wire.TermStart{Term: 70, Start: 800})
	c.Received(0, link, &wire.Committed{Proof: forked})
	if c.proof != seen || c.peerOn(link) != nil {
		t.Errorf("it keeps the proof of %v, and still has its link: %t", c.proof.Commit(), c.peerOn(link) != nil)
	}
}

func TestOnlyAReplicaCanMakeAWitnessDropItsProof(t *testing.T) {
	for _, node := range []wire.NodeID{1, wire.FirstRelay} {
		c, link := dialledWitness(node)
		c.Received(0, link, &wire.Committed{Proof: proofOf(wire.LogID{Term: 1, End: 900}, wire.TermStart{Term: 1})})
		c.Received(0, link, &wire.Pong{ID: 1, FalseProof: true})
		if kept := c.proof != ""; kept != node.IsRelay() {
			t.Errorf("on the word of node %d, the proof is kept: %t", node, kept)
		}
	}
}

func TestAClientKeepsToTheLogThatItMetFirst(t *testing.T) {
	for _, founding := range []wire.Founding{0, 500, 900} {
		c, link := dialledWitness(1)
		c.Received(0, link, &wire.Pong{ID: 1, Leader: 1, Founding: 500})
		c.Received(0, link, &wire.Pong{Leader: 1, Founding: founding})
		if isTurnedAway := c.peers[0].rejection != nil; isTurnedAway != (founding == 900) {
			t.Errorf("at a node of founding %d, it is turned away: %t", founding, isTurnedAway)
		}
	}
}
