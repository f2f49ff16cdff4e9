package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tideline/internal/server/config"
)

// The files of an authority's directory. Replicas and clients get the first. The second stays with the operator.
const (
	AuthorityFile    = "ca.crt"
	AuthorityKeyFile = "ca.key"
)

const (
	authorityYears, certificateYears = 20, 2
	// backdating allows for machines whose clocks are behind the operator's.
	backdating = 24 * time.Hour
)

// NewAuthority writes an authority into a directory.
func NewAuthority(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return sign(tls.Certificate{}, filepath.Join(dir, AuthorityFile), filepath.Join(dir, AuthorityKeyFile), &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Tideline authority " + rand.Text()[:8]},
		NotAfter: time.Now().AddDate(authorityYears, 0, 0),
		KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
	})
}

// Certify has the authority in a directory write a new key and certificate where a replica's configuration says that
// they are. Other replicas look at the certificate's Identity, and clients at its hosts.
func Certify(dir string, settings config.Config) error {
	if config.IsSuccessor(settings.Cluster) && !settings.ID.IsRelay() && len(settings.Security.Forebears) == 0 {
		return fmt.Errorf("cluster %v began from a seed, so its [security] needs forebears = [...], with the IDs of the dead clusters "+
			"that it carries on from. The command that made the seed printed them, and each replica logs them as it starts", settings.Cluster)
	}
	authority, err := loadKeyPair(filepath.Join(dir, AuthorityFile), filepath.Join(dir, AuthorityKeyFile))
	if err != nil {
		return fmt.Errorf("the authority in %s: %w", dir, err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: fmt.Sprintf("Tideline replica %d of %v", settings.ID, settings.Cluster)},
		NotAfter:    time.Now().AddDate(certificateYears, 0, 0),
		URIs:        []*url.URL{Identity{settings.Cluster, settings.ID}.URI()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, dead := range settings.Security.Forebears {
		template.URIs = append(template.URIs, forebearURI(dead))
	}
	hosts := slices.Concat(settings.Hosts(), settings.AdvertisedHosts(), settings.Security.Names)
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return sign(authority, settings.Security.Cert, settings.Security.Key, template)
}

// sign makes a key and its certificate. Without an authority, the key signs its own.
func sign(authority tls.Certificate, certificatePath, keyPath string, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, signer := authority.Leaf, authority.PrivateKey
	if parent == nil {
		parent, signer = template, key
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := WriteSecret(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})); err != nil {
		return err
	}
	return os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
