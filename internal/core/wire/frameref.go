package wire

import (
	"bytes"
	"errors"
	"fmt"
)

// The types in this file let a node send a frame without the bytes that the receiver already has. Package frameref
// explains how they are used.

// CompactFrame is a frame with some stretches replaced by references to bundles.
type CompactFrame struct {
	Bundles    []BundleID
	References []Reference // In the frame's order.
	Offsets    []Offset    // One for each row that is referred to.
	Literal    []byte      // All the rest of the frame, beginning with its header.

	// Whole is the frame itself, on a node that has it. It is not sent.
	Whole Frame
}

// Reference stands for a stretch of a bundle.
type Reference struct {
	Skip   uint32 // How many literal bytes come between the previous reference and this one.
	Bundle uint32 // An index into CompactFrame.Bundles.
	At     uint32
	Length uint32
	IsRows bool // It is an Order's rows, which lack their offsets there.
}

// RepairRequest asks the sender of a CompactFrame for that frame again, without references to bundles that never came.
type RepairRequest struct {
	Frame   LogID
	Missing []BundleID
}

// Repair answers a RepairRequest.
type Repair struct{ Frame CompactFrame }

// BatchPlacedBytes is the start of a batch that Batch.Place changes. A reference may cover it only in an Order, whose
// rows say how to place it again.
const BatchPlacedBytes = batchMagicAt

// Header is the bytes of the frame's header. They have not been verified.
func (f *CompactFrame) Header() []byte { return f.Literal[:min(len(f.Literal), FrameHeaderBytes)] }

// LogID is the whole frame's, going by the length that its header claims.
func (f *CompactFrame) LogID() LogID {
	header := Frame(f.Header())
	return LogID{Term: header.Term(), End: header.endWithLength(FrameLength(header))}
}

// Size is about how many bytes the compact frame takes in a message.
func (f *CompactFrame) Size() int {
	const referenceBytes, offsetBytes = 7, 3
	return len(f.Literal) + len(f.Bundles)*len(BundleID{}) + len(f.References)*referenceBytes + len(f.Offsets)*offsetBytes
}

var errBadReference = fmt.Errorf("%w: a compact frame's references do not fit", ErrMalformed)

// Expand rebuilds and verifies the frame, given the bundles that f.Bundles names.
func (f *CompactFrame) Expand(bundles []Bundle) (Frame, error) {
	if len(f.References) == 0 {
		return parseWholeFrame(f.Literal)
	}
	room, literal := FrameLength(f.Literal), f.Literal
	pieces := make([][]byte, 0, 2*len(f.References)+1)
	for _, reference := range f.References {
		bundle, skip := bundles[reference.Bundle], int(reference.Skip)
		from, to := int(reference.At), int(reference.At)+int(reference.Length)
		if room -= skip + to - from; skip > len(literal) || to > len(bundle) || room < 0 {
			return nil, errBadReference
		}
		pieces = append(pieces, literal[:skip], bundle[from:to])
		literal = literal[skip:]
	}
	frame := Frame(bytes.Join(append(pieces, literal), nil))
	if len(frame) < FrameHeaderBytes || !f.restoreOffsets(frame) || frame.placeOrders() != nil {
		return nil, errBadReference
	}
	return parseWholeFrame(frame)
}

func (f *CompactFrame) restoreOffsets(frame Frame) (ok bool) {
	at, offsets := 0, f.Offsets
	for _, reference := range f.References {
		if at += int(reference.Skip); reference.IsRows {
			rows := Rows(frame[at:][:reference.Length])
			if rows.Len() > len(offsets) {
				return false
			}
			rows.setOffsets(offsets[:rows.Len()])
			offsets = offsets[rows.Len():]
		}
		at += int(reference.Length)
	}
	return true
}

func parseWholeFrame(data []byte) (Frame, error) {
	frame, err := ParseFrame(data)
	if err == nil && len(frame) != len(data) {
		return nil, errors.Join(ErrMalformed, errors.New("bytes follow the frame"))
	}
	return frame, err
}

func (f *CompactFrame) Fields(c *Codec) {
	List(c, &f.Bundles)
	Each(c, &f.References, func(c *Codec, reference *Reference) {
		Uint(c, &reference.Skip)
		Uint(c, &reference.Bundle)
		Uint(c, &reference.At)
		Uint(c, &reference.Length)
		c.Bool(&reference.IsRows)
		c.Require(int(reference.Bundle) < len(f.Bundles))
	})
	Each(c, &f.Offsets, Uint[Offset])
	c.Bytes(&f.Literal)
	c.Require(len(f.Literal) >= version1HeaderBytes)
}

func (r *RepairRequest) Fields(c *Codec) {
	r.Frame.Fields(c)
	List(c, &r.Missing)
}

func (r *Repair) Fields(c *Codec) { r.Frame.Fields(c) }
