package mark

import (
	"os"
	"path/filepath"
)

// MayEndWithContainer reports whether a mark lies in a container's /dev/shm, which is usually made anew at each start. One that an
// earlier run left there shows that it is not.
func (f *File) MayEndWithContainer(places Places) bool {
	return f.Found.Legacy.Name == 0 && filepath.Dir(f.Name()) != places[0] && isInContainer()
}

// isInContainer goes by what Docker, Podman, Kubernetes and systemd-nspawn leave.
func isInContainer() bool {
	for _, sign := range []string{"/.dockerenv", "/run/.containerenv"} {
		if _, err := os.Stat(sign); err == nil {
			return true
		}
	}
	return os.Getenv("KUBERNETES_SERVICE_HOST") != "" || os.Getenv("container") != ""
}
