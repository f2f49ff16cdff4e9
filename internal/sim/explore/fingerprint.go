package explore

import (
	"math/rand/v2"
	"reflect"
	"slices"

	"tideline/internal/notice"
	"tideline/internal/raft"
	"tideline/internal/wire"
)

// fingerprint hashes every field of a replica by reflection, so a field that is added to the consensus code is never
// forgotten here.
func fingerprint(r *replica) uint64 {
	var h hasher
	h.add(reflect.ValueOf(r.node).Elem())
	h.add(reflect.ValueOf(r.disk))
	h.add(reflect.ValueOf(r.runs))
	return h.sum
}

type hasher struct{ sum uint64 }

// irrelevant names the fields that only pace the sending of frames, or that feed what the search leaves out.
var irrelevant = []string{"attempt", "windowStart", "sightings", "config", "Conditions", "pulse"}

var ignoredFields = map[reflect.Type][]bool{}

func ignored(structure reflect.Type) []bool {
	if _, known := ignoredFields[structure]; !known {
		var flags []bool
		for field := range structure.Fields() {
			flags = append(flags, slices.Contains(irrelevant, field.Name))
		}
		ignoredFields[structure] = flags
	}
	return ignoredFields[structure]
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
	case reflect.TypeFor[[]*wire.Envelope]():
		// Each copy of a vote request adds a refusal to those that wait for the disk. The search drops them anyway.
		for _, envelope := range value.Seq2() {
			if granted := envelope.Elem().FieldByName("Body").Elem().Elem().FieldByName("Granted"); !granted.IsValid() || granted.Bool() {
				h.add(envelope)
			}
		}
		return
	case reflect.TypeFor[wire.Frame]():
		if frame := wire.Frame(value.Bytes()); frame != nil {
			h.sum = mix(h.sum, uint64(frame.Digest()))
		}
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		for i := range value.NumField() {
			if !ignored(value.Type())[i] {
				h.add(value.Field(i))
			}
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
