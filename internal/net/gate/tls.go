package gate

import (
	"crypto/tls"
	"errors"
	"reflect"
	"time"
)

// After the handshake, crypto/tls does two things for a client that no door sees, and so none can charge for. It gathers
// a further handshake message of up to 256 KiB before it refuses that, and it answers every request for new keys, even
// when nobody reads the answers. The package has no setting for either, so the gate looks at its unexported fields. The
// tests fail if a release of Go renames them.
const (
	// lateHandshakeBytes is far more than the only such message that a client may send, which asks for new keys.
	lateHandshakeBytes = 256
	// A client may ask for new keys freeKeyUpdates times, and once more for each keyUpdateEvery that it has been connected.
	// Stock clients do so after many gigabytes, if ever.
	freeKeyUpdates = 16
	keyUpdateEvery = time.Minute
	// freeBufferBytes is what the handshake and small requests make TLS's buffer for records grow to.
	freeBufferBytes = 6 << 10
)

var (
	errLateHandshake = errors.New("it sent a TLS handshake message after the handshake")
	errKeyUpdates    = errors.New("it asked for new TLS keys too often")
	errBuffers       = errors.New("its user's TLS buffers hold all the memory that they may")
)

// tlsWatch is used only from within the TLS connection's own reads and writes, which hold the locks of these fields.
type tlsWatch struct {
	gathered, consumed reflect.Value // The buffer of handshake messages, and how much of it has been read.
	records            reflect.Value // The buffer of records that are arriving.
	alert              reflect.Value // The last alert that was sent, as its level and its kind.
	in, out            keyWatch
}

// keyWatch counts the changes of one direction's keys.
type keyWatch struct {
	secret  reflect.Value // From which they are made.
	last    uintptr       // It is 0 before the first look.
	updates int
}

func watchTLS(secured *tls.Conn) *tlsWatch {
	field := func(of reflect.Value, name string) reflect.Value {
		if of.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		return of.FieldByName(name)
	}
	fields := reflect.ValueOf(secured).Elem()
	w := &tlsWatch{
		gathered: field(field(fields, "hand"), "buf"), consumed: field(field(fields, "hand"), "off"),
		records: field(field(fields, "rawInput"), "buf"),
		alert:   field(fields, "tmp"),
		in:      keyWatch{secret: field(field(fields, "in"), "trafficSecret")},
		out:     keyWatch{secret: field(field(fields, "out"), "trafficSecret")},
	}
	if w.gathered.Kind() != reflect.Slice || !w.consumed.CanInt() || w.records.Kind() != reflect.Slice ||
		w.alert.Kind() != reflect.Array || w.in.secret.Kind() != reflect.Slice || w.out.secret.Kind() != reflect.Slice {
		return nil
	}
	return w
}

// hoards reports whether TLS, which is asking for more bytes, holds a part of a large handshake message.
func (w *tlsWatch) hoards() bool {
	return w != nil && w.gathered.Len()-int(w.consumed.Int()) > lateHandshakeBytes
}

// bufferBytes is how much TLS holds for arriving records, beyond what every connection needs.
func (w *tlsWatch) bufferBytes() int {
	if w == nil {
		return 0
	}
	return max(w.records.Cap()-freeBufferBytes, 0)
}

// sendsFatalAlert is called at each write. After some offences, such as a session ticket, crypto/tls fails only the
// present read. net/http ignores that failure if the read was its background one, and would keep the connection.
func (w *tlsWatch) sendsFatalAlert() bool {
	const closeNotify = 0 // Any other alert ends TLS's writing, even one that is only a warning.
	return w != nil && w.alert.Index(1).Uint() != closeNotify
}

// churnsWriteKeys is called before each write. The answer to a request for new keys is a write, so it sees every one.
func (w *tlsWatch) churnsWriteKeys(connectedAt time.Time) bool {
	return w != nil && w.out.churns(connectedAt)
}

// churnsReadKeys is called before each read, and so also sees the changes that ask for no answer. Those that arrived in
// one read count as one, which still bounds their work.
func (w *tlsWatch) churnsReadKeys(connectedAt time.Time) bool {
	return w != nil && w.in.churns(connectedAt)
}

func (k *keyWatch) churns(connectedAt time.Time) bool {
	previous := k.last
	k.last = k.secret.Pointer()
	if previous == 0 || previous == k.last {
		return false
	}
	k.updates++
	return k.updates > freeKeyUpdates+int(time.Since(connectedAt)/keyUpdateEvery)
}
