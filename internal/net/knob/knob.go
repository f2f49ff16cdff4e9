package knob

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"unsafe"
)

const (
	Lend = iota
	Draft
	Nofam
	Pt
	Spin
	Np
	Procs
	Aff
	Rspin
	Late
	Hk
	Ct
	Prec
	Tper
)

var names = strings.Fields("lend draft nofam pt spin np procs aff rspin late hk ct prec tper")
var Attend func()
var V = new([64]int)

func init() {
	if p := os.Getenv("KNOBS"); p != "" {
		f, _ := os.OpenFile(p, os.O_RDWR|os.O_CREATE, 0o600)
		f.Truncate(4096)
		m, _ := syscall.Mmap(int(f.Fd()), 0, 4096, 3, syscall.MAP_SHARED)
		V = (*[64]int)(unsafe.Pointer(&m[0]))
	}
}

func Set(s string) {
	var v [64]int
	for _, kv := range strings.Split(s, ",") {
		if k, n, ok := strings.Cut(kv, "="); ok {
			v[slices.Index(names, k)], _ = strconv.Atoi(n)
		}
	}
	copy(V[:32], v[:])
}
