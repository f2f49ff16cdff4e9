package peer

import (
	"io"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
)

// A relay is trusted less than a replica: there are many, and they stand nearer to the clients. It may pass on only the
// writes of users who have logged in there, and only what those users may do. It proves each login with a wire.Voucher.

// vouch sends a relay's vouchers if there are new ones. It must be called after taking envelopes from the queue and before
// writing them, since a user logs in before making any write.
func (l *link) vouch(connection io.Writer, vouchedFor *uint64) error {
	keyring := l.mesh.Keyring
	carriesWrites := l.lane == wire.DataLane && !l.node.IsRelay()
	if keyring == nil || !carriesWrites || keyring.Logins() == *vouchedFor {
		return nil
	}
	*vouchedFor = keyring.Logins()
	return socket.Write(connection, keyring.Vouchers()...)
}

// vouchedBy is nil for a peer whose writes are taken as they come.
func (m *Mesh) vouchedBy(node wire.NodeID) *security.Vouched {
	if m.Keyring == nil || !node.IsRelay() {
		return nil
	}
	return m.Keyring.NewVouched()
}

// judgeRelayed marks the writes in a relay's envelope that the replica must refuse.
func judgeRelayed(envelope *wire.Envelope, vouched *security.Vouched) {
	forward, ok := envelope.Body.(*wire.Forward)
	if !ok {
		return
	}
	for _, part := range forward.Open(envelope.From).Parts {
		for i := range part.Len() {
			if refusal := refusalOfRelayed(part.Write(i), part.Admission, vouched); refusal != nil {
				part.Refuse(i, refusal)
			}
		}
	}
}

// refusalOfRelayed says Unavailable where an honest client would do well to try another node.
func refusalOfRelayed(write wire.Write, admission wire.Admission, vouched *security.Vouched) *wire.Result {
	if request, ok := write.(*wire.ShardsRequest); ok && request.AsksForDeals() {
		return nil // It acts once in a cluster's life, and chooses nothing.
	}
	if _, isReport := write.(*wire.AuditRequest); isReport {
		return nil // It is marked as the relay's own word, and its rate is bounded.
	}
	author, named := access.Author(write)
	if !named {
		return refuse(wire.Unavailable, "a relay cannot pass that request on: send it to a replica")
	}
	user := vouched.User(wire.UserOfOwner(author))
	if user == nil {
		return refuse(wire.Unavailable, "the relay cannot show that user %.64q has logged in there", author)
	}
	if admission != user.Admission || author != user.Owner { // The leader will take it for the account by which the write was judged.
		return new(access.AccountChanged)
	}
	if refusal := user.Rights().JudgeRelayed(author, write); refusal != nil {
		// An honest relay has judged it, so it has heard of a right that this replica has yet to.
		return refuse(wire.Unavailable, "as far as the relay's replica knows, %s", refusal.Detail)
	}
	return nil
}
