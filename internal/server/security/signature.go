package security

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// A signature is PEM: a block of this type, and then the signer's chain of certificates. It carries the chain because the
// key that made it may be long gone when it is checked.
const signatureBlock = "TIDELINE SIGNATURE"

// SignerName is the replica's cluster and ID.
func (k *Keyring) SignerName() string { return k.self.signerName() }

func (i Identity) signerName() string { return fmt.Sprintf("%v-%d", i.Cluster, i.Node) }

// Sign signs with the replica's present key.
func (k *Keyring) Sign(statement []byte) ([]byte, error) {
	own := k.current.Load().certificate
	key, canSign := own.PrivateKey.(crypto.Signer)
	if !canSign {
		return nil, errors.New("the replica's key cannot sign")
	}
	_, hash := algorithmOf(own.Leaf)
	signature, err := crypto.SignMessage(key, rand.Reader, statement, hash)
	if err != nil {
		return nil, err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: signatureBlock, Bytes: signature})
	for _, certificate := range own.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return text, nil
}

// algorithmOf covers the three kinds of key that TLS can use.
func algorithmOf(certificate *x509.Certificate) (x509.SignatureAlgorithm, crypto.Hash) {
	switch certificate.PublicKeyAlgorithm {
	case x509.Ed25519:
		return x509.PureEd25519, 0
	case x509.RSA:
		return x509.SHA256WithRSA, crypto.SHA256
	}
	return x509.ECDSAWithSHA256, crypto.SHA256
}

// Authorities is what is left of a cluster's security when every replica is lost.
type Authorities struct{ pool *x509.CertPool }

// ReadAuthorities trusts all the authorities in a file.
func ReadAuthorities(path string) (Authorities, error) {
	settings, err := Trusting(path)
	if err != nil {
		return Authorities{}, err
	}
	return Authorities{settings.RootCAs}, nil
}

// Verify says why a signature is not that of a replica of one of these clusters or their successors, if it is not.
// A relay's does not count.
func (a Authorities) Verify(statement, text []byte, clusters []wire.ClusterID) error {
	return a.verify(statement, text, func(signer *x509.Certificate) error {
		isReplica := func(named Identity) bool { return !named.Node.IsRelay() && slices.Contains(clusters, named.Cluster) }
		// A successor uploads the segments that its forebear had sealed, and may be lost before the archive says more of it.
		isHeir := func(dead wire.ClusterID) bool { return checkSuccessor(signer, dead, nil) == nil }
		if !slices.ContainsFunc(identitiesOf(signer), isReplica) && !slices.ContainsFunc(clusters, isHeir) {
			return fmt.Errorf("the signer is %v, which is no replica of %v", signer.URIs, clusters)
		}
		return nil
	})
}

// VerifySuccessor is Verify for a cluster's successors alone. One of its own keys may be that of a removed replica.
func (a Authorities) VerifySuccessor(statement, text []byte, cluster wire.ClusterID) error {
	return a.verify(statement, text, func(signer *x509.Certificate) error { return checkSuccessor(signer, cluster, nil) })
}

// VerifyOwn says why a signature is not by some key of this replica's, if it is not.
func (k *Keyring) VerifyOwn(statement, text []byte) error {
	return Authorities{k.current.Load().authorities}.verify(statement, text, k.self.IsNamedBy)
}

func (a Authorities) verify(statement, text []byte, checkSigner func(*x509.Certificate) error) error {
	signature, chain, err := parseSignature(text)
	if err != nil {
		return err
	}
	signer := chain[0]
	if err := cmp.Or(a.verifyAtSomeTime(chain), checkSigner(signer)); err != nil {
		return err
	}
	algorithm, _ := algorithmOf(signer)
	return signer.CheckSignature(algorithm, statement, signature)
}

// An archive outlives certificates, and nothing can show when it was signed. So a chain counts if it is valid now, or was when its
// last certificate came into force, or when the signer's ran out. Its authority may have begun later than that one, or ended sooner.
func (a Authorities) verifyAtSomeTime(chain []*x509.Certificate) error {
	newest := slices.MaxFunc(chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) })
	for _, at := range []time.Time{newest.NotBefore, chain[0].NotAfter} {
		if verifyChainAt(at, chain, a.pool, x509.ExtKeyUsageClientAuth) == nil {
			return nil
		}
	}
	return verifyChain(chain, a.pool, x509.ExtKeyUsageClientAuth)
}

func parseSignature(text []byte) (signature []byte, chain []*x509.Certificate, err error) {
	first, rest := pem.Decode(text)
	for block, rest := pem.Decode(rest); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, nil, err
		}
		chain = append(chain, certificate)
	}
	if first == nil || first.Type != signatureBlock || len(chain) == 0 {
		return nil, nil, errors.New("the signature is malformed")
	}
	return first.Bytes, chain, nil
}
