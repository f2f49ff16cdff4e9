package caller

import "tideline/internal/core/wire"

// This file keeps the client's proof of the latest commit that it was told of. See Config.Witness.

// proved takes in a proof, which comes ahead of the replies that it covers. If it is of another history than the one that this
// client has seen, those replies must not be believed. The client cannot tell which proof is true, so it hangs up, and the
// next replica that it pings decides: it turns the client away, or says that the old proof is false.
func (c *Caller) proved(p *peer, proof wire.CommitProof) {
	switch {
	case proof.Contradicts(c.proof):
		c.lose(p, "its log differs from the one that this client was told of, so entries may have been lost")
	case proof.Supersedes(c.proof):
		c.proof = proof
	}
}

// dropFalseProof takes only a replica's word, since it will have been a relay that gave the false proof.
func (c *Caller) dropFalseProof(p *peer, pong *wire.Pong) {
	if pong.FalseProof && !p.node.IsRelay() {
		c.proof = ""
	}
}
