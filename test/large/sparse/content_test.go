package sparse

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestContentReadsAsAPlainFileWould(t *testing.T) {
	const size = 1 << 20
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	path, random, plain := filepath.Join(t.TempDir(), "0.segment"), rand.New(rand.NewPCG(1, 2)), make([]byte, size)
	must(os.WriteFile(path, nil, 0o600))
	for range 20 {
		c, err := openContent(path)
		must(err)
		must(c.extend(size))
		for range 20 {
			at, data := random.Int64N(size-20_000), make([]byte, 1+random.IntN(20_000))
			for range 5 {
				data[random.IntN(len(data))] = byte(random.Uint32())
			}
			must(c.write(data, at))
			copy(plain[at:], data)
			from := random.Int64N(size)
			if got := c.read(bytes.Repeat([]byte{1}, size/2), from); !bytes.Equal(got, plain[from:min(size, from+size/2)]) {
				t.Fatalf("a read at %d differs", from)
			}
		}
		cut := size - random.Int64N(size/2)
		must(c.truncate(cut))
		clear(plain[cut:])
		must(c.file.Close())
	}
}
