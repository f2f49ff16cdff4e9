package security

import (
	"context"
	"crypto/hmac"
	"crypto/subtle"
	"encoding/base64"
	"strings"

	"github.com/xdg-go/scram"
)

// scramLogin is one run of RFC 5802: the client's first token, the challenge, the client's proof, and the server's.
type scramLogin struct {
	mechanism    Mechanism
	conversation *scram.ServerConversation
	claimed      *User // Nil if there is no such user.
	verifier     Verifier

	first, challenge string
}

func (k *Keyring) beginScram(mechanism Mechanism) Exchange {
	l := &scramLogin{mechanism: mechanism}
	server, err := mechanism.hash().NewServer(func(name string) (scram.StoredCredentials, error) {
		l.claimed = k.current.Load().users[name]
		l.verifier = k.verifier(l.claimed, name, mechanism)
		return scram.StoredCredentials(l.verifier), nil
	})
	if err != nil {
		return nil
	}
	l.conversation = server.NewConversation()
	return l.step
}

func (l *scramLogin) step(_ context.Context, token []byte) ([]byte, *User, error) {
	if l.conversation.Done() {
		return nil, nil, ErrStranger
	}
	answer, err := l.conversation.Step(string(token))
	if err == nil && !l.conversation.Done() {
		l.first, l.challenge = string(token), answer
		return []byte(answer), nil, nil
	}
	proven := err == nil && l.conversation.Valid()
	if !proven && l.challenge != "" {
		answer, proven = l.checkDoubledNonce(string(token))
	}
	if actAs := l.conversation.AuthzID(); !proven || l.claimed == nil || actAs != "" && actAs != l.claimed.Name {
		return nil, nil, ErrStranger
	}
	return []byte(answer), l.claimed, nil
}

// checkDoubledNonce checks the proof of librdkafka before 2.6.1, which is in the kcat of today's distributions. It
// writes its own nonce twice, which the library rightly refuses. Its proof still covers this exchange's challenge,
// so it is as hard to forge or replay as any other.
func (l *scramLogin) checkDoubledNonce(final string) (answer string, proven bool) {
	bare, plain := strings.CutPrefix(l.first, "n,,")
	_, clientNonce, _ := strings.Cut(bare, ",r=")
	nonce, _, _ := strings.Cut(strings.TrimPrefix(l.challenge, "r="), ",")
	withoutProof := "c=biws,r=" + clientNonce + nonce
	encoded, doubled := strings.CutPrefix(final, withoutProof+",p=")
	proof, err := base64.StdEncoding.DecodeString(encoded)
	hash := l.mechanism.hash()
	if !plain || !doubled || err != nil || len(proof) != hash().Size() {
		return "", false
	}
	sign := func(key []byte) []byte {
		signer := hmac.New(hash, key)
		signer.Write([]byte(bare + "," + l.challenge + "," + withoutProof))
		return signer.Sum(nil)
	}
	subtle.XORBytes(proof, proof, sign(l.verifier.StoredKey)) // That leaves the client's key, if the proof is true.
	stored := hash()
	stored.Write(proof)
	if !hmac.Equal(stored.Sum(nil), l.verifier.StoredKey) {
		return "", false
	}
	return "v=" + base64.StdEncoding.EncodeToString(sign(l.verifier.ServerKey)), true
}
