package wire

import "encoding/binary"

// A frame of version 1 has the first 72 bytes of today's header, with anything in the place of the sections. Its CRC covers all
// of it. Such frames are still stored, sent and applied as they are.
const version1HeaderBytes = 72

// IsLinked is false for a frame of version 1. Two logs that have parted can each go on with the same one of those.
func (f Frame) IsLinked() bool { return f[frameVersionAt] != 1 }

// IsLinked is Frame.IsLinked for the frame that has this digest.
func (d Digest128) IsLinked() bool { return d != DigestOfVersion1(binary.LittleEndian.Uint32(d[:])) }

// DigestOfVersion1 is no more than the frame's CRC, since that is all that older states kept of their last frame.
func DigestOfVersion1(checksum uint32) (digest Digest128) {
	binary.LittleEndian.PutUint32(digest[:], checksum)
	return digest
}

func (f Frame) commandsAt() int {
	if !f.IsLinked() {
		return version1HeaderBytes
	}
	return FrameHeaderBytes
}

func (f Frame) verifyVersion1() error {
	if f.Checksum() != Checksum(f[frameLengthAt:]) {
		return errFrameChecksum
	}
	return nil
}
