package web

import (
	"fmt"
	"math/rand/v2"
	"net/http"

	"tideline/internal/core/wire"
)

// HTTP has no handshake, so nothing shows a door when a request was sent. One that could destroy something by being late must
// therefore say what its client has seen: an erasure the log's end, a change of settings or an abort its revision, and one of a
// cursor the cursor's generation and position.

// revision is the log's last frame, as clients are given it and send it back.
type revision wire.LogID

func (r revision) String() string { return fmt.Sprintf("%d-%d", uint64(r.Term), uint64(r.End)) }

func asRevision(text string) (r revision, err error) {
	if _, err = fmt.Sscanf(text, "%d-%d", &r.Term, &r.End); err == nil && r.String() != text {
		err = fmt.Errorf("%q is no revision", text)
	}
	return r, err
}

// originAt is for a request that was sent after a frame. No two are taken for one connection's, which a proxy may share.
func originAt(frame wire.LogID) *wire.CallOrigin {
	return &wire.CallOrigin{Connection: rand.Uint64() | 1, Proven: frame, Arrived: frame}
}

// refuseRevision is for a request that something has overtaken since its revision.
func refuseRevision(detail string) error {
	return &problem{status: http.StatusPreconditionFailed, Outcome: refused, Reason: wire.Overtaken.String(), Detail: detail}
}
