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

func TestACallThatHasBegunOutlastsAPauseOfItsServer(t *testing.T) {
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
	for after, length := range map[time.Duration]time.Duration{100 * time.Millisecond: 2500 * time.Millisecond, 700 * time.Millisecond: 5 * time.Second} {
		var call sync.WaitGroup
		call.Go(func() { expect(t.Context(), t, client, codes.OK, "", grpc.WaitForReady(true)) })
		nextLine()
		time.Sleep(after)
		must(0, server.Signal(syscall.SIGSTOP))
		time.Sleep(length)
		must(0, server.Signal(syscall.SIGCONT))
		call.Wait()
	}
}

// The client is paused while it is told to ask again, so no open call can carry its cancellation.
func TestAGracefulStopDoesNotWaitForAClientThatLeftBetweenTwoCalls(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
		defer cancel()
		_, err := connect(t, lbgrpc.NewClient, address).EmptyCall(ctx, nil)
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
	<-began
	must(0, client.Signal(syscall.SIGSTOP))
	time.Sleep(700 * time.Millisecond)
	must(0, client.Signal(syscall.SIGCONT))
	code, left := nextLine(), time.Now()
	if server.GracefulStop(); code != "DeadlineExceeded" || time.Since(left) > 2500*time.Millisecond {
		t.Error(code, time.Since(left))
	}
}
