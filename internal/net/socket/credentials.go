package socket

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"tideline/internal/core/wire"
)

// Credentials are what a client needs at a native door that has security.
type Credentials struct {
	TLS            *tls.Config // Nil where there is none.
	User, Password string
	Token          func(context.Context) (string, error) // If it is not nil, it stands in place of those.
	// Vet, if not nil, can keep the login from a node whose certificate is valid.
	Vet func(address string, cluster wire.ClusterID, node wire.NodeID) error
}

// Dialer opens a connection to an address.
type Dialer = func(ctx context.Context, address string) (net.Conn, error)

// DialTCP is a client's ordinary Dialer.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// promptDial is how long a dial counts as the work of its handshake.
const promptDial = 5 * time.Millisecond

// Over adds TLS and a login to a dialer. The password leaves only once the replica has proved itself.
func (c Credentials) Over(dial Dialer) Dialer {
	if c.TLS == nil {
		return dial
	}
	sessions := tls.NewLRUClientSessionCache(mostSessions)
	return func(ctx context.Context, address string) (net.Conn, error) {
		var login wire.Message
		if c.User != "" {
			login = &wire.Login{User: c.User, Password: c.Password}
		}
		if c.Token != nil {
			token, err := c.Token(ctx)
			if err != nil {
				return nil, fmt.Errorf("getting a token: %w", err)
			}
			login = &wire.TokenLogin{Token: token}
		}
		turn := &handshake{line: &dialling, ctx: ctx}
		turn.resume() // Before the dial, since a node has few places for those that have yet to log in.
		defer turn.pause()
		distant := time.AfterFunc(promptDial, turn.pause)
		connection, err := dial(ctx, address)
		distant.Stop()
		if err != nil {
			return nil, err
		}
		settings := c.TLS.Clone()
		if settings.ServerName == "" {
			settings.ServerName, _, _ = net.SplitHostPort(address)
		}
		// To resume spares the node a signature, and the client two checks of one. But it would pass over the program's own check.
		if settings.ClientSessionCache == nil && settings.VerifyPeerCertificate == nil {
			settings.ClientSessionCache = sessionsAt{sessions, address}
		}
		settings.DynamicRecordSizingDisabled = true // A message is of no use until all of it has arrived.
		secured := tls.Client(&Cork{Conn: connection}, settings)
		if err = turn.run(secured); err == nil && login != nil {
			err = c.logIn(secured, address, login)
		}
		if err != nil {
			connection.Close()
			return nil, err
		}
		return secured, nil
	}
}

func (c Credentials) logIn(secured *tls.Conn, address string, login wire.Message) error {
	if c.Vet != nil {
		for cluster, node := range NodesOf(secured.ConnectionState().PeerCertificates[0]) {
			if err := c.Vet(address, cluster, node); err != nil {
				return err
			}
		}
	}
	return Write(secured, login)
}
