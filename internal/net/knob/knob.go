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
	Pause = iota
	Raw
	Ack
	Pat
	Rper
	Gper
	Lper
	Pin
	Fper
	Cpus
	Apart
	Tper
	A
	B
	C
)

var names = strings.Fields("pause raw ack pat rper gper lper pin fper cpus apart tper a b c")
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
	*V = v
}
