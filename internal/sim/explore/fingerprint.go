package explore

import (
	"math/rand/v2"
	"reflect"
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/relay"
	"tideline/internal/core/wire"
)

// irrelevant names the fields that only decide what a leader sends when, or that feed what the search leaves out.
var irrelevant = []string{
	"attempt", "windowStart", "next", "probeAt", "toldCommit", "diskLag", "sightings", "config", "Conditions", "peerStatus",
	"reportedLast", "request", "monitor", "timers", "link", "probes", "report", "replicatedBytes", "judgedBytes",
	"chased", "quorumHeld", "peerStatusesSent", "preVoteAskedAt", "memory", "recollection",
	"baseline", "replaceable", "lossRate", "losslessAt", "disksSlowAt", "stalls", "straggledAt", "preVoteGrantedAt",
	"namedWhenHeard", // It matters only once a peer has fallen silent, and time stands still. Even an ignored envelope sets it.
	"stamps",         // It only grows, and is compared with echoes, of which there are none while time stands still.
	"compared",       // It only explains why a replica stops.
	"pace",           // It yields only a time, which is always zero here.
}

// hasher hashes every other field by reflection, so one that is added to the consensus code is never forgotten here.
type hasher struct {
	sum    uint64
	fields map[reflect.Type][]int // Those that are relevant.
	// hasProofs says that proofs are sent. Otherwise it makes no difference which a replica holds.
	hasProofs bool
}

func (h *hasher) hash(values ...any) uint64 {
	h.sum = 0
	for _, value := range values {
		h.add(reflect.Indirect(reflect.ValueOf(value)))
	}
	return h.sum
}

func (h *hasher) relevant(structure reflect.Type) []int {
	fields, known := h.fields[structure]
	if !known {
		for field := range structure.Fields() {
			pointsBack := field.Type == reflect.TypeFor[*relay.Tree]() && structure != reflect.TypeFor[raft.Node]()
			if !pointsBack && !slices.Contains(irrelevant, field.Name) && (h.hasProofs || field.Name != "Proofs") {
				fields = append(fields, field.Index[0])
			}
		}
		h.fields[structure] = fields
	}
	return fields
}

func mix(sum, value uint64) uint64 {
	sum = (sum ^ value) + 0x9e3779b97f4a7c15
	sum = (sum ^ sum>>30) * 0xbf58476d1ce4e5b9
	sum = (sum ^ sum>>27) * 0x94d049bb133111eb
	return sum ^ sum>>31
}

func (h *hasher) add(value reflect.Value) {
	switch value.Type() {
	case reflect.TypeFor[*raft.Node](), reflect.TypeFor[*disk]():
		return // These point back to what is already being hashed.
	case reflect.TypeFor[*notice.Board](), reflect.TypeFor[*rand.Rand]():
		return // Neither affects a replica whose clock stands still.
	case reflect.TypeFor[wire.Stamp]():
		return // Each digests the one before, so they never repeat. A receiver ignores those of time zero.
	case reflect.TypeFor[[]*wire.Envelope]():
		// Each copy of a vote request adds a refusal to those that wait for the disk. The search drops them anyway.
		for _, envelope := range value.Seq2() {
			body := envelope.Elem().FieldByName("Body").Elem().Elem()
			if granted := body.FieldByName("Granted"); !granted.IsValid() || granted.Bool() {
				h.add(envelope)
			}
		}
		return
	case reflect.TypeFor[wire.Frame]():
		if frame := wire.Frame(value.Bytes()); frame != nil {
			h.sum = mix(h.sum, identify(frame))
		}
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		for _, i := range h.relevant(value.Type()) {
			h.add(value.Field(i))
		}
	case reflect.Slice, reflect.Array:
		h.sum = mix(h.sum, uint64(value.Len()))
		for i := range value.Len() {
			h.add(value.Index(i))
		}
	case reflect.Pointer, reflect.Interface:
		if h.addFlag(value.IsNil()); !value.IsNil() {
			h.addText(value.Elem().Type().String())
			h.add(value.Elem())
		}
	case reflect.Func:
		// What a function has captured cannot be hashed, so states that differ only there would be taken for one.
		assert.That(value.IsNil(), "the search sets no hook")
	case reflect.Bool:
		h.addFlag(value.Bool())
	case reflect.String:
		h.addText(value.String())
	case reflect.Int64:
		// Only times have this kind, and with the clock at zero all that matters is whether one has come.
		h.addFlag(value.Int() <= 0)
	case reflect.Int:
		h.sum = mix(h.sum, uint64(value.Int()))
	default:
		h.sum = mix(h.sum, value.Uint())
	}
}

func (h *hasher) addFlag(flag bool) {
	if h.sum = mix(h.sum, 0); flag {
		h.sum = mix(h.sum, 1)
	}
}

func (h *hasher) addText(text string) {
	h.sum = mix(h.sum, uint64(wire.Checksum([]byte(text))))
}
