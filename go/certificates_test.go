package lanebreak_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	. "lanebreak"
)

// authority returns a function that gives the settings of an endpoint with a SPIFFE ID, in files as Go's own library writes them.
func authority(t *testing.T) func(id string) Config {
	t.Helper()
	write := func(label string, der []byte, err error) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		if err == nil {
			err = os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: label, Bytes: der}), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		return path
	}
	start, end := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "root"}, NotBefore: start, NotAfter: end, IsCA: true, BasicConstraintsValid: true}
	rootPublic, rootKey, _ := ed25519.GenerateKey(nil)
	der, err := x509.CreateCertificate(rand.Reader, root, root, rootPublic, rootKey)
	ca := write("CERTIFICATE", der, err)
	return func(id string) Config {
		uri, _ := url.Parse(id)
		public, key, _ := ed25519.GenerateKey(nil)
		der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{URIs: []*url.URL{uri}, NotBefore: start, NotAfter: end}, root, public, rootKey)
		certificate := write("CERTIFICATE", der, err)
		der, err = x509.MarshalPKCS8PrivateKey(key)
		return Config{Certificate: certificate, PrivateKey: write("PRIVATE KEY", der, err), CA: ca}
	}
}

func TestAHandlerSeesItsCallersIdentityAndACallerDemandsItsServers(t *testing.T) {
	const trainer, worker = "spiffe://example.org/trainer", "spiffe://example.org/worker"
	issue := authority(t)
	config := issue(trainer)
	config.Handlers = map[string]Handler{"who": func(_ context.Context, request *Request) ([]byte, error) {
		return []byte(request.Identity + request.Role), nil
	}}
	_, server := openWith(t, config)

	config = issue(worker)
	config.ServerIdentity = trainer
	client, _ := openWith(t, config)
	if who, err := client.Call(t.Context(), server, "who", nil); err != nil || string(who) != worker {
		t.Fatalf("%q, %v", who, err)
	}
	config.ServerIdentity = worker
	client, _ = openWith(t, config)
	_, err := client.Call(t.Context(), server, "who", nil)
	matches(t, err, ErrUntrusted, ErrNotExecuted)
}
