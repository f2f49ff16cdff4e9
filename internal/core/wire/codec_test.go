package wire

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// filler gives every exported field of a value a content of its own, so that a field which a Fields method forgets or
// swaps cannot survive a round trip.
type filler struct{ next uint64 }

func (f *filler) fill(v reflect.Value) {
	f.next++
	switch v.Interface().(type) {
	case Frame:
		v.SetBytes(SealFrame(FrameHeader{Term: Term(f.next)}, nil))
		return
	case Batch:
		v.SetBytes(NewBatch(Record{Time: int64(f.next)}))
		return
	case Format:
		v.SetUint(uint64(NewestFormat))
		return
	case *User:
		v.Set(reflect.ValueOf(new(User)))
		f.fill(v.Elem())
	case Digest128:
		v.Set(reflect.ValueOf(quickDigest(nil, f.next)))
		return
	case BundleID:
		v.Set(reflect.ValueOf(Bundle{byte(f.next)}.ID()))
		return
	case Pack:
		v.Set(reflect.ValueOf(Pack{
			Stream: "s", Worker: 1, Owner: "u", Pass: 2, Number: 3, Began: 4, Previous: 5, Erasures: 6, DirectoryBytes: 1,
			Data: []byte("data"), Block: []byte("block"), Rebase: filled(new(Rebase)),
		}))
		return
	case ReadRequest:
		defer v.FieldByName("Polled").SetBool(false)     // It is never encoded.
		defer v.FieldByName("SkipErased").SetBool(false) // It is never encoded.
		defer v.FieldByName("SeesWithheld").SetBool(false)
	case StagedBatch:
		defer v.FieldByName("Forecast").SetUint(1<<63 - 1) // No offset has the top bit.
	case CatalogRequest:
		defer v.FieldByName("EndsMayLag").SetBool(false) // It is never encoded.
	case TopicView:
		defer v.FieldByName("WasImplied").SetBool(false) // It is never encoded.
	case Entries:
		defer v.FieldByName("End").SetUint(0) // It is never encoded.
	case Removal:
		for _, name := range []string{"Offsets", "LostBy", "IsOld"} {
			defer v.FieldByName(name).SetZero() // It is never encoded.
		}
	case Replicate:
		defer v.FieldByName("Strand").SetUint(0) // It is never encoded.
	case Tunnel:
		defer v.FieldByName("Messages").Set(reflect.ValueOf([]Message{filled(new(ReadRequest)), filled(new(End))}))
	case CompactFrame:
		compact := CompactFrame{Literal: SealFrame(FrameHeader{Term: Term(f.next)}, nil)}
		f.fill(reflect.ValueOf(&compact.Bundles).Elem())
		f.fill(reflect.ValueOf(&compact.References).Elem())
		compact.References[0].Bundle = 1
		compact.References[1].Bundle = 0
		v.Set(reflect.ValueOf(compact))
		return
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString(string(rune('a' + f.next)))
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(f.next | 1<<(v.Type().Bits()-1))
	case reflect.Int64:
		v.SetInt(-int64(f.next))
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		f.fill(v.Index(0))
		f.fill(v.Index(1))
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				f.fill(v.Field(i))
			}
		}
	}
}

func filled[T any](value T) T {
	new(filler).fill(reflect.ValueOf(value).Elem())
	return value
}

// everyMessage has one of each message, and an envelope for each body.
func everyMessage() (messages []Message) {
	for tag := range uint8(255) {
		if message := freshMessage(tag); message != nil && tag != tagEnvelope {
			messages = append(messages, filled(message))
		}
		if body := freshBody(tag); body != nil {
			envelope := filled(new(Envelope))
			envelope.Body = filled(body)
			messages = append(messages, envelope)
		}
	}
	return messages
}

func everyCommand() []Command {
	return []Command{
		filled(new(Membership)), filled(new(Append)), new(OpenClient), filled(new(RetireClient)),
		filled(new(IndexBlock)), filled(new(Unconfirmed)), filled(new(Archived)), filled(new(Deleted)),
		filled(new(GiveUp)), filled(new(AdoptArchive)), filled(new(Consent)), filled(new(ArchiveTerms)),
		filled(new(Pack)), filled(new(Erase)), filled(new(Erased)), filled(new(RelayRoll)), new(Rescued),
		filled(new(SetFormat)), filled(new(Releases)),
		filled(new(Trim)), filled(new(Milestone)), filled(new(SetTopic)), filled(new(ChangeGroup)), new(BoundForgotten),
		filled(new(TurnRows)), filled(new(AdoptRows)), filled(new(MergeRuns)), filled(new(LoadRows)), filled(new(ExpireStreams)),
		filled(new(ShelveRows)), filled(new(Receipt)), filled(new(Precedent)), filled(new(DoubtDates)), filled(new(Silence)), filled(new(ChangeUsers)),
		filled(new(ChangeCursors)), filled(&ChangeGroup{Txn: filled(new(GroupTxn))}),
		filled(&Append{Rider: filled(&Rider{Txn: filled(new(TxnRider))})}),
		&ChangeTxn{Action: StageTxn, Name: "t", Streams: []string{"s"}, Staged: *filled(new(StagedBatch))},
	}
}

// checkPlaces verifies the fields that only decoding sets, and clears them.
func checkPlaces(t *testing.T, value any, data []byte) {
	check := func(at *int, want []byte) {
		if !bytes.HasPrefix(data[*at:], want) {
			t.Errorf("%T does not know where its bytes lie", value)
		}
		*at = 0
	}
	switch value := value.(type) {
	case *AppendRequest:
		checkPlaces(t, &value.Append, data)
	case *Append:
		for i := range value.Batches {
			check(&value.Batches[i].At, value.Batches[i].Batch)
		}
	case *Catalog:
		for _, view := range value.Txns {
			checkPlaces(t, &Append{Batches: view.Staged}, data)
		}
	case *Envelope:
		checkPlaces(t, value.Body, data)
	case *Pack:
		check(&value.DataAt, value.Data)
		check(&value.BlockAt, value.Block)
	case *IndexBlock:
		check(&value.At, value.Data)
	}
}

func TestEveryMessageSurvivesARoundTrip(t *testing.T) {
	for _, message := range everyMessage() {
		data := Encode(nil, message)
		got, err := Decode(data)
		if checkPlaces(t, got, data[MessageHeaderBytes:]); err != nil || !reflect.DeepEqual(got, message) {
			t.Errorf("%#v came back as %#v, %v", message, got, err)
		}
	}
}

func TestAMessageWithAFlippedBitOrCutShortIsRefused(t *testing.T) {
	for _, message := range everyMessage() {
		data := Encode(nil, message)
		for bit := range 8 * len(data) {
			damaged := bytes.Clone(data)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := Decode(damaged); err == nil {
				t.Fatalf("%T decodes with bit %d flipped", message, bit)
			}
		}
		if status, isStatus := message.(*Status); isStatus {
			data = data[:len(data)-len(Marshal(nil, &status.Releases))-1] // The release before does not send these.
		}
		if envelope, isEnvelope := message.(*Envelope); isEnvelope {
			if status, isStatus := envelope.Body.(*PeerStatus); isStatus { // The release before does not send these two.
				data = data[:len(data)-len(binary.AppendUvarint(binary.AppendUvarint(nil, status.Hiccup), status.Backlog))]
			}
		}
		if catalog, isCatalog := message.(*Catalog); isCatalog { // The release before sends no defaults.
			bare := *catalog
			bare.Defaults = nil
			data = data[:len(Encode(nil, &bare))-1-len(catalog.Topics)]
		}
		if _, isPong := message.(*Pong); isPong {
			data = data[:len(data)-1] // An older release does not send its last field.
		}
		for end := MessageHeaderBytes; end < len(data); end++ {
			c := Codec{data: data[MessageHeaderBytes:end], decoding: true}
			if codeMessage(&c, new(Message)); c.finish() == nil {
				t.Fatalf("%T decodes from %d of its %d bytes", message, end, len(data))
			}
		}
	}
}

func TestAFrameKeepsItsHeaderAndCommands(t *testing.T) {
	header, commands := filled(new(FrameHeader)), everyCommand()
	header.Entries, header.Floor = 2, HighestFloor
	frame, err := ParseFrame(append(SealFrame(*header, commands), "padding"...))
	if err != nil {
		t.Fatal(err)
	}
	got := FrameHeader{
		frame.Cluster(), frame.Term(), frame.After(), frame.Previous().Digest, frame.Commit(), frame.FirstIndex(), frame.Entries(),
		frame.Floor(), frame.Time(), frame.End().Within() == 0,
	}
	if got != *header || !reflect.DeepEqual(frame.Membership(), commands[0]) {
		t.Errorf("%+v came back as %+v, with the membership %+v", *header, got, frame.Membership())
	}
	err = frame.Commands(func(command Command) {
		if checkPlaces(t, command, frame); !reflect.DeepEqual(command, commands[0]) {
			t.Errorf("%+v came back as %+v", commands[0], command)
		}
		commands = commands[1:]
	})
	if err != nil || len(commands) > 0 {
		t.Errorf("%d commands did not come back: %v", len(commands), err)
	}
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := ParseFrame(damaged); err == nil {
			t.Fatalf("the frame parses with bit %d flipped", bit)
		}
	}
}

// The fuzz targets skip or mend the checksums, which would otherwise turn every input away.

func FuzzMessage(f *testing.F) {
	for _, message := range everyMessage() {
		f.Add(Encode(nil, message)[MessageHeaderBytes:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded Message
		c := Codec{data: data, decoding: true}
		if codeMessage(&c, &decoded); c.finish() != nil {
			return
		}
		switch message := decoded.(type) {
		case *AppendRequest:
			message.Check()
		case *Entries:
			_ = message.Deliveries(func(Delivery) {})
		case *Envelope:
			message.EstimateSize()
		}
		encoded := Encode(nil, decoded)
		if again, err := Decode(encoded); err != nil || !bytes.Equal(Encode(nil, again), encoded) {
			t.Errorf("%#v came back as %#v, %v", decoded, again, err)
		}
	})
}

func FuzzFrame(f *testing.F) {
	f.Add([]byte(SealFrame(FrameHeader{}, everyCommand())))
	bundle, _ := mixedBundle()
	f.Add([]byte(SealFrame(FrameHeader{}, []Command{new(bundle.Order(0, 1, []Offset{1})), new(bundle.Order(2, 3, []Offset{2}))})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if data = bytes.Clone(data); len(data) >= FrameHeaderBytes {
			binary.LittleEndian.PutUint32(data[frameLengthAt:], uint32(len(data)))
			if Frame(data).Rehash(); !Frame(data).IsLinked() {
				binary.LittleEndian.PutUint32(data, Checksum(data[frameLengthAt:]))
			}
		}
		if frame, err := ParseFrame(data); err == nil {
			frame.Membership()
			_ = frame.Batches(func(Delivery) {})
			_ = frame.placeOrders()
		}
	})
}

// The leader relies on the estimates to keep a frame within MaxFrameBytes.
func TestNoCommandIsLargerThanItsEstimate(t *testing.T) {
	name := strings.Repeat("n", MaxNameBytes)
	starts := slices.Repeat([]Offset{^Offset(0)}, MaxPartitions)
	committedOffset := CommittedOffset{Topic: name, Partition: 1<<32 - 1, Offset: -1 << 63, Epoch: -1 << 63, Note: name}
	bundle, _ := mixedBundle()
	for _, command := range append(everyCommand(),
		new(bundle.Order(0, 1, []Offset{^Offset(0)})),
		&Append{Client: name, Sequence: 1<<64 - 1, Keep: 1<<16 - 1, Owner: name, Digest: 1<<32 - 1},
		&SetTopic{Name: name, Owner: name, Topic: Topic{Starts: starts}},
		&ChangeGroup{Name: name, Owner: name, Group: Group{CommittedOffsets: slices.Repeat([]CommittedOffset{committedOffset}, 100)}},
		&ForgetProducer{Owner: name, Stream: name}, &DoubtProducer{Owner: name, Stream: name},
		&RetireClient{Client: name, Owner: name},
	) {
		if size := len(SealFrame(FrameHeader{}, []Command{command})) - FrameHeaderBytes; size > EstimateSize(command) {
			t.Errorf("a %T takes %d bytes, and is estimated at %d", command, size, EstimateSize(command))
		}
	}
}

func TestABundleIsBoundedApartFromItsLastWrite(t *testing.T) {
	large := &ClientRequest{Client: string(make([]byte, MaxBundleBytes))}
	small := new(ClientRequest)
	if len(Bundle{}.AddOne(small).AddOne(large).decode(1)) != 2 || len(Bundle{}.AddOne(large).AddOne(small).decode(1)) != 0 {
		t.Error("a large write must be the last of its bundle")
	}
}
