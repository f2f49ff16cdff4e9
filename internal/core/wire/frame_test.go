package wire

import (
	"fmt"
	"slices"
	"testing"
)

func BenchmarkFrame(b *testing.B) {
	one := &Append{Client: "c", Sequence: 1, Batches: []StreamBatch{{Stream: "s", Batch: NewBatch(Record{Value: make([]byte, 1000)})}}}
	for _, appends := range []int{1, 16, 256} {
		header, commands := FrameHeader{AfterDigest: Digest128{1}}, slices.Repeat([]Command{one}, appends)
		b.Run(fmt.Sprint("seal/", appends), func(b *testing.B) {
			for b.Loop() {
				SealFrame(header, commands)
			}
		})
		b.Run(fmt.Sprint("parse/", appends), func(b *testing.B) {
			frame := SealFrame(header, commands)
			for b.Loop() {
				if _, err := ParseFrame(frame); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
