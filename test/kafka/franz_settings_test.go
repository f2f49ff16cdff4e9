package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// kafkaTimeout is also how long a silent broker is shunned. Longer would keep a client from one that has come to lead.
const kafkaTimeout = 500 * time.Millisecond

// franzSettings is the settings that docs/kafka.md gives franz-go for promise 5. Without security, trust is nil.
func franzSettings(trust *tls.Config) []kgo.Opt {
	dialer := &shunner{tls: trust}
	return []kgo.Opt{
		kgo.Dialer(dialer.dial), kgo.WithHooks(dialer), kgo.RequestTimeoutOverhead(kafkaTimeout),
		kgo.ProduceRequestTimeout(100 * time.Millisecond), kgo.MetadataMinAge(100 * time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }),
	}
}

// shunner takes a broker that has just been silent for one that is down, so that all that is queued for it fails at once.
type shunner struct {
	tls    *tls.Config
	silent sync.Map // When each address last was.
}

func (s *shunner) dial(ctx context.Context, network, addr string) (connection net.Conn, err error) {
	if last, found := s.silent.Load(addr); found && time.Since(last.(time.Time)) < kafkaTimeout {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	dialer := &net.Dialer{Timeout: kafkaTimeout}
	if s.tls != nil {
		connection, err = (&tls.Dialer{NetDialer: dialer, Config: s.tls}).DialContext(ctx, network, addr)
	} else {
		connection, err = dialer.DialContext(ctx, network, addr)
	}
	s.note(addr, err)
	return connection, err
}

// OnBrokerRead is a kgo.HookBrokerRead.
func (s *shunner) OnBrokerRead(broker kgo.BrokerMetadata, _ int16, _ int, _, _ time.Duration, err error) {
	s.note(net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port))), err)
}

func (s *shunner) note(addr string, err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) {
		s.silent.Store(addr, time.Now())
	}
}
