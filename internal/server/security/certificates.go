package security

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/server/config"
)

// badCertificate says why a client's certificate is no login. A certificate is public, so that holds no secret.
type badCertificate string

func (b badCertificate) Error() string      { return "the client's certificate " + string(b) }
func (badCertificate) Is(target error) bool { return target == ErrStranger }

// ErrNoCertificate is for a client that brings none, or another kind of login, to a listener that takes only those.
const ErrNoCertificate = badCertificate("is missing: this listener takes no other login")

// clientAuthorities are those of one version of their file.
type clientAuthorities struct {
	pool *x509.CertPool
	// verified has the holder of each chain that has passed, by its digest, since every HTTP request is a login.
	verified sync.Map
	count    atomic.Int64
}

type holder struct {
	name  string
	until time.Time
}

func parseClientAuthorities(text, path string) (*clientAuthorities, error) {
	pool, err := parseAuthorities(text, path)
	if err != nil {
		return nil, err
	}
	return &clientAuthorities{pool: pool}, nil
}

// parseAuthorities refuses a file that is cut short or mangled. To take the rest of it would shut out all whom the lost authority certified.
func parseAuthorities(text, path string) (*x509.CertPool, error) {
	pool, whole := x509.NewCertPool(), 0
	if !pool.AppendCertsFromPEM([]byte(text)) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		whole++
	}
	if whole < strings.Count("\n"+text, "\n-----BEGIN ") {
		return nil, fmt.Errorf("%s has a certificate that is cut short or damaged", path)
	}
	return pool, nil
}

// ForListener is the TLS of a listener's port. A client's certificate is judged after the handshake, so that the door can say what is
// wrong with it. Kafka's protocol has no way to, and its clients stop trying only after an alert, so alerts asks for one.
func (k *Keyring) ForListener(listener *config.Listener, alerts bool) *tls.Config {
	settings := k.ForDoors()
	if !listener.TakesCertificates() {
		return settings
	}
	settings.GetConfigForClient, settings.ClientAuth = nil, tls.RequestClientCert
	if alerts {
		settings.VerifyConnection = func(state tls.ConnectionState) error {
			if _, err := k.AuthenticateCertificate(&state); errors.Is(err, ErrStranger) {
				return err
			}
			return nil
		}
	}
	return settings
}

// AuthenticateConnection is AuthenticateCertificate for a connection whose handshake is over.
func (k *Keyring) AuthenticateConnection(connection net.Conn) (*User, error) {
	return k.AuthenticateCertificate(new(connection.(*tls.Conn).ConnectionState()))
}

// AuthenticateCertificate finds the user that a client's certificate names, as a token would. The login ends when that expires.
func (k *Keyring) AuthenticateCertificate(state *tls.ConnectionState) (*User, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return nil, ErrNoCertificate
	}
	named, err := k.holderOf(state.PeerCertificates)
	if err != nil {
		return nil, err
	}
	users := k.users.Load()
	switch user := users.byTokenName[named.name]; {
	case user != nil:
		return &User{account: user.account, expires: named.until}, nil
	case k.isFresh(users):
		return nil, badCertificate(fmt.Sprintf("is for %.200q, who is no user's name or subject: see 'tideline user add --help'", named.name))
	}
	return nil, errUnsure
}

func (k *Keyring) holderOf(chain []*x509.Certificate) (holder, error) {
	const mostRemembered = 1 << 14
	authorities, hash := k.current.Load().clients, sha256.New()
	for _, certificate := range chain {
		hash.Write(certificate.Raw)
	}
	digest := [sha256.Size]byte(hash.Sum(nil))
	if known, found := authorities.verified.Load(digest); found && time.Now().Before(known.(holder).until) {
		return known.(holder), nil
	}
	until, err := trustedUntil(time.Now(), chain, authorities.pool, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return holder{}, badCertificate("is not trusted: " + describeDistrust(err))
	}
	name, err := k.nameIn(chain[0])
	if err != nil {
		return holder{}, err
	}
	if authorities.count.Add(1)%mostRemembered == 0 {
		authorities.verified.Clear()
	}
	authorities.verified.Store(digest, holder{name, until})
	return holder{name, until}, nil
}

// describeDistrust repeats nothing of the certificate, which a stranger has written.
func describeDistrust(err error) string {
	switch invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); {
	case isInvalid && invalid.Reason == x509.Expired:
		return "it has expired, or is not valid yet"
	case isInvalid && invalid.Reason == x509.IncompatibleUsage:
		return "it is not for client use"
	}
	return "it does not lead to an authority in security.certificates.ca"
}

// nameIn applies the rule. A node's certificate may have the same authority, and is never a user's.
func (k *Keyring) nameIn(certificate *x509.Certificate) (string, error) {
	if len(identitiesOf(certificate)) > 0 {
		return "", badCertificate("is a node's")
	}
	var parts, names []string
	switch k.files.Certificates.UserFrom {
	case config.Subject:
		parts = []string{certificate.Subject.String()}
	case config.URI:
		for _, uri := range certificate.URIs {
			parts = append(parts, uri.String())
		}
	default:
		parts = []string{certificate.Subject.CommonName}
	}
	for _, part := range parts {
		if match := k.nameRule.FindStringSubmatch(part); match != nil && match[1] != "" {
			names = append(names, match[1])
		}
	}
	if len(names) != 1 {
		return "", badCertificate(fmt.Sprintf("has %.200q, in which security.certificates finds %d names, and not one", parts, len(names)))
	}
	return names[0], nil
}
