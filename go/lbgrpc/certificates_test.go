package lbgrpc_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "google.golang.org/grpc/interop/grpc_testing"

	"lanebreak/lbgrpc"
)

// useCertificate gives every endpoint of the test one self-signed certificate, which is also its CA file.
func useCertificate(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	own := &x509.Certificate{
		Subject: pkix.Name{CommonName: "tester"}, DNSNames: []string{"tester"},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, own, own, public, key))})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})...)
	file := filepath.Join(t.TempDir(), "tester.pem")
	must(0, os.WriteFile(file, text, 0o600))
	for _, setting := range []string{"CERTIFICATE", "PRIVATE_KEY", "CA"} {
		t.Setenv("LANEBREAK_"+setting, file)
	}
}

func TestAServerWithACertificateServesOnItsOnePort(t *testing.T) {
	address := freeAddress(t)
	useCertificate(t)
	server := lbgrpc.NewServer()
	defer server.Stop()
	pb.RegisterTestServiceServer(server, service{})
	listener, ended := must(net.Listen("tcp", address)), make(chan error, 1)
	go func() { ended <- server.Serve(listener) }()

	var portIsTaken bool
	select {
	case err := <-ended:
		if portIsTaken = err != nil && strings.Contains(err.Error(), "cannot bind TCP"); !portIsTaken {
			t.Fatal(err)
		}
	case <-time.After(time.Minute):
	}
	expectFailure(t, "bug-an-lbgrpc-server-cannot-start-with-a-certificate", portIsTaken)
}
