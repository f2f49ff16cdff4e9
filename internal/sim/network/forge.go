package network

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
)

// forge returns an envelope that a hostile or broken node might send in place of this one. Its checksums are good, so
// only the write path's own defences can stop it. It never makes a new valid write, since a node that takes writes is
// trusted with their contents.
func forge(random *chance.Stream, honest *wire.Envelope) *wire.Envelope {
	forged := *honest
	switch body := honest.Body.(type) {
	case *wire.BundleCopy:
		forged.Body = &wire.BundleCopy{Bundle: collide(random, body.Bundle)}
	case *wire.Forward:
		forged.Body = forgeForward(random, body)
	case *wire.Repair:
		forged.Body = &wire.Repair{Frame: misrefer(random, body.Frame)}
	case *wire.Replicate:
		if len(body.Compact) > 0 {
			message := *body
			message.Compact = slices.Clone(body.Compact)
			at := random.Below(len(message.Compact))
			message.Compact[at] = misrefer(random, message.Compact[at])
			forged.Body = &message
		}
	}
	return &forged
}

// crcPolynomial is CRC-32C's generator. XORing it into some data, anywhere, leaves the checksum as it was.
var crcPolynomial = []byte{0xf1, 0x76, 0xec, 0x05, 0x01}

// collide changes the last record of one batch, and keeps every checksum that will ever cover it: the batch's, the
// bundle's and the frame's.
func collide(random *chance.Stream, honest wire.Bundle) wire.Bundle {
	forged := slices.Clone(honest)
	var batches []wire.StreamBatch
	for _, part := range (&wire.Forward{Bundle: forged}).Open(wire.FirstRelay).Parts {
		for i := range part.Len() {
			if request, isAppend := part.Write(i).(*wire.AppendRequest); isAppend {
				batches = append(batches, request.Batches...)
			}
		}
	}
	if len(batches) == 0 {
		return forged
	}
	batch := chance.Pick(random, batches...).Batch // It points into the forged bundle.
	for i, pattern := range crcPolynomial {
		batch[len(batch)-1-len(crcPolynomial)+i] ^= pattern
	}
	return forged
}

func forgeForward(random *chance.Stream, honest *wire.Forward) *wire.Forward {
	const noSuchTag = 0xff
	if len(honest.Bundle) == 0 {
		return honest // A probe has no bundle to forge.
	}
	forged := &wire.Forward{Number: honest.Number, Copied: honest.Copied, Bundle: honest.Bundle}
	switch random.Below(3) {
	case 0:
		forged.Copied = !forged.Copied
	case 1:
		forged.Bundle = honest.Bundle[:len(honest.Bundle)-1]
	case 2:
		forged.Bundle = slices.Concat(honest.Bundle, wire.Bundle{0, noSuchTag})
	}
	return forged
}

// misrefer spoils one reference of a compact frame, or if it has none, the frame's last byte.
func misrefer(random *chance.Stream, frame wire.CompactFrame) wire.CompactFrame {
	if len(frame.References) == 0 {
		frame.Literal = slices.Clone(frame.Literal)
		frame.Literal[len(frame.Literal)-1]++
		return frame
	}
	frame.References = slices.Clone(frame.References)
	reference := &frame.References[random.Below(len(frame.References))]
	field := chance.Pick(random, &reference.Skip, &reference.At, &reference.Length)
	*field += chance.Pick[uint32](random, 1, 1<<12, 1<<31)
	return frame
}
