package main

import (
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// proxy stands before the broker, and can lose the answer to a produce.
type proxy struct {
	beforeLoss atomic.Pointer[func()]
}

func startProxy(front, broker string) *proxy {
	p, listener := new(proxy), must(net.Listen("tcp", front))
	go func() {
		for {
			go p.forward(must(listener.Accept()), must(net.Dial("tcp", broker)))
		}
	}()
	return p
}

// loseNextAnswer holds back the answer to the next produce while meanwhile runs, and then breaks its connection.
func (p *proxy) loseNextAnswer(meanwhile func()) { p.beforeLoss.Store(&meanwhile) }

func (p *proxy) forward(client, broker net.Conn) {
	defer client.Close()
	defer broker.Close()
	var produces sync.Map // By correlation ID.
	go func() {
		defer broker.Close()
		for request := readMessage(client); request != nil; request = readMessage(client) {
			if kmsg.Key(binary.BigEndian.Uint16(request[4:])) == kmsg.Produce {
				produces.Store(string(request[8:12]), true)
			}
			broker.Write(request)
		}
	}()
	for answer := readMessage(broker); answer != nil; answer = readMessage(broker) {
		if _, isProduce := produces.LoadAndDelete(string(answer[4:8])); isProduce {
			if meanwhile := p.beforeLoss.Swap(nil); meanwhile != nil {
				(*meanwhile)()
				return
			}
		}
		client.Write(answer)
	}
}

// readMessage returns a message with its length, or nil once the connection has ended.
func readMessage(from io.Reader) []byte {
	message := make([]byte, 4)
	if _, err := io.ReadFull(from, message); err != nil {
		return nil
	}
	message = append(message, make([]byte, binary.BigEndian.Uint32(message))...)
	if _, err := io.ReadFull(from, message[4:]); err != nil {
		return nil
	}
	return message
}
