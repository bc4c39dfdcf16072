package lbgrpc_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lanebreak/lbgrpc"
)

func TestAServerThatStopsTellsItsClients(t *testing.T) {
	address, server := freeAddress(t), lbgrpc.NewServer()
	serve(t, server, address, func(context.Context) error {
		go server.Stop()
		<-t.Context().Done()
		return nil
	})
	_, err := connect(t, lbgrpc.NewClient, address).EmptyCall(t.Context(), nil)
	if status.Convert(err).Message() != "lbgrpc: the server stopped" {
		t.Error(err)
	}
}

// inAnotherProcess runs the calling test again, with SERVER_ADDRESS set. The result waits for that process's next line of output.
func inAnotherProcess(t *testing.T, address string) (*os.Process, func() string) {
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), "SERVER_ADDRESS="+address), os.Stderr
	lines := bufio.NewScanner(must(child.StdoutPipe()))
	must(0, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	return child.Process, func() string {
		lines.Scan()
		return lines.Text()
	}
}

func TestACallThatHasBegunOutlastsAPauseOfItsServerAndEndsAfterItsDeath(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		serve(t, lbgrpc.NewServer(), address, func(context.Context) error {
			fmt.Println("began")
			time.Sleep(1200 * time.Millisecond)
			return nil
		})
		select {}
	}
	address := freeAddress(t)
	server, nextLine := inAnotherProcess(t, address)
	client := connect(t, lbgrpc.NewClient, address)
	// One pause meets the first call. The other meets a later one, and is longer than a server waits for a silent client.
	for after, length := range map[time.Duration]time.Duration{100 * time.Millisecond: 2500 * time.Millisecond, 700 * time.Millisecond: 8 * time.Second} {
		var call sync.WaitGroup
		call.Go(func() { expect(t.Context(), t, client, codes.OK, "", grpc.WaitForReady(true)) })
		nextLine()
		time.Sleep(after)
		must(0, server.Signal(syscall.SIGSTOP))
		time.Sleep(length)
		must(0, server.Signal(syscall.SIGCONT))
		call.Wait()
	}
	go func() {
		nextLine()
		must(0, server.Kill())
	}()
	expect(t.Context(), t, client, codes.Unknown, "unknown", grpc.WaitForReady(true))
}

func TestAHandlerIsCancelledAfterItsClientHasDied(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		expect(t.Context(), t, connect(t, lbgrpc.NewClient, address), codes.OK, "")
		return
	}
	address, began := freeAddress(t), make(chan context.Context)
	serve(t, lbgrpc.NewServer(), address, func(ctx context.Context) error {
		began <- ctx
		<-t.Context().Done()
		return nil
	})
	client, _ := inAnotherProcess(t, address)
	ctx := <-began
	must(0, client.Kill())
	<-ctx.Done()
}

// The client is paused while it is told to ask again, so no open call can carry its cancellation.
func TestAGracefulStopDoesNotWaitForAClientThatLeftBetweenTwoCalls(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		client := connect(t, lbgrpc.NewClient, address)
		must(client.UnaryCall(t.Context(), nil, grpc.WaitForReady(true)))
		ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
		defer cancel()
		_, err := client.EmptyCall(ctx, nil)
		fmt.Println(status.Code(err))
		select {}
	}
	address, server, began := freeAddress(t), lbgrpc.NewServer(), make(chan struct{})
	serve(t, server, address, func(ctx context.Context) error {
		close(began)
		<-ctx.Done()
		return ctx.Err()
	})
	client, nextLine := inAnotherProcess(t, address)
	fromHandler(t, began)
	must(0, client.Signal(syscall.SIGSTOP))
	time.Sleep(700 * time.Millisecond)
	must(0, client.Signal(syscall.SIGCONT))
	code, left := nextLine(), time.Now()
	if server.GracefulStop(); code != "DeadlineExceeded" || time.Since(left) > 2500*time.Millisecond {
		t.Error(code, time.Since(left))
	}
}
