package web

import (
	"net/http"
	"net/netip"
)

// audience is who may use a route.
type audience uint8

const (
	anyone audience = iota // For probes, and for what reveals nothing of the log.
	users                  // What each may do is for the session to decide.
	admins
)

// admit is the one place where a request is authenticated. There are no users yet, so everybody who can reach the
// port is one, and an admin is whoever is on this machine.
func (v *visit) admit(openTo audience) error {
	// Otherwise any page that a user opens could make their browser append.
	if err := v.origins.Check(v.request); err != nil {
		return forbid("a page from another site may not change the log")
	}
	if sender, _ := netip.ParseAddrPort(v.request.RemoteAddr); openTo == admins && !sender.Addr().IsLoopback() {
		return forbid("this is for admins: ask from the replica's own machine")
	}
	return nil
}

func forbid(detail string) error {
	return &problem{status: http.StatusForbidden, Outcome: refused, Reason: "forbidden", Detail: detail}
}
