// Package protocol is Kafka's side of the door: the requests and versions that are served, their framing, and the
// error code for each way that the log can answer. It is pure.
//
// Messages are franz-go's kmsg types. Two are coded by hand: a produce request, because it is large enough that a false
// count could otherwise allocate a gigabyte, and a fetch response, so that its batches are copied once at most.
package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

const (
	// PrefixBytes is how much of a request RequestLength needs: its length and its key.
	PrefixBytes = 6
	// maxSmallBytes bounds every request but a produce.
	maxSmallBytes = 1 << 20
	// maxProduceBytes is Kafka's default for socket.request.max.bytes. franz-go and sarama fill a request up to it.
	maxProduceBytes = 100 << 20
)

// ErrRefused reports a request that is too large, does not parse or is not served. There is no way to answer one, so
// the connection must be closed.
var ErrRefused = errors.New("request refused")

// served stops short of the versions that name topics only by ID, but for Fetch. It otherwise goes as high as it can, because some
// clients are told the broker's version and never ask. It goes lower than today's clients need, because librdkafka
// switches features on by looking for old versions.
func served() []kmsg.ApiVersionsResponseApiKey {
	api := func(key kmsg.Key, oldest, newest int16) kmsg.ApiVersionsResponseApiKey {
		return kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MinVersion: oldest, MaxVersion: newest}
	}
	return []kmsg.ApiVersionsResponseApiKey{
		api(kmsg.Produce, 0, 12), api(kmsg.Fetch, 4, 18), api(kmsg.ListOffsets, 1, 11), api(kmsg.Metadata, 0, 13),
		api(kmsg.OffsetCommit, 1, 9), api(kmsg.OffsetFetch, 1, 9), api(kmsg.FindCoordinator, 0, 6),
		api(kmsg.JoinGroup, 0, 9), api(kmsg.Heartbeat, 0, 4), api(kmsg.LeaveGroup, 0, 5), api(kmsg.SyncGroup, 0, 5),
		api(kmsg.DescribeGroups, 0, 5), api(kmsg.ListGroups, 0, 5), api(kmsg.ApiVersions, 0, 4),
		api(kmsg.CreateTopics, 0, 7), api(kmsg.DeleteTopics, 0, 6), api(kmsg.DeleteRecords, 0, 2),
		api(kmsg.InitProducerID, 0, 5), api(kmsg.OffsetForLeaderEpoch, 0, 4), api(kmsg.DescribeConfigs, 0, 4),
		api(kmsg.CreatePartitions, 0, 3), api(kmsg.DeleteGroups, 0, 2), api(kmsg.OffsetDelete, 0, 0),
		api(kmsg.SASLHandshake, 0, 1), api(kmsg.SASLAuthenticate, 0, 2), api(kmsg.DescribeCluster, 0, 2),
		api(kmsg.AlterConfigs, 0, 2), api(kmsg.IncrementalAlterConfigs, 0, 1), api(kmsg.DescribeLogDirs, 0, 4),
		api(kmsg.DescribeACLs, 0, 3), api(kmsg.ListPartitionReassignments, 0, 0), api(kmsg.DescribeClientQuotas, 0, 1),
		api(kmsg.CreateACLs, 0, 3), api(kmsg.DeleteACLs, 0, 3), api(kmsg.AlterClientQuotas, 0, 1),
		api(kmsg.DescribeUserSCRAMCredentials, 0, 0), api(kmsg.AlterUserSCRAMCredentials, 0, 0), api(kmsg.DescribeQuorum, 0, 1),
		api(kmsg.AddPartitionsToTxn, 0, 3), api(kmsg.AddOffsetsToTxn, 0, 4), api(kmsg.TxnOffsetCommit, 0, 5), api(kmsg.EndTxn, 0, 5),
		api(kmsg.ListTransactions, 0, 2), api(kmsg.DescribeTransactions, 0, 0), api(kmsg.DescribeProducers, 0, 0),
		api(kmsg.ConsumerGroupHeartbeat, 0, 1), api(kmsg.ConsumerGroupDescribe, 0, 1),
		api(kmsg.ListConfigResources, 0, 1), api(kmsg.ElectLeaders, 0, 2),
	}
}

var servedAPIs = served()

func serves(key, version int16) bool {
	for _, api := range servedAPIs {
		if api.ApiKey == key {
			return api.MinVersion <= version && version <= api.MaxVersion
		}
	}
	// This is not advertised. It is read only to tell a client that sends it all the same why it cannot be served.
	return kmsg.Key(key) == kmsg.ShareGroupHeartbeat && (version == 0 || version == 1)
}

// Versions answers an ApiVersions request. One that is too new gets the oldest form, which any client can read. That form has no
// place for features, so it lists only ApiVersions itself: given the whole list, franz-go would not ask again, and would miss KIP-890.
func Versions(request *kmsg.ApiVersionsRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.ApiVersionsResponse)
	response.ApiKeys = servedAPIs
	advertiseFeatures(response)
	if !serves(request.Key(), request.Version) {
		at := slices.IndexFunc(servedAPIs, func(api kmsg.ApiVersionsResponseApiKey) bool { return api.ApiKey == request.Key() })
		response.Version, response.ErrorCode, response.ApiKeys = 0, UnsupportedVersion, servedAPIs[at:at+1]
	}
	return response
}

// FirstFetchByID is the first version of Fetch in which a topic has an ID and no name.
const FirstFetchByID = 13

// AskForNames keeps the client that gets a response of Versions to the fetches that name their topics.
func AskForNames(response kmsg.Response) {
	apis := &response.(*kmsg.ApiVersionsResponse).ApiKeys
	*apis = slices.Clone(*apis)
	for i, api := range *apis {
		if api.ApiKey == kmsg.Fetch.Int16() {
			(*apis)[i].MaxVersion = FirstFetchByID - 1
		}
	}
}

// Request is a request with its header.
type Request struct {
	Correlation int32
	Client      string // What the client calls itself. It proves nothing.
	Body        kmsg.Request
	Bytes       int // About how much memory it holds until it is answered.
	// Unread is for how long, at least, it had lain in this machine when the door took it in. It is 0 if that was not measured.
	Unread time.Duration
	// Origin is set by the conversation.
	Origin wire.CallOrigin

	// Unfinished says that this is a piece of a long produce, and that the next Request is more of it. See SplitProduce.
	Unfinished bool
	// Oversized says that the piece's batch was too large to keep, and has been skipped.
	Oversized bool
	// TxnNumber goes to the coordinator with a transaction's offsets. See wire.TxnRef.Number.
	TxnNumber uint64
}

// Response answers the request with the same Correlation.
type Response struct {
	Correlation int32
	Body        kmsg.Response
	Bytes       int // About how much memory it holds, and takes to encode.
}

// RequestLength reads a request's whole length from its first PrefixBytes.
func RequestLength(prefix []byte) (int, error) {
	length, limit := int64(binary.BigEndian.Uint32(prefix)), int64(maxSmallBytes)
	if IsProduce(prefix) {
		limit = maxProduceBytes
	}
	if length < PrefixBytes || length > limit {
		return 0, fmt.Errorf("%w: it claims %d bytes, and the limit is %d", ErrRefused, length, limit)
	}
	return 4 + int(length), nil
}

// Decode reads one whole request, length included, which then shares memory with data.
func Decode(data []byte) (Request, error) {
	reader := kbin.Reader{Src: data[4:]}
	key, version := reader.Int16(), reader.Int16()
	request := Request{Correlation: reader.Int32(), Body: kmsg.RequestForKey(key)}
	if !serves(key, version) {
		if kmsg.Key(key) != kmsg.ApiVersions {
			return Request{}, fmt.Errorf(
				"%w: version %d of %s (key %d) is not served",
				ErrRefused,
				version,
				kmsg.NameForKey(key),
				key,
			)
		}
		request.Body = &kmsg.ApiVersionsRequest{Version: version, ClientSoftwareName: softwareName(&reader)}
		return request, nil
	}
	request.Body.SetVersion(version)
	request.Client = Text(reader.NullableString())
	if request.Body.IsFlexible() {
		kmsg.SkipTags(&reader)
	}
	err := reader.Complete()
	if produce, ok := request.Body.(*kmsg.ProduceRequest); ok && err == nil {
		err = decodeProduce(produce, &reader)
	} else if err == nil {
		err = request.Body.ReadFrom(reader.Src)
	}
	if err != nil {
		return Request{}, fmt.Errorf("%w: %s: %w", ErrRefused, kmsg.NameForKey(key), err)
	}
	items := countItems(request.Body)
	if items > maxItems {
		return Request{}, fmt.Errorf("%w: %s has %d items, and the limit is %d: split it",
			ErrRefused, kmsg.NameForKey(key), items, maxItems)
	}
	request.Bytes = heldBytes(request.Body, len(data), items)
	return request, nil
}

// softwareName reads on in an ApiVersions request that is too new, as far as the versions so far agree. A client need not
// name itself when it asks again in an older one. If the request differs, the name is empty or unknown.
func softwareName(reader *kbin.Reader) string {
	reader.NullableString() // The client's ID.
	kmsg.SkipTags(reader)
	name := reader.CompactString()
	return strings.Clone(name[:min(len(name), wire.MaxNameBytes)])
}

// Encode appends the response, with its length and header, to buffer.
func Encode(buffer []byte, response Response) []byte { return EncodeAround(buffer, response, nil) }

// EncodeAround is Encode, but adds a fetch's large batches to inserts instead of copying them, unless that is nil.
func EncodeAround(buffer []byte, response Response, inserts *[]Insert) []byte {
	start, leftOut := len(buffer), 0
	buffer = kbin.AppendInt32(append(buffer, 0, 0, 0, 0), response.Correlation)
	if response.Body.IsFlexible() && kmsg.Key(response.Body.Key()) != kmsg.ApiVersions {
		buffer = append(buffer, noTags)
	}
	if fetched, isFetch := response.Body.(*Fetched); isFetch && inserts != nil {
		earlier := len(*inserts)
		buffer = fetched.appendAround(buffer, inserts)
		for _, insert := range (*inserts)[earlier:] {
			leftOut += len(insert.Batch)
		}
	} else {
		buffer = response.Body.AppendTo(buffer)
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)+leftOut-start-4))
	return buffer
}

// Text is a nullable string's value, or "".
func Text(nullable *string) string {
	if nullable == nil {
		return ""
	}
	return *nullable
}

// Nullable undoes Text.
func Nullable(text string) *string {
	if text == "" {
		return nil
	}
	return new(text)
}
