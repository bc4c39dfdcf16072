package lbgrpc

import (
	"crypto/tls"
	"fmt"
	"reflect"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// setting points to a private field of one of grpc-go's objects. Its options are opaque, and those that only its HTTP/2
// transport applies would otherwise be skipped without a word. Some are guards, so a field that is missing is a panic.
func setting[T any](object any, path ...string) *T {
	field := findField[T](object, path...)
	if field == nil {
		panic(fmt.Sprintf("lbgrpc: grpc-go %s has no %v in %T; use the version in lanebreak's go.mod", grpc.Version, path, object))
	}
	return field
}

// findField gives nil unless the field has this very type.
func findField[T any](object any, path ...string) *T {
	field := reflect.ValueOf(object).Elem()
	for _, name := range path {
		if field.Kind() == reflect.Struct {
			field = field.FieldByName(name)
		}
	}
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}

// admitsAnyClient reports whether a server's credentials are known to ask nothing of a client.
func admitsAnyClient(creds credentials.TransportCredentials) bool {
	if reflect.TypeOf(creds) != reflect.TypeOf(credentials.NewTLS(nil)) {
		return creds == nil || creds == insecure.NewCredentials()
	}
	config := *setting[*tls.Config](creds, "config")
	return config.ClientAuth == tls.NoClientCert && config.GetConfigForClient == nil && config.VerifyConnection == nil
}
