package kafka

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/net/socket"
	"tideline/internal/server/security/securitytest"
)

// The password is new for each run, so no input may get in.
func FuzzLogin(f *testing.F) {
	encode := func(request kmsg.Request) []byte { return new(kmsg.RequestFormatter).AppendRequest(nil, request, 1) }
	for mechanism, tokens := range map[string][]string{
		"PLAIN":         {"\x00admin\x00guess"},
		"SCRAM-SHA-256": {"n,,n=admin,r=nonce", "c=biws,r=nonce,p=AAAA"},
		"SCRAM-SHA-512": {"n,a=admin,n=nobody,r=nonce", "c=biws,r=noncenonce,p=AAAA"},
	} {
		bare := encode(&kmsg.SASLHandshakeRequest{Mechanism: mechanism})
		framed := slices.Concat(encode(&kmsg.ApiVersionsRequest{Version: 3}),
			encode(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: mechanism}))
		for _, token := range tokens {
			bare = kbin.AppendBytes(bare, []byte(token))
			framed = append(framed, encode(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte(token)})...)
		}
		f.Add(bare)
		f.Add(framed)
	}
	keyring := securitytest.NewCluster(f, 7).Keyring(1)
	f.Fuzz(func(t *testing.T, input []byte) {
		l := login{
			ctx:     t.Context(),
			keyring: keyring,
			reader:  socket.NewReader(bytes.NewReader(input), nil),
			client:  io.Discard,
		}
		if user, err := l.run(); user != nil || err == nil {
			t.Errorf("a stranger got in as %v, %v", user, err)
		}
	})
}
