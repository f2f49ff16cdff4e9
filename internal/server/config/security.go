package config

import (
	"errors"
	"net"
	"net/url"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// Security names the files that turn on TLS and users at every port. A replica notices when they change.
type Security struct {
	CA    string `toml:"ca"`
	Cert  string `toml:"cert"`
	Key   string `toml:"key"`
	Users string `toml:"users"`
	// UsersGeneration is raised to have the file's users put in the log again, as when every admin's password is lost.
	UsersGeneration uint32 `toml:"users_generation,omitempty"`
	// Names are more hosts for the certify command to put in the certificate, such as a load balancer's.
	Names []string `toml:"names,omitempty"`
	// Forebears are the dead clusters that this one carries on from. The certify command puts them in the certificate, whose
	// key can then stop no other cluster. It is empty because a new cluster has none. Set it to what restore or force-restart
	// prints. See journal/bugs/archive/S2-false-successor.md.
	Forebears []wire.ClusterID `toml:"forebears,omitempty"`
	// Tokens is nil, since only the operator knows an issuer. Set it to let users log in without passwords. See journal/decisions/security/tokens.md.
	Tokens *Tokens `toml:"tokens,omitempty"`
	// Certificates is nil for the same reason. Set it for a listener that takes them as logins. See journal/decisions/security/listeners.md.
	Certificates *Certificates `toml:"certificates,omitempty"`
}

// Tokens says whose bearer tokens a node accepts.
type Tokens struct {
	Issuer   string `toml:"issuer"`
	Audience string `toml:"audience"`
	JWKSURL  string `toml:"jwks_url"`
	// UserClaim holds the user's name. The default is "sub".
	UserClaim string `toml:"user_claim,omitempty"`
	// CA is the authority of the server at JWKSURL. The default is the system's.
	CA string `toml:"ca,omitempty"`
}

func (t *Tokens) check() error {
	switch keys, err := url.Parse(t.JWKSURL); {
	case t.Issuer == "" || t.Audience == "" || t.JWKSURL == "":
		return errors.New("[security.tokens] needs all of issuer, audience and jwks_url")
	case err != nil || keys.Hostname() == "" || keys.Scheme != "https" && (keys.Scheme != "http" || !IsLoopback(keys.Hostname())):
		return errors.New("security.tokens.jwks_url must begin with https://, since whoever answers there can make any user's token")
	}
	return nil
}

// Limits apply to each door by itself.
type Limits struct {
	Connections int `toml:"connections"`
	IdleSeconds int `toml:"idle_seconds"`
}

// Idle is IdleSeconds.
func (l Limits) Idle() time.Duration { return time.Duration(l.IdleSeconds) * time.Second }

// Hosts are the hosts of the member's addresses.
func (m Member) Hosts() (hosts []string) {
	for _, address := range []string{m.Addr, m.Peer, m.Kafka, m.HTTP} {
		if host, _, err := net.SplitHostPort(address); err == nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (c Config) checkSecurity() error {
	switch s := c.Security; {
	case s == nil && !c.Insecure && !c.ListensOnlyOnLoopback():
		return errors.New("this replica would listen beyond loopback, where anyone could read, write and ruin the log: " +
			"give it [security], as 'tideline init' does, or accept that with insecure = true")
	case s == nil:
		return nil
	case c.Insecure:
		return errors.New("insecure = true contradicts [security]: remove one of them")
	case s.CA == "" || s.Cert == "" || s.Key == "" || s.Users == "":
		return errors.New("[security] needs all of ca, cert, key and users: 'tideline init' makes them")
	case s.Tokens != nil:
		return errors.Join(s.Tokens.check(), s.Certificates.check())
	default:
		return s.Certificates.check()
	}
}

// IsLoopback trusts no name but localhost, since what another resolves to can change.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// MayShareDevice reports whether the anchor may be on the data's device. A replica that listens only on loopback is taken for a
// trial, which has all of its replicas on one machine.
func (c Config) MayShareDevice() bool {
	return c.OneDevice || !c.AnchorApart && c.ListensOnlyOnLoopback()
}

// ListensOnlyOnLoopback is true of a trial.
func (c Config) ListensOnlyOnLoopback() bool {
	hosts := c.Hosts()
	if c.Bind != "" {
		hosts = []string{c.Bind}
	}
	hosts = append(hosts, c.listenerHosts(c.Binding)...)
	return !slices.ContainsFunc(hosts, func(host string) bool { return !IsLoopback(host) })
}

func (l Limits) check() error {
	const year = 365 * 24 * 60 * 60
	if l.Connections < 1 || l.IdleSeconds < 0 || l.IdleSeconds > year {
		return errors.New("limits.connections is at least 1, and limits.idle_seconds is up to a year, or 0 for no limit")
	}
	return nil
}
