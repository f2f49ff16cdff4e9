package web

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"tideline/internal/core/access"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
	"tideline/internal/server/traffic"
)

// MaxStrangers is lower than at other doors, because tiny headers take twenty times their size once parsed.
const MaxStrangers = 256

// audience is who may use a route.
type audience uint8

const (
	probes        audience = iota // Anyone, even when the door is full.
	anyone                        // For what reveals nothing of the log.
	monitors                      // Any user, even when the door is full.
	usersAndPeers                 // Any user, and the cluster's replicas and relays by their certificates.
	users                         // What each may do is for the session to decide.
	admins
)

// connectionKey finds a request's connection in its context.
type connectionKey struct{}

// arrive admits a connection at once where there is no security, and otherwise leaves that to its first request. One
// that finds the door full stays a stranger, since it may be a health check.
func (d *door) arrive(ctx context.Context, connection net.Conn) context.Context {
	meter := new(headerMeter)
	if d.Keyring == nil && gate.Admit(connection) == nil {
		meter.payer = d.shareOf("")
	}
	d.meters.Store(connection, meter)
	gate.Meter(connection, meter.count)
	return context.WithValue(ctx, connectionKey{}, connection)
}

// connection is nil for a request that did not come through a gate.
func (v *visit) connection() net.Conn {
	connection, _ := v.request.Context().Value(connectionKey{}).(net.Conn)
	return connection
}

// listener is nil at the node's own port.
func (v *visit) listener() *config.Listener { return gate.LabelOf[*config.Listener](v.connection()) }

// admit is the one place where a request is authenticated.
func (v *visit) admit(openTo audience) error {
	// Otherwise any page that a user opens could make their browser append.
	if err := v.origins.Check(v.request); err != nil {
		return forbid("a page from another site may not change the log")
	}
	v.probe = openTo == probes
	if v.Keyring == nil {
		return v.admitWithoutSecurity(openTo)
	}
	if openTo == usersAndPeers && v.listener() == nil && v.Keyring.IsPeer(v.request.TLS, v.IsRemoved) {
		v.user = security.Peer
		return v.enter(openTo)
	}
	if openTo <= anyone && !v.offersLogin() {
		v.closeAfterwards() // The gate would soon close a stranger's connection, perhaps in the middle of its next request.
		v.user = security.Nobody
		return nil
	}
	if err := v.logIn(); err != nil {
		v.closeAfterwards()
		return err
	}
	if err := v.enter(openTo); err != nil {
		return err
	}
	if rights := v.user.Rights(); openTo == admins && !rights.Admin.CoverEverything() {
		if !v.Keyring.MayDeny(v.user, rights) {
			return refusalOf(new(access.Unsure))
		}
		v.Hub.Reject(session.SourceOf(traffic.HTTP, v.request.RemoteAddr), v.user.Name, trail.Administer, v.request.Pattern, "")
		return refuse(wire.Denied, "user %q has no right to administer the cluster", v.user.Name)
	}
	if openTo == admins && v.Keyring.Currency() == access.Unknown { // The door answers these itself, so nothing else would check.
		return refuse(wire.Unavailable, "this node has not caught up with who the users are")
	}
	return nil
}

// admitWithoutSecurity takes everybody who can reach the port for a user, and whoever is on this machine for an admin.
func (v *visit) admitWithoutSecurity(openTo audience) error {
	if openTo != probes && !v.isOwnHost(v.request.Host) {
		return forbid("this replica does not go by that name: use its address, or add the name to http_hosts")
	}
	if sender, _ := netip.ParseAddrPort(v.request.RemoteAddr); openTo == admins && !sender.Addr().IsLoopback() {
		return forbid("this is for admins: ask from the replica's own machine")
	}
	v.user = security.Anyone
	return v.enter(openTo)
}

// isOwnHost stops DNS rebinding, by which a page points its own site's name at this replica and so passes for the same
// origin. With security the certificate and the password stop that.
func (d *door) isOwnHost(hostAndPort string) bool {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return true
	}
	same := func(name string) bool { return strings.EqualFold(name, host) }
	return same("localhost") || slices.ContainsFunc(d.Hosts, same)
}

// enter gives the connection one of its user's places at the gate. Without one it may only see how the replica is.
func (v *visit) enter(openTo audience) error {
	connection := v.connection()
	if connection == nil {
		return nil
	}
	err := gate.AdmitUser(connection, v.user.Name)
	if err == nil {
		return v.watchAccount(connection)
	}
	v.closeAfterwards()
	if openTo == probes || openTo == monitors {
		return nil
	}
	gate.Complain(connection, err)
	return refuse(wire.Busy, "%v", err)
}

func (v *visit) closeAfterwards() { v.response.Header().Set("Connection", "close") }

// token ignores one where none can be checked, since a proxy may send its own with a health check.
func (d *door) token(request *http.Request) (token string, given bool) {
	token, given = security.BearerToken(request.Header.Get("Authorization"))
	return token, given && d.Keyring.TakesTokens()
}

func (v *visit) offersLogin() bool {
	_, _, hasPassword := v.request.BasicAuth()
	_, hasToken := v.token(v.request)
	return hasPassword || hasToken
}

func (v *visit) logIn() (err error) {
	if v.listener().TakesCertificates() {
		if v.offersLogin() { // Or it would act as another user than it meant to.
			return refuse(wire.Unauthenticated, "this listener takes a certificate as the login, and no password or token")
		}
		v.user, err = v.Keyring.AuthenticateCertificate(v.request.TLS)
	} else if name, password, given := v.request.BasicAuth(); given {
		v.user, err = v.Keyring.Authenticate(gate.Context(v.connection()), name, password)
	} else if token, given := v.token(v.request); given {
		v.user, err = v.Keyring.AuthenticateToken(gate.Context(v.connection()), token)
	} else {
		return v.challenge("this replica needs a user and a password, by HTTP's Basic scheme, or with [security.tokens] a bearer token")
	}
	if err == nil {
		return nil
	}
	gate.Complain(v.connection(), err)
	v.Hub.RejectLogin(traffic.HTTP, v.request.RemoteAddr, err)
	if errors.Is(err, security.ErrStranger) {
		return v.challenge(err.Error())
	}
	return refuse(wire.Busy, "%v", err)
}

func (v *visit) challenge(detail string) error {
	if v.listener().TakesCertificates() { // A browser would ask for a password.
		return refuse(wire.Unauthenticated, "%s", detail)
	}
	v.response.Header().Set("WWW-Authenticate", `Basic realm="Tideline", charset="UTF-8"`)
	if v.Keyring.TakesTokens() {
		v.response.Header().Add("WWW-Authenticate", `Bearer realm="Tideline"`)
	}
	return refuse(wire.Unauthenticated, "%s", detail)
}

func forbid(detail string) error {
	return &problem{status: http.StatusForbidden, Outcome: refused, Reason: "forbidden", Detail: detail}
}
