package security

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tideline/internal/core/wire"

	"github.com/xdg-go/scram"
)

// Mechanism is a way to prove a password, by its name in SASL.
type Mechanism string

// The mechanisms. Plain sends the password itself, inside TLS, as the native and HTTP doors do.
const (
	Plain       Mechanism = "PLAIN"
	Scram256    Mechanism = "SCRAM-SHA-256"
	Scram512    Mechanism = "SCRAM-SHA-512"
	OAuthBearer Mechanism = "OAUTHBEARER"
)

func (m Mechanism) hash() scram.HashGeneratorFcn {
	if m == Scram512 {
		return scram.SHA512
	}
	return scram.SHA256
}

// Verifier is what can check a password but not reveal it. Its text is "iterations:salt:stored key:server key".
type Verifier wire.Verifier

func (v Verifier) credentials() scram.StoredCredentials {
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: v.Salt, Iters: int(v.Iterations)}, StoredKey: []byte(v.StoredKey), ServerKey: []byte(v.ServerKey),
	}
}

func randomBytes(count int) []byte {
	random := make([]byte, count)
	rand.Read(random)
	return random
}

// accepts checks a password. It also returns RFC 5802's ClientKey.
func (v Verifier) accepts(m Mechanism, password string) (clientKey []byte, accepted bool) {
	salted, err := pbkdf2.Key(m.hash(), password, []byte(v.Salt), int(v.Iterations), m.hash()().Size())
	clientKey = m.sign(salted, "Client Key")
	return clientKey, err == nil && v.hasClientKey(m, clientKey)
}

func (v Verifier) hasClientKey(m Mechanism, key []byte) bool {
	return hmac.Equal(m.storedKey(key), []byte(v.StoredKey))
}

func (m Mechanism) sign(key []byte, message string) []byte {
	signer := hmac.New(m.hash(), key)
	signer.Write([]byte(message))
	return signer.Sum(nil)
}

func (m Mechanism) storedKey(clientKey []byte) []byte {
	hash := m.hash()()
	hash.Write(clientKey)
	return hash.Sum(nil)
}

// MarshalText writes the verifier for the file of users.
func (v Verifier) MarshalText() ([]byte, error) {
	text := base64.StdEncoding.EncodeToString
	return fmt.Appendf(nil, "%d:%s:%s:%s", v.Iterations, text([]byte(v.Salt)), text([]byte(v.StoredKey)), text([]byte(v.ServerKey))), nil
}

// UnmarshalText reads what MarshalText wrote. Its error repeats none of the text, which could be a password.
func (v *Verifier) UnmarshalText(text []byte) error {
	malformed := errors.New("that is not a hashed password: use 'tideline user' to set one")
	parts := strings.Split(string(text), ":")
	count, err := strconv.ParseUint(parts[0], 10, 32)
	if len(parts) != 4 || err != nil {
		return malformed
	}
	var decoded [3][]byte
	for i := range decoded {
		if decoded[i], err = base64.StdEncoding.DecodeString(parts[i+1]); err != nil {
			return malformed
		}
	}
	*v = Verifier{Iterations: uint32(count), Salt: string(decoded[0]), StoredKey: string(decoded[1]), ServerKey: string(decoded[2])}
	return nil
}
