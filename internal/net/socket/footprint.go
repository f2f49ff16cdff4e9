package socket

import (
	"crypto/tls"
	"net"
	"reflect"

	"tideline/internal/core/base/prefetch"
)

// Footprint adds the memory that every read or write touches in the layers above a socket.
func Footprint(connection net.Conn, f *prefetch.Footprint) {
	wrapper, wraps := connection.(interface{ NetConn() net.Conn })
	if !wraps {
		return
	}
	layer := include(f, reflect.ValueOf(connection))
	if _, isTLS := connection.(*tls.Conn); isTLS {
		// To fetch the keys takes longer than to encrypt a small message. If Go renames these fields, only that time is lost.
		for _, direction := range [...]string{"in", "out"} {
			cipher := include(f, field(field(layer, direction), "cipher"))
			include(f, field(cipher, "aead"))
		}
	}
	Footprint(wrapper.NetConn(), f)
}

// include adds what a pointer leads to, which it returns. The pointer may be in an interface.
func include(f *prefetch.Footprint, value reflect.Value) reflect.Value {
	if value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	if value.Kind() != reflect.Pointer || value.IsNil() {
		return reflect.Value{}
	}
	f.IncludeBytes(value.UnsafePointer(), value.Type().Elem().Size())
	return value.Elem()
}

func field(of reflect.Value, name string) reflect.Value {
	if of.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return of.FieldByName(name)
}
