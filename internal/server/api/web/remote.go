package web

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"tideline/internal/net/socket"
)

// maxRemoteBytes is far more than any answer that a Remote asks for.
const maxRemoteBytes = 1 << 20

// remoteConnections keeps a flood of requests for the live page from becoming one of handshakes at every other door.
const remoteConnections = 8

// Remote is the only way in which the program calls on a replica's HTTP door: for the live page, and to verify.
type Remote struct {
	cluster, address string
	scheme           string
	transport        *http.Transport // Used bare, so that no proxy or redirect can take a password elsewhere.
}

// NewRemote is the door at host:port, which must belong to the cluster. Without security, trust returns nil. It is
// called for each connection, since certificates change.
func NewRemote(cluster, address string, trust func() *tls.Config) *Remote {
	r := &Remote{cluster, address, "http", &http.Transport{IdleConnTimeout: time.Minute, MaxConnsPerHost: remoteConnections}}
	if trust() != nil {
		r.scheme = "https"
		r.transport.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			// A dial outlives the request that began it, so a frozen replica would otherwise collect them.
			ctx, cancel := context.WithTimeout(ctx, headerTimeout)
			defer cancel()
			return socket.Credentials{TLS: trust()}.Over(socket.DialTCP)(ctx, address)
		}
	}
	return r
}

// Login is a user's name and password, or else a token. It is sent only over TLS.
type Login struct{ User, Password, Token string }

// Get decodes the door's answer.
func (r *Remote) Get(ctx context.Context, login Login, path string, into any) error {
	if r.address == "" {
		return errors.New("it has no HTTP door: give it the key http")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.scheme+"://"+r.address+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set(clusterHeader, r.cluster)
	if r.scheme == "https" && login.Token != "" {
		request.Header.Set("Authorization", "Bearer "+login.Token)
	} else if r.scheme == "https" && login != (Login{}) {
		request.SetBasicAuth(login.User, login.Password)
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, maxRemoteBytes))
	if response.StatusCode == http.StatusOK {
		return decoder.Decode(into)
	}
	if failure := new(problem); decoder.Decode(failure) == nil {
		return failure
	}
	return fmt.Errorf("it answered %s", response.Status)
}

// remote keeps connections to the other members. It trusts only the certificate of the very replica that it calls.
func (d *door) remote(m member) *Remote {
	remote, _ := d.remotes.LoadOrStore(m, NewRemote(d.Cluster.String(), m.HTTP, func() *tls.Config {
		if d.Keyring == nil {
			return nil
		}
		return d.Keyring.ToPeersDoor(m.ID)
	}))
	return remote.(*Remote)
}
