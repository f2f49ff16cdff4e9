package native

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"

	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
	"tideline/internal/server/traffic"
)

var (
	errNoTLS      = errors.New("this replica takes only TLS: give the client the cluster's authority, a user and a password")
	errNoLogin    = errors.New("this replica needs a user and a password, or a token, of under 4 KiB")
	errOtherLogin = errors.New("this listener takes a certificate as the login, and no password or token")
)

// admit returns who has connected, or else nil, having told them why not.
func admit(connection net.Conn, reader *socket.Reader, keyring *security.Keyring, hub *session.Hub) *security.User {
	user, err := identify(connection, reader, keyring)
	if err == nil {
		if err = gate.AdmitUser(connection, user.Name); err == nil {
			return user
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return nil // It was only looking whether the port is open, or changed its mind with its session's ticket unread.
	}
	answerOn, code := connection, wire.Unauthenticated
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		answerOn, err = plain.Conn, errNoTLS
	} else if err != errNoLogin && err != errOtherLogin && !errors.Is(err, security.ErrStranger) {
		code = wire.Busy // Only a verdict on the credentials may make a client give up.
	}
	gate.Complain(connection, err)
	hub.RejectLogin(traffic.Native, connection.RemoteAddr().String(), err)
	socket.Write(answerOn, &wire.Result{Code: code, Detail: err.Error()})
	socket.Linger(answerOn)
	return nil
}

func identify(connection net.Conn, reader *socket.Reader, keyring *security.Keyring) (*security.User, error) {
	if keyring == nil {
		return security.Anyone, nil
	}
	if err := socket.AcceptHandshake(gate.Context(connection), connection); err != nil {
		return nil, err
	}
	length, err := reader.Length()
	if err != nil {
		return nil, err
	}
	if gate.LabelOf[*config.Listener](connection).TakesCertificates() {
		if start, _ := reader.Peek(min(length, wire.MessageHeaderBytes+1)); wire.BeginsLogin(start) {
			return nil, errOtherLogin
		}
		return keyring.AuthenticateConnection(connection)
	}
	if length > gate.LoginBytes {
		return nil, errNoLogin
	}
	message, err := reader.Next()
	if err != nil {
		return nil, err
	}
	switch login := message.(type) {
	case *wire.Login:
		return keyring.Authenticate(gate.Context(connection), login.User, login.Password)
	case *wire.TokenLogin:
		return keyring.AuthenticateToken(gate.Context(connection), login.Token)
	}
	return nil, errNoLogin
}
