package security

import (
	"context"
	"crypto/subtle"
	"encoding/base64"
	"strings"

	"github.com/xdg-go/scram"
)

// scramLogin is one run of RFC 5802: the client's first token, the challenge, the client's proof, and the server's.
type scramLogin struct {
	keyring      *Keyring
	users        *roll
	mechanism    Mechanism
	conversation *scram.ServerConversation
	claimed      *User // Nil if there is no such user.
	verifier     Verifier

	first, challenge string
}

func (k *Keyring) beginScram(mechanism Mechanism) Exchange {
	l := &scramLogin{keyring: k, users: k.users.Load(), mechanism: mechanism}
	server, err := mechanism.hash().NewServer(func(name string) (scram.StoredCredentials, error) {
		l.claimed = l.users.byName[name]
		l.verifier = k.verifier(l.claimed, name, mechanism)
		return l.verifier.credentials(), nil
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
		return nil, nil, l.keyring.refusal(l.users, l.claimed)
	}
	if clientKey, _, valid := l.recoverClientKey(string(token)); valid {
		l.keyring.noteLogin(l.claimed, clientKey)
	}
	return []byte(answer), l.claimed, nil
}

// recoverClientKey takes the client's key out of the proof in its last token. It also returns the text that both sides sign.
func (l *scramLogin) recoverClientKey(final string) (clientKey []byte, signed string, valid bool) {
	const headerFields = 2 // The channel binding and the authorization ID.
	fields := strings.SplitN(l.first, ",", headerFields+1)
	withoutProof, encoded, _ := strings.Cut(final, ",p=")
	signed = fields[len(fields)-1] + "," + l.challenge + "," + withoutProof
	signature := l.mechanism.sign([]byte(l.verifier.StoredKey), signed)
	proof, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(proof) != len(signature) {
		return nil, "", false
	}
	clientKey = make([]byte, len(proof))
	subtle.XORBytes(clientKey, proof, signature)
	return clientKey, signed, l.verifier.hasClientKey(l.mechanism, clientKey)
}

// checkDoubledNonce checks the proof of librdkafka before 2.6.1, which is in the kcat of today's distributions. It
// writes its own nonce twice, which the library rightly refuses. Its proof still covers this exchange's challenge,
// so it is as hard to forge or replay as any other.
func (l *scramLogin) checkDoubledNonce(final string) (answer string, proven bool) {
	bare, plain := strings.CutPrefix(l.first, "n,,")
	_, clientNonce, _ := strings.Cut(bare, ",r=")
	nonce, _, _ := strings.Cut(strings.TrimPrefix(l.challenge, "r="), ",")
	doubled := strings.HasPrefix(final, "c=biws,r="+clientNonce+nonce+",p=")
	_, signed, valid := l.recoverClientKey(final)
	if !plain || !doubled || !valid {
		return "", false
	}
	return "v=" + base64.StdEncoding.EncodeToString(l.mechanism.sign([]byte(l.verifier.ServerKey), signed)), true
}
