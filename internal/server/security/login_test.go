package security_test

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
)

// prove answers a challenge by RFC 5802, with nothing of the server's library, after writing some text before the nonce.
func prove(bare, challenge, password, before string) string {
	fields := strings.Split(challenge, ",")
	salt, _ := base64.StdEncoding.DecodeString(fields[1][2:])
	sign := func(key []byte, text string) []byte {
		signer := hmac.New(sha256.New, key)
		signer.Write([]byte(text))
		return signer.Sum(nil)
	}
	salted, _ := pbkdf2.Key(sha256.New, password, salt, 4096, sha256.Size)
	key, final := sign(salted, "Client Key"), "c=biws,r="+before+fields[0][2:]
	stored := sha256.Sum256(key)
	subtle.XORBytes(key, key, sign(stored[:], bare+","+challenge+","+final))
	return final + ",p=" + base64.StdEncoding.EncodeToString(key)
}

func TestScramNeedsAFreshProofOfThePassword(t *testing.T) {
	cluster := securitytest.NewCluster(t, 7)
	keyring := cluster.Keyring(1)
	for _, example := range []struct {
		user, password, beforeNonce string
		admitted                    bool
	}{
		{"admin", cluster.Password(), "", true},
		{"admin", cluster.Password(), "mine", true}, // As old librdkafka does.
		{"admin", cluster.Password(), "other", false},
		{"admin", "guess", "", false},
		{"admin", "guess", "mine", false},
		{"nobody", cluster.Password(), "", false},
	} {
		bare, proof := "n="+example.user+",r=mine", ""
		for _, replayed := range []bool{false, true} {
			exchange := keyring.Begin(security.Scram256)
			challenge, user, err := exchange(t.Context(), []byte("n,,"+bare))
			if user != nil || err != nil {
				t.Fatalf("%+v: the first step gives %v, %v, which shows whether the user exists", example, user, err)
			}
			if !replayed {
				proof = prove(bare, string(challenge), example.password, example.beforeNonce)
			}
			_, user, err = exchange(t.Context(), []byte(proof))
			if want := example.admitted && !replayed; (user != nil) != want || (err == nil) != want {
				t.Errorf("%+v, replayed %t: got %v, %v", example, replayed, user, err)
			}
		}
	}
}

func TestPlainNeedsThePasswordEveryTime(t *testing.T) {
	cluster := securitytest.NewCluster(t, 7)
	keyring, password := cluster.Keyring(1), cluster.Password()
	for _, example := range []struct {
		token    string
		admitted bool
	}{
		{"\x00admin\x00" + password, true},
		{"admin\x00admin\x00" + password, true},
		{"\x00admin\x00guess", false},
		{"\x00admin\x00", false},
		{"\x00nobody\x00" + password, false},
		{"other\x00admin\x00" + password, false},
	} {
		_, user, err := keyring.Begin(security.Plain)(t.Context(), []byte(example.token))
		if (user != nil) != example.admitted || (err == nil) != example.admitted {
			t.Errorf("%q: got %v, %v", example.token, user, err)
		}
	}
}

func TestAReplicaStartsOnlyWithItsOwnCertificate(t *testing.T) {
	cluster, foreign := securitytest.NewCluster(t, 7), securitytest.NewCluster(t, 7)
	otherID, otherCluster, otherAuthority := cluster.Enrol(1), cluster.Enrol(2), cluster.Enrol(3)
	otherID.ID, otherCluster.Cluster, otherAuthority.Security.CA = 2, 8, foreign.Enrol(3).Security.CA
	for i, settings := range []config.Config{otherID, otherCluster, otherAuthority} {
		if _, err := security.Open(settings); err == nil || !strings.Contains(err.Error(), "tideline certify") {
			t.Errorf("mistake %d: %v", i, err)
		}
	}
}

func TestNoPasswordIsWrongAtANodeWhoseReplicaHasStalled(t *testing.T) {
	keyring := securitytest.NewCluster(t, 7).Keyring(1)
	for limit, isVerdict := range map[time.Duration]bool{time.Hour: true, 0: false} {
		keyring.LimitFreshness(limit)
		if _, err := keyring.Authenticate(t.Context(), "newcomer", "secret"); err == nil || errors.Is(err, security.ErrStranger) != isVerdict {
			t.Errorf("with users that are fresh for %v: %v", limit, err)
		}
	}
}

func TestLoginsEndWhenTheUsersAreNoLongerKnown(t *testing.T) {
	cluster := securitytest.NewCluster(t, 7)
	keyring := cluster.Keyring(1)
	before, err := keyring.Authenticate(t.Context(), "admin", cluster.Password())
	if keyring.SetUsers(wire.Users{}, access.Fresh); err != nil || before.Changed() {
		t.Fatalf("a login did not outlast a report of the same users: %v", err)
	}
	if keyring.SetUsers(wire.Users{}, access.Unknown); !before.Changed() {
		t.Error("it outlasted the lease")
	}
	if after, err := keyring.Authenticate(t.Context(), "admin", cluster.Password()); err != nil || after.Changed() {
		t.Errorf("nobody can log in to ask for the status: %v", err)
	}
}
