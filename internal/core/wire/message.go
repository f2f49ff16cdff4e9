package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Message is anything sent over a connection. Its header is little-endian:
//
//	0        4               8             12
//	+--------+---------------+-------------+-----+--------
//	| length | CRC of length | CRC of body | tag | fields
//	+--------+---------------+-------------+-----+--------
//
// The length has a checksum of its own so that a flipped bit cannot leave the reader waiting for bytes that will
// never come. A message is never changed after it has been handed to another component.
type Message interface {
	Value
	messageTag() uint8
}

const (
	// ProtocolVersion is the version of clients' messages, which a Hello states. They only grow: by new tags, and as Codec.More
	// says. It rises when a node gains something to say that older clients cannot skip, and must not be sent.
	ProtocolVersion = 11
	// FirstProtocolVersion is the oldest that is served, by this release and every later one.
	FirstProtocolVersion = 10
	// PeerProtocolVersion is what a PeerHello states. It need never change, since each Envelope states its own Format.
	PeerProtocolVersion = 10
	// MessageHeaderBytes is the size of the header before a message's body.
	MessageHeaderBytes = 12
)

// ErrTooLarge reports a message over MaxMessageBytes.
var ErrTooLarge = errors.New("message too large")

// ErrNotARequest reports a message that only replicas send, from a client.
var ErrNotARequest = errors.New("no client may send that message")

const (
	tagHello = iota + 1
	tagWelcome
	tagPeerHello
	tagEnvelope
	tagPing
	tagPong
	tagResult
	tagAppendRequest
	tagClientRequest
	tagReadRequest
	tagCredit
	tagCancel
	tagEntries
	tagEndRequest
	tagEnd
	tagStatusRequest
	tagStatus
	tagHandoverRequest
	tagMemberRequest
	tagTopicRequest
	tagGroupRequest
	tagCatalogRequest
	tagCatalog
	tagLogin
	tagArriving
)

func freshMessage(tag uint8) Message {
	switch tag {
	case tagHello:
		return new(Hello)
	case tagVoucher:
		return new(Voucher)
	case tagCommitted:
		return new(Committed)
	case tagWelcome:
		return new(Welcome)
	case tagPeerHello:
		return new(PeerHello)
	case tagEnvelope:
		return new(Envelope)
	case tagPing:
		return new(Ping)
	case tagPong:
		return new(Pong)
	case tagResult:
		return new(Result)
	case tagAppendRequest:
		return new(AppendRequest)
	case tagClientRequest:
		return new(ClientRequest)
	case tagReadRequest:
		return new(ReadRequest)
	case tagCredit:
		return new(Credit)
	case tagCancel:
		return new(Cancel)
	case tagEntries:
		return new(Entries)
	case tagEndRequest:
		return new(EndRequest)
	case tagEnd:
		return new(End)
	case tagStatusRequest:
		return new(StatusRequest)
	case tagStatus:
		return new(Status)
	case tagHandoverRequest:
		return new(HandoverRequest)
	case tagGiveUpRequest:
		return new(GiveUpRequest)
	case tagFinalizeRequest:
		return new(FinalizeRequest)
	case tagIntroduceRequest:
		return new(IntroduceRequest)
	case tagResumeRequest:
		return new(ResumeRequest)
	case tagMemberRequest:
		return new(MemberRequest)
	case tagTopicRequest:
		return new(TopicRequest)
	case tagTxnRequest:
		return new(TxnRequest)
	case tagUsersRequest:
		return new(UsersRequest)
	case tagCursorRequest:
		return new(CursorRequest)
	case tagGroupRequest:
		return new(GroupRequest)
	case tagShardsRequest:
		return new(ShardsRequest)
	case tagCatalogRequest:
		return new(CatalogRequest)
	case tagCatalog:
		return new(Catalog)
	case tagSeeking:
		return new(Seeking)
	case tagArriving:
		return new(Arriving)
	}
	return freshSecurityMessage(tag)
}

func freshSecurityMessage(tag uint8) Message {
	switch tag {
	case tagTokenLogin:
		return new(TokenLogin)
	case tagLogin:
		return new(Login)
	case tagAuditRequest:
		return new(AuditRequest)
	}
	return nil
}

func (*Hello) messageTag() uint8           { return tagHello }
func (*Welcome) messageTag() uint8         { return tagWelcome }
func (*PeerHello) messageTag() uint8       { return tagPeerHello }
func (*Envelope) messageTag() uint8        { return tagEnvelope }
func (*Ping) messageTag() uint8            { return tagPing }
func (*Arriving) messageTag() uint8        { return tagArriving }
func (*Seeking) messageTag() uint8         { return tagSeeking }
func (*Pong) messageTag() uint8            { return tagPong }
func (*Result) messageTag() uint8          { return tagResult }
func (*AppendRequest) messageTag() uint8   { return tagAppendRequest }
func (*ClientRequest) messageTag() uint8   { return tagClientRequest }
func (*ReadRequest) messageTag() uint8     { return tagReadRequest }
func (*Credit) messageTag() uint8          { return tagCredit }
func (*Cancel) messageTag() uint8          { return tagCancel }
func (*Entries) messageTag() uint8         { return tagEntries }
func (*EndRequest) messageTag() uint8      { return tagEndRequest }
func (*End) messageTag() uint8             { return tagEnd }
func (*StatusRequest) messageTag() uint8   { return tagStatusRequest }
func (*Status) messageTag() uint8          { return tagStatus }
func (*HandoverRequest) messageTag() uint8 { return tagHandoverRequest }
func (*MemberRequest) messageTag() uint8   { return tagMemberRequest }
func (*TopicRequest) messageTag() uint8    { return tagTopicRequest }
func (*GroupRequest) messageTag() uint8    { return tagGroupRequest }
func (*CatalogRequest) messageTag() uint8  { return tagCatalogRequest }
func (*Catalog) messageTag() uint8         { return tagCatalog }
func (*Login) messageTag() uint8           { return tagLogin }

func codeMessage(c *Codec, message *Message) { tagged(c, message, Message.messageTag, freshMessage) }

// CheckRequest refuses a message that a client may not send, by its header and tag alone, so that it is not decoded.
// It returns the most memory that decoding can take. An element of a list may take 16 times more than it took bytes.
func CheckRequest(start []byte) (decodedBytes int, err error) {
	const listFactor = 16
	length, err := MessageLength(start)
	if err != nil || length == MessageHeaderBytes {
		return 0, err
	}
	switch start[MessageHeaderBytes] {
	case tagAppendRequest:
		return length, nil // Only one that Check refuses takes much more, and that is dropped at once.
	case tagReadRequest, tagEndRequest, tagCatalogRequest, tagGroupRequest, tagResumeRequest, tagCursorRequest, tagTxnRequest, tagUsersRequest:
		return min(listFactor*length, length+MaxMessageBytes), nil
	case tagHello, tagLogin, tagTokenLogin, tagPing, tagCredit, tagCancel, tagStatusRequest,
		tagClientRequest, tagTopicRequest, tagHandoverRequest, tagMemberRequest, tagGiveUpRequest, tagFinalizeRequest, tagIntroduceRequest:
		return length, nil
	}
	return 0, ErrNotARequest
}

// BeginsAppend reports whether these are the first bytes of an AppendRequest.
func BeginsAppend(start []byte) bool {
	return len(start) > MessageHeaderBytes && start[MessageHeaderBytes] == tagAppendRequest
}

// BeginsLogin is the same for a Login or a TokenLogin.
func BeginsLogin(start []byte) bool {
	return len(start) > MessageHeaderBytes && (start[MessageHeaderBytes] == tagLogin || start[MessageHeaderBytes] == tagTokenLogin)
}

// Coder holds the little memory that coding a message needs, for whoever codes too many to allocate it each time.
type Coder struct {
	codec   Codec
	message Message
}

// Encode appends the message, with its header, to buffer.
func Encode(buffer []byte, message Message) []byte { return new(Coder).Encode(buffer, message) }

// Encode is the function of that name.
func (c *Coder) Encode(buffer []byte, message Message) []byte {
	start := len(buffer)
	*c = Coder{Codec{data: append(buffer, make([]byte, MessageHeaderBytes)...)}, message}
	codeMessage(&c.codec, &c.message)
	buffer, *c = c.codec.data, Coder{}
	encoded := buffer[start+MessageHeaderBytes:]
	putMessageHeader(buffer[start:], len(encoded), Checksum(encoded))
	return buffer
}

// MessageLength reads a message's whole length, header included, from its first MessageHeaderBytes.
func MessageLength(header []byte) (int, error) {
	if len(header) < MessageHeaderBytes || binary.LittleEndian.Uint32(header[4:]) != Checksum(header[:4]) {
		return 0, fmt.Errorf("%w: not a Tideline message header", ErrMalformed)
	}
	length := binary.LittleEndian.Uint32(header)
	if length > MaxMessageBytes {
		return 0, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, length, MaxMessageBytes)
	}
	return MessageHeaderBytes + int(length), nil
}

// Decode verifies and decodes exactly one message, header included. The message keeps data, so the caller must not
// reuse it. After an error the connection cannot be trusted and should be closed.
func Decode(data []byte) (Message, error) { return new(Coder).Decode(data) }

// Decode is the function of that name.
func (c *Coder) Decode(data []byte) (Message, error) { return c.decode(data, freshMessage) }

func (c *Coder) decode(data []byte, fresh func(tag uint8) Message) (Message, error) {
	length, err := MessageLength(data)
	if err != nil {
		return nil, err
	}
	encoded := data[MessageHeaderBytes:]
	if length != len(data) || binary.LittleEndian.Uint32(data[8:]) != Checksum(encoded) {
		return nil, fmt.Errorf("%w: the message's checksum does not match", ErrMalformed)
	}
	c.codec = Codec{data: encoded, decoding: true, maxElements: MaxMessageBytes / BatchHeaderBytes}
	tagged(&c.codec, &c.message, Message.messageTag, fresh)
	if c.codec.remaining() > 0 && mayIgnore(c.message, c.codec.Rest()) {
		c.codec.at = len(encoded)
	}
	message, err := c.message, c.codec.finish()
	if *c = (Coder{}); err != nil {
		return nil, fmt.Errorf("%w: the message's fields do not parse", err)
	}
	return message, nil
}
