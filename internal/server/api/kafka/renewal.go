package kafka

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/net/gate"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
	"tideline/internal/server/traffic"
)

var (
	errLoginEnded  = errors.New("its login has ended")
	errOtherUser   = errors.New("a connection's login can be renewed only for the same user")
	errOutOfTurn   = errors.New("a Kafka client sent a SASL request out of turn")
	errLongRenewal = errors.New("a Kafka client sent a SASL request that is too long")
)

// renewal is the login of a connection that has a conversation. A client may log in again there at any time (KIP-368). Most do so
// only once they have something to send, so a connection outlives its token, and ends at the first other request after that.
type renewal struct {
	keyring  *security.Keyring // Nil without security.
	user     *security.User    // As of the latest login.
	exchange security.Exchange // Not nil between a handshake and the end of its login.
}

// serves leaves out the old handshake, after which tokens would come without a request around them.
func (r *renewal) serves(request kmsg.Request) bool {
	switch request.(type) {
	case *kmsg.SASLHandshakeRequest:
		return r.keyring != nil && request.GetVersion() > 0
	case *kmsg.SASLAuthenticateRequest:
		return r.keyring != nil
	}
	return false
}

// take may wait. After an error the connection must end, and the response is nil if the client should simply connect again.
func (r *renewal) take(ctx context.Context, request kmsg.Request) (kmsg.Response, error) {
	handshake, begins := request.(*kmsg.SASLHandshakeRequest)
	if begins != (r.exchange == nil) {
		return nil, errOutOfTurn
	}
	if !begins {
		return r.step(ctx, request.(*kmsg.SASLAuthenticateRequest))
	}
	response := request.ResponseKind().(*kmsg.SASLHandshakeResponse)
	response.SupportedMechanisms = r.keyring.Mechanisms()
	if r.exchange = r.keyring.Begin(security.Mechanism(handshake.Mechanism)); r.exchange == nil {
		response.ErrorCode = protocol.UnsupportedSASLMechanism
		return response, errMechanism
	}
	return response, nil
}

func (r *renewal) step(ctx context.Context, request *kmsg.SASLAuthenticateRequest) (kmsg.Response, error) {
	if len(request.SASLAuthBytes) > gate.LoginBytes {
		return nil, errLongRenewal
	}
	response := request.ResponseKind().(*kmsg.SASLAuthenticateResponse)
	switch user, err := authenticate(ctx, r.exchange, request, response); {
	case errors.Is(err, security.ErrStranger):
		return response, err
	case err != nil:
		return nil, err
	case user == nil: // The exchange has another step.
	case user.Name != r.user.Name:
		response.ErrorCode, response.ErrorMessage = protocol.SASLAuthenticationFailed, new(errOtherUser.Error())
		return response, errOtherUser
	case !user.Renews(r.user):
		return nil, errLoginEnded
	default:
		r.user, r.exchange = user, nil
	}
	return response, nil
}

// renew must not run on a poller.
func (in *intake) renew(request protocol.Request) {
	response, err := in.renewal.take(gate.Context(in.socket), request.Body)
	if err != nil {
		gate.Complain(in.socket, err)
		in.door.hub.RejectLogin(traffic.Kafka, in.socket.RemoteAddr().String(), err)
	}
	in.compute(func() {
		in.interject(func(now time.Duration) {
			if response != nil {
				in.conversation.FromLogin(now, request, response)
			}
			if err != nil {
				in.part(err)
			}
		})
	})
}

// accountChanged may be called on any goroutine.
func (c *connection) accountChanged() {
	c.compute(func() { c.interject(func(time.Duration) { c.part(errLoginEnded) }) })
}

// part is for within a turn.
func (c *connection) part(reason error) {
	if c.conversation.Part(reason); c.partingLimit == nil {
		c.partingLimit = time.AfterFunc(session.PartingLimit, func() { c.session.End(nil) })
	}
}
