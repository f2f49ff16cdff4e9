package mark

import (
	"errors"
	"os"
)

func identifySystem() (bootID, mounts string, err error) {
	return "", "", errors.New("macOS mounts no file system in memory")
}

func isInMemory(*os.File) bool { return false }

func allocate(*os.File, int64) error { return errors.ErrUnsupported }
