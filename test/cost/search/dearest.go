package main

// dearest are the cases that have come closest to their budgets in long searches, the worst first. Every search begins
// with them. Add any that `make cost` finds above a fifth of its budget.
var dearest = []shape{
	{Kind: "DeleteTopics", Lists: [3]int{32768, 0, 0}, Version: 2, Repeats: 4},
	{Kind: "CreateTopics", Lists: [3]int{32000, 0, 0}, Only: -1, Names: 1, Numbers: 3, Version: 9, Repeats: 4},
	{Kind: "POST /v1/append/", Lists: [3]int{98304, 0, 0}, Only: -1, Names: 1, Numbers: 1, Codec: 3, Repeats: 2},
	{Kind: "Metadata", Lists: [3]int{16000, 0, 0}, Only: -1, Names: 1, Numbers: 3, Codec: 3, Version: 9, Repeats: 256},
	{Kind: "DeleteTopics", Lists: [3]int{32000, 0, 0}, Only: -1, Names: 1, Numbers: 1, Version: 2, Repeats: 4},
	{Kind: "POST /v1/append", Lists: [3]int{81920, 0, 0}, Only: -1, Names: 4, Repeats: 2},
	{Kind: "OffsetCommit", Lists: [3]int{16000, 0, 0}, Only: -1, Names: 1, Numbers: 1, Codec: 3, Repeats: 2},
	{Kind: "Fetch", Lists: [3]int{16000, 0, 0}, Names: 1, Numbers: 1, Codec: 3, Repeats: 2},
	{Kind: "OffsetDelete", Lists: [3]int{1, 30000, 1}, Only: -1, Names: 5, Numbers: 1, Repeats: 1},
	{Kind: "ListOffsets", Lists: [3]int{16000, 0, 0}, Names: 1, Numbers: 3, Batch: 3, Codec: 3, Repeats: 2},
	{Kind: "OffsetForLeaderEpoch", Lists: [3]int{16000, 0, 0}, Only: -1, Names: 1, Numbers: 1, Codec: 3, Repeats: 2},
	{Kind: "DeleteRecords", Lists: [3]int{14336, 1, 1}, Batch: 2, Repeats: 1},
	{Kind: "Read", Lists: [3]int{16000, 6, 1}, Only: -1, Names: 4, Batch: 2, Repeats: 8},
	{Kind: "GET /live/data/catalog", Lists: [3]int{384, 1, 1}, Only: -1, Names: 3, Batch: 3, Codec: 3, Repeats: 256},
	{Kind: "DeleteGroups", Lists: [3]int{32000, 0, 0}, Only: -1, Numbers: 1, Repeats: 4},
	{Kind: "Catalog", Lists: [3]int{16000, 0, 224}, Only: -1, Names: 1, Numbers: 1, Codec: 3, Version: 6, Repeats: 2},
	{Kind: "Produce", Lists: [3]int{1, 7, 1}, Only: -1, Numbers: 1, Batch: 2, Codec: 4, Repeats: 64},
	{Kind: "GET /v1/hash", Lists: [3]int{1, 65536, 1}, Only: -1, Names: 1, Numbers: 3, Batch: 1, Version: 5, Repeats: 256},
	{Kind: "Append", Lists: [3]int{1, 1, 1}, Only: -1, Batch: 2, Codec: 4, Repeats: 64},
}
