// Package security says who is at the other end of a connection. docs/security.md is the operator's view of it.
//
// There are two kinds of proof, and neither can pass for the other. A replica has a certificate from the cluster's
// authority, which names its cluster and its ID. A client has a user's name and password, of which the replicas keep
// only SCRAM verifiers, or a token or a certificate that names a user. What a user may then do is for package access to say.
//
// A [Keyring] is one replica's copy of all this, kept up to date with its files and with the log.
package security

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"runtime"
	"sync/atomic"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/input"
	"tideline/internal/server/config"
)

const (
	watchEvery = time.Second
	// A certificate that will expire within warnBefore is warned of once a day.
	warnBefore = 30 * 24 * time.Hour
)

// Keyring holds a replica's certificate, the authorities that it trusts, and the users.
type Keyring struct {
	self       Identity
	files      config.Security
	current    atomic.Pointer[contents]
	users      atomic.Pointer[roll]
	freshUntil atomic.Pointer[time.Time]
	first      []*wire.User // Those of the file, as it was at the start.

	hosts    []string       // Of its listeners, which its certificate must name.
	nameRule *regexp.Regexp // Nil if the node takes no certificates as logins.

	issuer *issuer       // Nil if the node takes no tokens.
	logins atomic.Uint64 // See Logins.

	pepper  []byte        // Random, and only ever in memory.
	hashing chan struct{} // Bounds the cores that wrong passwords can take from the log.
}

// texts are the files as they were read.
type texts struct{ authorities, certificate, key, users, clients string }

// contents are never changed in place.
type contents struct {
	texts       texts
	authorities *x509.CertPool
	clients     *clientAuthorities // Nil if there is no such file.
	certificate tls.Certificate
	expiry      time.Time
}

// Open reads a replica's files. It returns nil if the replica has no security.
func Open(settings config.Config) (*Keyring, error) {
	if settings.Security == nil {
		return nil, nil
	}
	k := &Keyring{
		self: Identity{settings.Cluster, settings.ID}, files: *settings.Security, hosts: settings.AdvertisedHosts(),
		pepper: randomBytes(32), hashing: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/8)),
	}
	k.current.Store(new(contents))
	read, err := k.read()
	if err == nil {
		err = errors.Join(k.adopt(read), k.adoptFirstUsers(read.users))
	}
	if err == nil && k.files.Certificates != nil {
		k.nameRule, err = k.files.Certificates.Rule()
	}
	if err == nil && k.files.Tokens != nil {
		k.issuer, err = newIssuer(*k.files.Tokens)
	}
	if err != nil {
		return nil, fmt.Errorf("[security]: %w", err)
	}
	return k, nil
}

func (k *Keyring) adoptFirstUsers(text string) error {
	accounts, err := parseAccounts([]byte(text))
	if err != nil {
		return fmt.Errorf("%s: %w", k.files.Users, err)
	}
	k.first = accounts.Users()
	k.users.Store(new(roll))
	k.SetUsers(wire.Users{}, access.Unknown)
	return nil
}

// read gives the last content of a file that cannot be read, so that it holds up no change to the others.
func (k *Keyring) read() (read texts, err error) {
	read = k.current.Load().texts
	paths := []string{k.files.CA, k.files.Cert, k.files.Key, k.files.Users}
	if k.files.Certificates != nil {
		paths = append(paths, k.files.Certificates.CA)
	}
	into := []*string{&read.authorities, &read.certificate, &read.key, &read.users, &read.clients}
	for i, path := range paths {
		if content, readErr := input.ReadFile(path); readErr == nil {
			*into[i] = string(content)
		} else {
			err = errors.Join(err, readErr)
		}
	}
	return read, err
}

func (k *Keyring) adopt(read texts) error {
	next := *k.current.Load()
	next.texts = read
	authorities, certificate, expiry, err := k.parseCertificates(read)
	if err == nil {
		next.authorities, next.certificate, next.expiry = authorities, certificate, expiry
	}
	if k.files.Certificates != nil {
		clients, clientsErr := parseClientAuthorities(read.clients, k.files.Certificates.CA)
		next.clients, err = cmp.Or(clients, next.clients), errors.Join(err, clientsErr)
	}
	k.current.Store(&next)
	return err
}

func (k *Keyring) parseCertificates(read texts) (authorities *x509.CertPool, certificate tls.Certificate, expiry time.Time, err error) {
	if authorities, err = parseAuthorities(read.authorities, k.files.CA); err != nil {
		return nil, certificate, expiry, err
	}
	certificate, err = tls.X509KeyPair([]byte(read.certificate), []byte(read.key))
	if err == nil {
		var chain []*x509.Certificate
		if chain, err = x509.ParseCertificates(bytes.Join(certificate.Certificate, nil)); err == nil {
			expiry, err = trustedUntil(time.Now(), chain, authorities, x509.ExtKeyUsageServerAuth)
			// A replica is its peers' client too.
			err = cmp.Or(err, k.self.verify(chain, authorities, x509.ExtKeyUsageClientAuth), k.self.checkNamesAPredecessor(chain[0]))
			for _, host := range k.hosts {
				if err == nil && chain[0].VerifyHostname(host) != nil {
					err = fmt.Errorf("it does not name %s, which a listener advertises", host)
				}
			}
		}
	}
	if err != nil {
		err = fmt.Errorf("%s: %w: 'tideline certify' makes a new certificate", k.files.Cert, err)
	}
	return authorities, certificate, expiry, err
}

// Watch takes in changes to the files, and to the issuer's keys, until the context ends.
// A change counts once two looks in a row agree, so that
// a file is not taken while it is being copied. What is wrong with a file is logged, and its last good content stays.
func (k *Keyring) Watch(ctx context.Context, log *slog.Logger) {
	if k.issuer != nil {
		go k.issuer.follow(ctx, log)
	}
	var last texts
	var unreadable, wrong bool
	var warnedAt time.Time
	for ticks := time.Tick(watchEvery); ; {
		read, err := k.read()
		if err != nil && !unreadable {
			log.Error("cannot read a security file, so its last content stays in use", "error", err)
		}
		unreadable = err != nil
		// What was wrong is tried again, since a certificate that came early becomes right without changing.
		if changed := read != k.current.Load().texts; read == last && (changed || wrong) {
			wrong = !k.reload(read, changed, log)
		}
		last = read
		if expiry := k.Expiry(); time.Until(expiry) < warnBefore && time.Since(warnedAt) > 24*time.Hour {
			warnedAt = time.Now()
			log.Warn("this replica's certificate is running out: renew it with 'tideline certify', after replacing the authority if that is what ends", "expires", expiry)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keyring) reload(read texts, changed bool, log *slog.Logger) (good bool) {
	if read.users != k.current.Load().texts.users {
		log.Warn("the file of users has changed, WHICH CHANGES NO USER: they live in the log. Use 'tideline user'", "file", k.files.Users)
	}
	err := k.adopt(read)
	if err == nil {
		log.Info("reloaded the certificates", "certificate_expires", k.Expiry())
	} else if changed {
		log.Error("a security file is wrong, so its last good content stays in use", "error", err)
	}
	return err == nil
}

// Expiry is when the replica's certificate runs out, or an authority that it needs.
func (k *Keyring) Expiry() time.Time { return k.current.Load().expiry }
