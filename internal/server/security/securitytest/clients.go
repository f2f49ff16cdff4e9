package securitytest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"tideline/internal/server/config"
	"tideline/internal/server/security"
)

// AddListener gives a replica on 127.0.0.1 a listener with the same ports on another host of the loopback network.
// If that takes certificates, they are from the cluster's own authority.
func AddListener(settings *config.Config, name, host string, login config.Login) {
	port := func(own string) *config.Port {
		return &config.Port{Advertise: fmt.Sprintf("%s:{%d+id}", host, int(netip.MustParseAddrPort(own).Port())-int(settings.ID))}
	}
	settings.Listeners = append(settings.Listeners, config.Listener{
		Name: name, Login: login, Native: port(settings.Addr), Kafka: port(settings.Kafka), HTTP: port(settings.HTTP),
	})
	if login == config.ByCertificate {
		settings.Security = &config.Security{Certificates: &config.Certificates{CA: security.AuthorityFile}}
	}
}

// Client has the authority certify a common name for an hour, and returns the paths of the certificate and its key.
func (c Cluster) Client(name string, changes ...func(*x509.Certificate)) (certificatePath, keyPath string) {
	authority, err := tls.LoadX509KeyPair(filepath.Join(c.Dir, security.AuthorityFile), filepath.Join(c.Dir, security.AuthorityKeyFile))
	c.must(err)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c.must(err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, change := range changes {
		change(template)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	c.must(err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	c.must(err)
	dir := c.T.TempDir()
	certificatePath, keyPath = filepath.Join(dir, "client.crt"), filepath.Join(dir, "client.key")
	c.must(os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	c.must(os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	return certificatePath, keyPath
}
