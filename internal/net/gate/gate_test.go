package gate

import (
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener at which somebody is always waiting.
type pipes struct {
	net.Listener
	last net.Conn
}

func (p *pipes) Accept() (server net.Conn, _ error) {
	server, p.last = net.Pipe()
	return server, nil
}

func start(options Options) (accept func() (server, client net.Conn)) {
	source := new(pipes)
	listener := Guard(source, options)
	return func() (net.Conn, net.Conn) {
		server, _ := listener.Accept()
		return server, source.last
	}
}

func isOpen(server net.Conn) bool {
	synctest.Wait()
	return Context(server).Err() == nil
}

func expect(t *testing.T, holds bool, rule string) {
	t.Helper()
	if !holds {
		t.Fatal("expected that", rule)
	}
}

func TestStrangersHaveLittleTimeAndFewBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accept := start(Options{Connections: 1})
		stranger, client := accept()
		user, _ := accept()
		Admit(user)
		go client.Write(make([]byte, 2*strangerBytes))
		heard, err := io.ReadAll(stranger)
		expect(t, len(heard) == strangerBytes && errors.Is(err, errTalkative), "a stranger is heard only so far")
		time.Sleep(LoginTime)
		expect(t, !isOpen(stranger) && Admit(stranger) != nil, "a stranger's time runs out")
		time.Sleep(time.Hour)
		expect(t, isOpen(user), "a user's does not")
	})
}

func TestSilentStrangersCannotShutThePort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accept, began := start(Options{Connections: 2}), time.Now()
		user, _ := accept()
		Admit(user)
		var strangers []net.Conn
		for range DefaultStrangers {
			stranger, _ := accept()
			strangers = append(strangers, stranger)
		}
		newcomer, _ := accept()
		expect(t, time.Since(began) == fairTime, "a newcomer waits until the oldest has had its chance")
		expect(t, !isOpen(strangers[0]) && isOpen(strangers[1]) && isOpen(user), "only the oldest stranger makes way")
		expect(t, Admit(newcomer) == nil, "strangers take no place of a user")
		expect(t, Admit(newcomer) == nil, "to be admitted again takes no second one")
		expect(t, Admit(strangers[1]) != nil, "the port is then full")
		user.Close()
		user.Close()
		expect(t, Admit(strangers[1]) == nil && Admit(strangers[2]) != nil, "a connection gives back one place")
	})
}

func TestIdleConnectionsAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := start(Options{Connections: 1, Idle: time.Minute})()
		Admit(server)
		go io.Copy(io.Discard, server)
		go io.Copy(io.Discard, client)
		for _, speaker := range []net.Conn{client, client, server, server} {
			speaker.Write([]byte{0})
			time.Sleep(59 * time.Second)
			expect(t, isOpen(server), "a byte in either direction keeps it open")
		}
		time.Sleep(17 * time.Second)
		expect(t, !isOpen(server), "it is closed within a quarter as long again")
	})
}

func TestAUserHasOneQuotaForAllDoors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{Connections: 10, Users: NewUserQuota(1)}
		native, kafka := start(options), start(options)
		first, _ := native()
		second, _ := kafka()
		other, _ := kafka()
		expect(t, AdmitUser(first, "mallory") == nil, "her first connection is admitted")
		expect(t, AdmitUser(second, "mallory") != nil, "her second is refused, though it is at another door")
		expect(t, AdmitUser(other, "bob") == nil, "another user's is admitted")
		first.Close()
		expect(t, AdmitUser(second, "mallory") == nil, "closing a connection frees its place for any door")
	})
}

func TestTwoUsersCannotTakeAllConnections(t *testing.T) {
	files := NewUserQuota(60)
	files.Total = 100
	for name, options := range map[string]Options{
		"a port":     {Connections: 100, PerUser: 60},
		"open files": {Connections: 1000, PerUser: 600, Users: files},
	} {
		accept := start(options)
		admits := func(user string) bool {
			server, _ := accept()
			t.Cleanup(func() { server.Close() })
			return AdmitUser(server, user) == nil
		}
		for _, greedy := range []string{"mallory", "trudy"} {
			for admits(greedy) {
			}
		}
		for range 5 {
			expect(t, admits("alice"), "two users leave some of "+name)
		}
	}
}

// The sizes are a fiftieth of the defaults, with which it takes about ten users.
func TestTenUsersCannotTakeAllConnections(t *testing.T) {
	accept := start(Options{Connections: 400, PerUser: 240})
	admits := func(user string) bool {
		server, _ := accept()
		t.Cleanup(func() { server.Close() })
		return AdmitUser(server, user) == nil
	}
	for greedy := range 10 {
		for admits(fmt.Sprint("mallory ", greedy)) {
		}
	}
	if !admits("alice") {
		t.Error("a user with no connection is refused")
	}
}

func (*pipes) Addr() net.Addr { return nil }
