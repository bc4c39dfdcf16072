package lbgrpc_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"lanebreak/lbgrpc"
)

func TestAQuickHandlersResponseOutlastsAPauseWhileItTravels(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		server := lbgrpc.NewServer(grpc.UnaryInterceptor(func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
			time.AfterFunc(150*time.Millisecond, func() { fmt.Println("answered") })
			return &pb.SimpleResponse{Payload: &pb.Payload{Body: make([]byte, 4_000_000)}}, nil
		}))
		// At this rate the response takes 0.6 s.
		server.Config.LinkGbps = 0.05
		serve(t, server, address, nil)
		select {}
	}
	address := freeAddress(t)
	server, nextLine := inAnotherProcess(t, address)
	var pause sync.WaitGroup
	defer pause.Wait()
	pause.Go(func() {
		nextLine()
		must(0, server.Signal(syscall.SIGSTOP))
		time.Sleep(3 * time.Second)
		must(0, server.Signal(syscall.SIGCONT))
	})
	if _, err := connect(t, lbgrpc.NewClient, address).UnaryCall(t.Context(), nil, grpc.WaitForReady(true)); err != nil {
		t.Error(err)
	}
}

// Of calls that are made throughout a pause, some reach their handlers at the very end of a Lanebreak call's time.
func TestAPauseGivesNoDeadlineToACallThatHasNone(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
			if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
				fmt.Println("a handler was cancelled")
			}
			return nil
		})
		select {}
	}
	address := freeAddress(t)
	server, nextLine := inAnotherProcess(t, address)
	client := connect(t, lbgrpc.NewClient, address)
	expect(t.Context(), t, client, codes.OK, "", grpc.WaitForReady(true))
	var calls sync.WaitGroup
	for _, pause := range []time.Duration{1890, 1920, 1950} {
		must(0, server.Signal(syscall.SIGSTOP))
		resumes := time.After(pause * time.Millisecond)
		for range 50 {
			calls.Go(func() {
				if _, err := client.EmptyCall(t.Context(), nil); status.Code(err) == codes.DeadlineExceeded {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		<-resumes
		must(0, server.Signal(syscall.SIGCONT))
		calls.Wait()
	}
	must(0, server.Kill())
	if line := nextLine(); line != "" {
		t.Error(line)
	}
}

// The name has two servers. A timeout moves it on from the one that is paused.
func TestACallStaysWithItsServerWhenTheNameMovesOn(t *testing.T) {
	if target := os.Getenv("TARGET"); target != "" {
		expect(t.Context(), t, connect(t, lbgrpc.NewClient, target), codes.OK, "", grpc.WaitForReady(true))
		return
	}
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		serve(t, lbgrpc.NewServer(), address, func(context.Context) error {
			fmt.Println("began")
			time.Sleep(4 * time.Second)
			return nil
		})
		select {}
	}
	hosts := filepath.Join(t.TempDir(), "hosts")
	must(0, os.WriteFile(hosts, []byte("127.0.0.1 kv.test\n127.0.0.2 kv.test\n"), 0o600))
	withHosts := func(command ...string) *exec.Cmd {
		wrapper := []string{"--mount", "sh", "-c", `mount --bind "$0" /etc/hosts && exec "$@"`, hosts}
		return exec.CommandContext(t.Context(), "unshare", append(wrapper, command...)...)
	}
	if withHosts("true").Run() != nil {
		fmt.Println("SKIPPED: a test of names, which needs root")
		t.SkipNow()
	}
	_, port, _ := strings.Cut(freeAddress(t), ":")
	for _, host := range []string{"127.0.0.1:", "127.0.0.2:"} {
		server, nextLine := inAnotherProcess(t, host+port)
		go func() {
			if nextLine() == "began" && server.Signal(syscall.SIGSTOP) == nil {
				time.Sleep(3 * time.Second)
				_ = server.Signal(syscall.SIGCONT)
			}
		}()
	}
	client := withHosts(os.Args[0], "-test.run=^"+t.Name()+"$")
	client.Env = append(os.Environ(), "TARGET=kv.test:"+port, "RESOLV_MULTI=on")
	if said, err := client.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
