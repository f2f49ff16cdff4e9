package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/input"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
)

// Identity is what a replica's certificate says that it is.
type Identity struct {
	Cluster wire.ClusterID
	Node    wire.NodeID
}

// URI is the identity as one of a certificate's names.
func (i Identity) URI() *url.URL { return socket.NodeURI(i.Cluster, i.Node) }

// IsNamedBy says why a certificate is not this replica's, if it is not.
func (i Identity) IsNamedBy(certificate *x509.Certificate) error {
	for _, uri := range certificate.URIs {
		if uri.String() == i.URI().String() {
			return nil
		}
	}
	return fmt.Errorf("the certificate is for %v, not %v", certificate.URIs, i.URI())
}

func (i Identity) verify(chain []*x509.Certificate, authorities *x509.CertPool, usage x509.ExtKeyUsage) error {
	if err := verifyChain(chain, authorities, usage); err != nil {
		return err
	}
	return i.IsNamedBy(chain[0])
}

func verifyChain(chain []*x509.Certificate, authorities *x509.CertPool, usage x509.ExtKeyUsage) error {
	return verifyChainAt(time.Now(), chain, authorities, usage)
}

func verifyChainAt(at time.Time, chain []*x509.Certificate, authorities *x509.CertPool, usage x509.ExtKeyUsage) error {
	_, err := trustedUntil(at, chain, authorities, usage)
	return err
}

// trustedUntil verifies a chain as of some time, and says when its last path to an authority will have expired.
func trustedUntil(at time.Time, chain []*x509.Certificate, authorities *x509.CertPool, usage x509.ExtKeyUsage) (until time.Time, err error) {
	if len(chain) == 0 {
		return until, errors.New("there is no certificate")
	}
	options := x509.VerifyOptions{
		Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: at,
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain[0].Verify(options)
	for _, path := range paths {
		if first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(until) {
			until = first.NotAfter
		}
	}
	return until, err
}

func (k *Keyring) ownCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &k.current.Load().certificate, nil
}

// ForDoors is the TLS of a port for clients, who prove themselves afterwards. Without security it is nil.
func (k *Keyring) ForDoors() *tls.Config {
	if k == nil {
		return nil
	}
	forPeers := k.ForPeers()
	return &tls.Config{
		MinVersion: tls.VersionTLS12, GetCertificate: k.ownCertificate,
		DynamicRecordSizingDisabled: true, // Or a new connection would make a system call for every kilobyte or two.
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if hello.ServerName == peerServerName {
				return forPeers, nil
			}
			return nil, nil
		},
	}
}

// peerServerName is the name by which a replica calls another's door, so as to be asked for its certificate. No other
// client is asked, since a browser would then prompt for one.
const peerServerName = "peer.tideline.invalid"

// ToPeersDoor is ToPeer for the HTTP door.
func (k *Keyring) ToPeersDoor(node wire.NodeID) *tls.Config {
	settings := k.ToPeer(node)
	settings.ServerName = peerServerName
	return settings
}

// IsPeer reports whether a connection to a door was made with ToPeersDoor, by a replica or relay of this cluster
// that has not been removed.
func (k *Keyring) IsPeer(state *tls.ConnectionState, isRemoved func(wire.NodeID) bool) bool {
	if state == nil || state.ServerName != peerServerName || len(state.PeerCertificates) == 0 {
		return false
	}
	return slices.ContainsFunc(identitiesOf(state.PeerCertificates[0]), func(named Identity) bool {
		return named.Cluster == k.self.Cluster && !isRemoved(named.Node)
	})
}

// ForPeers is the TLS of the port for replicas. It lets in any certificate from the authority, so the caller must
// check with IsNamedBy that it is the certificate of the replica that the other side then claims to be. Without
// security it is nil.
func (k *Keyring) ForPeers() *tls.Config {
	if k == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, GetCertificate: k.ownCertificate,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		// The chain is verified here and not by ClientCAs, which could not follow a reload.
		ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			return verifyChain(state.PeerCertificates, k.current.Load().authorities, x509.ExtKeyUsageClientAuth)
		},
	}
}

// ToPeer is the TLS for dialling a replica. It accepts only that replica's certificate, at whatever address.
func (k *Keyring) ToPeer(node wire.NodeID) *tls.Config {
	return k.dialling(func(certificate *x509.Certificate) error {
		err := Identity{k.self.Cluster, node}.IsNamedBy(certificate)
		if err != nil && checkSuccessor(certificate, k.self.Cluster, nil) == nil {
			return fmt.Errorf("%w: %w", ErrOtherCluster, err)
		}
		return err
	})
}

// ErrOtherCluster ends a handshake of ToPeer's with a replica of a cluster that may carry on from this one.
var ErrOtherCluster = errors.New("another cluster is at that address")

// ToOtherCluster is the TLS for asking such a one whether it carries on from this cluster. Send it nothing else.
// The forebears are the clusters that this one carries on from.
func (k *Keyring) ToOtherCluster(forebears []wire.ClusterID) *tls.Config {
	return k.dialling(func(certificate *x509.Certificate) error {
		return checkSuccessor(certificate, k.self.Cluster, forebears)
	})
}

// checkSuccessor says why a certificate's holder cannot be a replica of a cluster that carries on from this one, if it cannot.
// The same authority may also certify relays, other clusters, and services that are none of ours.
func checkSuccessor(certificate *x509.Certificate, cluster wire.ClusterID, forebears []wire.ClusterID) error {
	for _, named := range identitiesOf(certificate) {
		mayBeLater := config.IsSuccessor(named.Cluster) && named.Cluster != cluster && !slices.Contains(forebears, named.Cluster)
		if mayBeLater && !named.Node.IsRelay() && namesPredecessor(certificate, cluster) {
			return nil
		}
	}
	return fmt.Errorf("the certificate is for %v, which is no replica of a cluster that carries on from this one", certificate.URIs)
}

const forebearPath = "/successor"

// forebearURI is the name by which the authority vouches that a certificate's cluster carries on from a dead one.
func forebearURI(dead wire.ClusterID) *url.URL {
	return &url.URL{Scheme: "tideline", Host: dead.String(), Path: forebearPath}
}

// CheckForebear says why the replicas of a dead cluster would not stop for the one that has these settings, if they would not.
// The certificate may have been made from another copy of the config, so it is checked too, if it is in place yet.
func CheckForebear(settings config.Config, dead wire.ClusterID) error {
	if settings.Security == nil || !config.IsSuccessor(settings.Cluster) {
		return nil
	}
	if listed := settings.Security.Forebears; len(listed) > 0 && !slices.Contains(listed, dead) {
		return fmt.Errorf("add %q to security.forebears, and then run `tideline certify`, or that cluster's replicas will not stop "+
			"for this one", dead)
	}
	own, err := loadKeyPair(settings.Security.Cert, settings.Security.Key)
	isInPlace := err == nil && Identity{settings.Cluster, settings.ID}.IsNamedBy(own.Leaf) == nil
	if isInPlace && !namesPredecessor(own.Leaf, dead) {
		return fmt.Errorf("%s was made without %q in security.forebears. Run `tideline certify` with it, or that cluster's replicas "+
			"will not stop for this one", settings.Security.Cert, dead)
	}
	return nil
}

func namesPredecessor(certificate *x509.Certificate, dead wire.ClusterID) bool {
	return slices.Contains(forebearsOf(certificate), forebearURI(dead).String())
}

// checkNamesAPredecessor refuses a certificate with which a successor would not be heard. Its predecessor would go on taking appends.
func (i Identity) checkNamesAPredecessor(certificate *x509.Certificate) error {
	if config.IsSuccessor(i.Cluster) && !i.Node.IsRelay() && len(forebearsOf(certificate)) == 0 {
		return errors.New("this cluster began from a seed, and the certificate names none that it carries on from. List those in " +
			"security.forebears ('tideline inspect' shows them)")
	}
	return nil
}

// forebearsOf lists a certificate's names of that kind.
func forebearsOf(certificate *x509.Certificate) (names []string) {
	for _, uri := range certificate.URIs {
		if uri.Scheme == "tideline" && uri.Path == forebearPath {
			names = append(names, uri.String())
		}
	}
	return names
}

// identitiesOf lists the replicas and relays that a certificate names.
func identitiesOf(certificate *x509.Certificate) (identities []Identity) {
	for cluster, node := range socket.NodesOf(certificate) {
		identities = append(identities, Identity{cluster, node})
	}
	return identities
}

func (k *Keyring) dialling(check func(*x509.Certificate) error) *tls.Config {
	now := k.current.Load()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{now.certificate},
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // That check is of a host's name. The one below is stricter.
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := verifyChain(state.PeerCertificates, now.authorities, x509.ExtKeyUsageServerAuth); err != nil {
				return err
			}
			return check(state.PeerCertificates[0])
		},
	}
}

// Trusting is the TLS of a client that trusts only the authorities in a file.
func Trusting(path string) (*tls.Config, error) {
	text, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return &tls.Config{RootCAs: authorities}, nil
}

// Present has a client log in with a certificate. The files are read for each connection, since they may be renewed meanwhile.
func Present(settings *tls.Config, certificatePath, keyPath string) error {
	settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := loadKeyPair(certificatePath, keyPath)
		return &pair, err
	}
	_, err := settings.GetClientCertificate(nil)
	return err
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := input.ReadFile(certificatePath)
	key, keyErr := input.ReadFile(keyPath)
	if err = errors.Join(err, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
