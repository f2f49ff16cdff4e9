package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

func limitSilence(descriptor int, limit time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit/time.Second))
}
