package web

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"

	"tideline/internal/security"
	"tideline/internal/transport/gate"
	"tideline/internal/wire"
)

// MaxStrangers is lower than at other doors, because tiny headers take twenty times their size once parsed.
const MaxStrangers = 256

// audience is who may use a route.
type audience uint8

const (
	anyone audience = iota // For probes, and for what reveals nothing of the log.
	users                  // What each may do is for the session to decide.
	admins
)

// connectionKey finds a request's connection in its context.
type connectionKey struct{}

// arrive admits a connection at once where there is no security, and otherwise leaves that to its first request.
func (o *Options) arrive(ctx context.Context, connection net.Conn) context.Context {
	if o.Keyring == nil && gate.Admit(connection) != nil {
		connection.Close()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// admit is the one place where a request is authenticated. Without security everybody who can reach the port is a
// user, and an admin is whoever is on this machine.
func (v *visit) admit(openTo audience) error {
	// Otherwise any page that a user opens could make their browser append.
	if err := v.origins.Check(v.request); err != nil {
		return forbid("a page from another site may not change the log")
	}
	if v.Keyring == nil {
		if sender, _ := netip.ParseAddrPort(v.request.RemoteAddr); openTo == admins && !sender.Addr().IsLoopback() {
			return forbid("this is for admins: ask from the replica's own machine")
		}
		v.user = security.Anyone
		return nil
	}
	if _, _, given := v.request.BasicAuth(); openTo == anyone && !given {
		// The gate would soon close a stranger's connection, perhaps in the middle of its next request.
		v.response.Header().Set("Connection", "close")
		v.user = security.Nobody
		return nil
	}
	if err := v.logIn(); err != nil {
		v.response.Header().Set("Connection", "close")
		return err
	}
	if openTo == admins && !v.user.Admin.CoverEverything() {
		return refuse(wire.Denied, "user %q has no right to administer the cluster", v.user.Name)
	}
	return nil
}

func (v *visit) logIn() (err error) {
	connection := v.request.Context().Value(connectionKey{}).(net.Conn)
	name, password, given := v.request.BasicAuth()
	if !given {
		return v.challenge("this replica needs a user and a password, by HTTP's Basic scheme")
	}
	if v.user, err = v.Keyring.Authenticate(gate.Context(connection), name, password); err == nil {
		err = gate.Admit(connection)
	}
	if err == nil {
		return nil
	}
	if gate.Complain(connection, err); errors.Is(err, security.ErrStranger) {
		return v.challenge(err.Error())
	}
	return refuse(wire.Busy, "%v", err)
}

func (v *visit) challenge(detail string) error {
	v.response.Header().Set("WWW-Authenticate", `Basic realm="Tideline", charset="UTF-8"`)
	return refuse(wire.Unauthenticated, "%s", detail)
}

func forbid(detail string) error {
	return &problem{status: http.StatusForbidden, Outcome: refused, Reason: "forbidden", Detail: detail}
}
