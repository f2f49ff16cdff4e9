package main

import (
	"bytes"
	"encoding/binary"
	"log"
	"runtime"
	"runtime/coverage"
)

func countAllocated() uint64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.TotalAlloc
}

// countBlocks is how many basic blocks of this module have run. It adds up Go's coverage counters, whose layout is in
// the standard library's internal/coverage/defs.go, and stops the program if that seems to have changed.
func countBlocks() (blocks uint64) {
	const fileHeaderBytes, segmentHeaderBytes, footerBytes = 32, 16, 16
	var file bytes.Buffer
	if err := coverage.WriteCounters(&file); err != nil {
		log.Fatal("build this with -cover -covermode=atomic -coverpkg=tideline/...: ", err)
	}
	segment := file.Bytes()[fileHeaderBytes:]
	functions := binary.LittleEndian.Uint64(segment)
	tableBytes := binary.LittleEndian.Uint32(segment[8:]) + binary.LittleEndian.Uint32(segment[12:])
	counters := bytes.NewReader(segment[segmentHeaderBytes+tableBytes:])
	next := func() uint64 {
		value, err := binary.ReadUvarint(counters)
		if err != nil {
			log.Fatal("the coverage counters end too soon: ", err)
		}
		return value
	}
	for range functions {
		count := next()
		next() // The package,
		next() // and the function.
		for range count {
			blocks += next()
		}
	}
	if counters.Len() != footerBytes {
		log.Fatalf("%d bytes follow the coverage counters", counters.Len())
	}
	return blocks
}

// resetBlocks keeps the counters, which have 32 bits, from wrapping round.
func resetBlocks() {
	if err := coverage.ClearCounters(); err != nil {
		log.Fatal(err)
	}
}
