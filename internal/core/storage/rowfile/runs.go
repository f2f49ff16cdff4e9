package rowfile

import (
	"encoding/hex"
	"iter"
	"slices"
	"sort"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// Prefix begins the name of every file of rows.
const Prefix = "rows-"

// Name is what a file is called in a data directory.
func Name(id wire.RowFileID) string {
	const digits = "0000000000"
	number := strconv.FormatUint(id.Number, 10)
	return Prefix + digits[min(len(number), len(digits)):] + number + "-" + hex.EncodeToString(id.Hash[:8])
}

// NumberOf reads the number from a name that begins as Name's do.
func NumberOf(name string) (number uint64, isRows bool) {
	rest, isRows := strings.CutPrefix(name, Prefix)
	digits, _, _ := strings.Cut(rest, "-")
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, isRows && err == nil
}

// File is one that the log has adopted.
type File struct {
	wire.RowFile
	Cluster wire.ClusterID // Whose frame adopted it,
	Segment wire.Segment   // and where that lies.
}

// ArchiveName is what the file is called in the archive.
func (f *File) ArchiveName() string { return f.Cluster.String() + "/" + Name(f.RowFileID) }

// Fields lists the file's fields for a codec.
func (f *File) Fields(c *wire.Codec) {
	f.RowFile.Fields(c)
	wire.Uint(c, &f.Cluster)
	wire.Uint(c, &f.Segment)
}

// Run is files whose names do not overlap, in order.
//
// A merge makes its run a file at a time, in front of the runs that it absorbs. Those lose each file that it has passed. So it needs
// little spare room, and goes on after a restart. It may drop a row together with those that it hides, so for the names that it has passed
// a search must not look at what is left of those runs.
type Run struct {
	Files []File
	// While it is being merged, these are how many of the following runs it absorbs, and the number and size of its next file.
	Absorbs   uint32
	Due       uint64
	FileBytes uint64
}

// Fields lists the run's fields for a codec.
func (r *Run) Fields(c *wire.Codec) {
	wire.List(c, &r.Files)
	wire.Uint(c, &r.Absorbs)
	wire.Uint(c, &r.Due)
	wire.Uint(c, &r.FileBytes)
}

// from is the files that have any name from this one on.
func (r *Run) from(name string) []File {
	return r.Files[sort.Search(len(r.Files), func(i int) bool { return r.Files[i].Last >= name }):]
}

// Beyond is the least name that comes after all of the run's.
func (r *Run) Beyond() string {
	if len(r.Files) == 0 {
		return ""
	}
	return r.Files[len(r.Files)-1].Last + "\x00"
}

func (r *Run) size() (bytes, rows uint64) {
	for i := range r.Files {
		bytes, rows = bytes+r.Files[i].Bytes, rows+r.Files[i].Rows
	}
	return bytes, rows
}

// Runs are newest first, and a row hides those of its name in older runs. They are never changed in place.
type Runs []Run

// Files yields the files, those of the newest run first.
func (rs Runs) Files() iter.Seq[*File] {
	return func(yield func(*File) bool) {
		for _, run := range rs {
			for i := range run.Files {
				if !yield(&run.Files[i]) {
					return
				}
			}
		}
	}
}

// Inputs is the runs that the one at a place absorbs.
func (rs Runs) Inputs(at int) Runs { return rs[at+1:][:rs[at].Absorbs] }

// Fields lists the runs for a codec.
func (rs *Runs) Fields(c *wire.Codec) {
	wire.List(c, (*[]Run)(rs))
	for at, run := range *rs {
		c.Require(int(run.Absorbs) < len(*rs)-at && (run.Absorbs > 0 || len(run.Files) > 0))
	}
}

// idle yields each stretch of runs that no merge is using, with the place of its first.
func (rs Runs) idle(yield func(int, Runs) bool) {
	for from, to := 0, 0; from < len(rs); to = from {
		for to < len(rs) && rs[to].Absorbs == 0 {
			to++
		}
		if !yield(from, rs[from:to]) || to == len(rs) {
			return
		}
		from = to + 1 + int(rs[to].Absorbs)
	}
}

// A merge takes from leastMerged to mostMerged runs of about one size. So a row is written again each time that all rows grow fourfold.
const leastMerged, mostMerged = 4, 16

// NextMerge chooses runs to merge, given how many different names there are. Its count of runs is 0 if none need it.
func (rs Runs) NextMerge(names uint64) wire.MergeRuns {
	mergeOf := func(runs Runs) wire.MergeRuns {
		return wire.MergeRuns{Newest: runs[0].Files[0].Number, Runs: uint32(len(runs))}
	}
	for _, idle := range rs.idle {
		var rows uint64
		for first := range idle {
			largest, own := idle[first].size()
			count := 1
			for ; first+count < len(idle) && count < mostMerged; count++ {
				bytes, _ := idle[first+count].size()
				if bytes > 2*largest {
					break
				}
				largest = max(largest, bytes)
			}
			if count >= leastMerged {
				return mergeOf(idle[first:][:count])
			}
			rows += own
		}
		if len(idle) > 1 && rows > 2*names { // Most of them are hidden by newer ones.
			return mergeOf(idle)
		}
	}
	return wire.MergeRuns{}
}

// WithMerge begins a merge, whose first file will have a number. It reports false unless the runs are there and idle.
func (rs Runs) WithMerge(merge *wire.MergeRuns, due uint64) (Runs, bool) {
	for at, idle := range rs.idle {
		first := slices.IndexFunc(idle, func(run Run) bool { return run.Files[0].Number == merge.Newest })
		if first >= 0 && merge.Runs > 1 && int(merge.Runs) <= len(idle)-first {
			return slices.Insert(slices.Clone(rs), at+first, Run{Absorbs: merge.Runs, Due: due, FileBytes: merge.FileBytes}), true
		}
	}
	return rs, false
}

// WithMerged adds its next file to the merge at a place, and also returns the files that are no longer needed. If there is more to
// merge, the file after it will have a number.
func (rs Runs) WithMerged(at int, file File, due uint64) (_ Runs, passed []File) {
	merged := Run{Files: append(slices.Clip(rs[at].Files), file)}
	var inputs Runs
	for _, input := range rs.Inputs(at) {
		rest := input.from(merged.Beyond())
		passed = append(passed, input.Files[:len(input.Files)-len(rest)]...)
		if len(rest) > 0 {
			inputs = append(inputs, Run{Files: rest})
		}
	}
	if len(inputs) > 0 {
		merged.Absorbs, merged.Due, merged.FileBytes = uint32(len(inputs)), due, rs[at].FileBytes
	}
	return slices.Concat(rs[:at], Runs{merged}, inputs, rs[at+1+int(rs[at].Absorbs):]), passed
}
