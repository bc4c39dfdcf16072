package lanebreak_test

import (
	"net"
	"testing"

	. "lanebreak"
)

func TestAnEndpointWithTCPListensAtItsOwnPort(t *testing.T) {
	endpoint, _ := openWith(t, Config{WithoutKeys: true, TCP: true, NoTCPFallback: true})
	connection, err := net.Dial("tcp", endpoint.Address())
	if err != nil {
		t.Fatal(err)
	}
	connection.Close()
}
