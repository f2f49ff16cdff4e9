package kafka

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/net/gate"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
)

// lengthBytes is the size of the length before each request or bare token.
const lengthBytes = 4

var (
	errNoLogin   = errors.New("a Kafka client did not begin with SASL: it needs security.protocol=SASL_SSL")
	errMechanism = errors.New("a Kafka client asked for a SASL mechanism that is not served")
)

// login is a connection until its client has proved who it is. It has no session yet, so it can reach nothing.
type login struct {
	ctx     context.Context
	keyring *security.Keyring
	reader  *socket.Reader
	client  io.Writer
	names   broker.TopicNames

	software string            // What the client has called itself.
	exchange security.Exchange // Nil until the handshake.
	bare     bool              // After a handshake of version 0, tokens come without a request around them.

	// lastAnswer tells the client that it is in. It is not yet written when run returns: see connection.greet.
	lastAnswer []byte
}

func (l *login) run() (user *security.User, err error) {
	if l.keyring == nil {
		return security.Anyone, nil
	}
	for user == nil && err == nil {
		var data []byte
		switch data, err = l.next(); {
		case err != nil:
		case l.bare:
			user, err = l.takeToken(data[lengthBytes:])
		default:
			user, err = l.takeRequest(data)
		}
	}
	return user, err
}

func (l *login) next() ([]byte, error) {
	prefix, err := l.reader.Peek(lengthBytes)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix)
	if length > gate.LoginBytes {
		return nil, errNoLogin
	}
	return l.reader.Take(lengthBytes + int(length))
}

func (l *login) takeToken(token []byte) (*security.User, error) {
	answer, user, err := l.exchange(l.ctx, token)
	if err == nil {
		err = l.answer(kbin.AppendBytes(nil, answer), user != nil)
	}
	return user, err
}

func (l *login) answer(data []byte, isLast bool) error {
	if isLast {
		l.lastAnswer = data
		return nil
	}
	_, err := l.client.Write(data)
	return err
}

// finish writes the last answer, if there was a login.
func (l *login) finish() error {
	if l.lastAnswer == nil {
		return nil
	}
	_, err := l.client.Write(l.lastAnswer)
	return err
}

func (l *login) takeRequest(data []byte) (user *security.User, err error) {
	request, err := protocol.Decode(data)
	if err != nil {
		return nil, err
	}
	response := request.Body.ResponseKind()
	switch body := request.Body.(type) {
	case *kmsg.ApiVersionsRequest:
		response = broker.Versions(body, l.names)
		l.software = strings.Clone(body.ClientSoftwareName)
	case *kmsg.SASLHandshakeRequest:
		err = l.shakeHands(body, response.(*kmsg.SASLHandshakeResponse))
	case *kmsg.SASLAuthenticateRequest:
		if l.exchange == nil {
			return nil, errNoLogin
		}
		user, err = authenticate(l.ctx, l.exchange, body, response.(*kmsg.SASLAuthenticateResponse))
		if err != nil && !errors.Is(err, security.ErrStranger) {
			return nil, err // Clients give up after any code, and try again after a hang-up.
		}
	default:
		return nil, errNoLogin
	}
	data = protocol.Encode(nil, protocol.Response{Correlation: request.Correlation, Body: response})
	writeErr := l.answer(data, user != nil && err == nil)
	return user, errors.Join(err, writeErr)
}

func (l *login) shakeHands(request *kmsg.SASLHandshakeRequest, response *kmsg.SASLHandshakeResponse) error {
	response.SupportedMechanisms = l.keyring.Mechanisms()
	if l.exchange, l.bare = l.keyring.Begin(security.Mechanism(request.Mechanism)), request.Version == 0; l.exchange == nil {
		response.ErrorCode = protocol.UnsupportedSASLMechanism
		return errMechanism
	}
	return nil
}

// authenticate takes one step of an exchange. The last tells the client how long its login will last, so that it can renew that in time.
func authenticate(
	ctx context.Context, exchange security.Exchange, request *kmsg.SASLAuthenticateRequest, response *kmsg.SASLAuthenticateResponse,
) (user *security.User, err error) {
	if response.SASLAuthBytes, user, err = exchange(ctx, request.SASLAuthBytes); err != nil {
		response.ErrorCode, response.ErrorMessage = protocol.SASLAuthenticationFailed, new(err.Error())
		return nil, err
	}
	if user != nil && !user.Expiry().IsZero() {
		response.SessionLifetimeMillis = max(time.Until(user.Expiry()).Milliseconds(), 1) // Zero would be for ever.
	}
	return user, nil
}
