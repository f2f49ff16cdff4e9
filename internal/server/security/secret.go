package security

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
)

const (
	// iterations is SCRAM's usual count, and the least that Kafka's clients accept. Every SCRAM client pays it for
	// every connection. It is not what protects a stolen file: that is the 128 random bits of each password.
	iterations = 4096
	saltBytes  = 16
)

// Mechanism is a way to prove a password, by its name in SASL.
type Mechanism string

// The mechanisms. Plain sends the password itself, inside TLS, as the native and HTTP doors do.
const (
	Plain    Mechanism = "PLAIN"
	Scram256 Mechanism = "SCRAM-SHA-256"
	Scram512 Mechanism = "SCRAM-SHA-512"
)

func (m Mechanism) hash() scram.HashGeneratorFcn {
	if m == Scram512 {
		return scram.SHA512
	}
	return scram.SHA256
}

// Verifier is what can check a password but not reveal it. Its text is "iterations:salt:stored key:server key".
type Verifier scram.StoredCredentials

// derive takes the password as it is, without SASLprep, as Kafka's clients do.
func derive(mechanism Mechanism, password string, factors scram.KeyFactors) (Verifier, error) {
	client, err := mechanism.hash().NewClientUnprepped("", password, "")
	if err != nil {
		return Verifier{}, err
	}
	stored, err := client.GetStoredCredentialsWithError(factors)
	return Verifier(stored), err
}

func newVerifier(mechanism Mechanism, password string) (Verifier, error) {
	return derive(mechanism, password, scram.KeyFactors{Salt: string(randomBytes(saltBytes)), Iters: iterations})
}

func randomBytes(count int) []byte {
	random := make([]byte, count)
	rand.Read(random)
	return random
}

// accepts checks a password against a verifier for Scram256. It also returns RFC 5802's ClientKey.
func (v Verifier) accepts(password string) (clientKey []byte, accepted bool) {
	salted, err := pbkdf2.Key(sha256.New, password, []byte(v.Salt), v.Iters, sha256.Size)
	clientKey = Scram256.sign(salted, "Client Key")
	return clientKey, err == nil && hmac.Equal(Scram256.storedKey(clientKey), v.StoredKey)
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
	return fmt.Appendf(nil, "%d:%s:%s:%s", v.Iters, text([]byte(v.Salt)), text(v.StoredKey), text(v.ServerKey)), nil
}

// UnmarshalText reads what MarshalText wrote. Its error repeats none of the text, which could be a password.
func (v *Verifier) UnmarshalText(text []byte) error {
	malformed := errors.New("that is not a hashed password: use 'tideline user' to set one")
	parts := strings.Split(string(text), ":")
	count, err := strconv.Atoi(parts[0])
	if len(parts) != 4 || err != nil || count < iterations || count > 256*iterations {
		return malformed
	}
	var decoded [3][]byte
	for i := range decoded {
		if decoded[i], err = base64.StdEncoding.DecodeString(parts[i+1]); err != nil || len(decoded[i]) < saltBytes {
			return malformed
		}
	}
	v.Iters, v.Salt, v.StoredKey, v.ServerKey = count, string(decoded[0]), decoded[1], decoded[2]
	return nil
}
