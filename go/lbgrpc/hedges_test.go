package lbgrpc_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lanebreak"
	"lanebreak/lbgrpc"
)

func TestAHedgedCallSucceedsThoughItsOtherHandlerFailsFirst(t *testing.T) {
	for _, backupFails := range []bool{true, false} {
		var begun sync.WaitGroup
		begun.Add(2)
		failing, slow := freeAddress(t), freeAddress(t)
		serve(t, lbgrpc.NewServer(), failing, func(context.Context) error {
			begun.Done()
			begun.Wait()
			return status.Error(codes.NotFound, "")
		})
		serve(t, lbgrpc.NewServer(), slow, func(context.Context) error {
			begun.Done()
			begun.Wait()
			time.Sleep(500 * time.Millisecond)
			return nil
		})
		peer := lanebreak.At(failing).Or(slow)
		if backupFails {
			peer = lanebreak.At(slow).Or(failing)
		}
		expect(t.Context(), t, over(t, peer), codes.OK, "")
	}
}

func TestAHandlersErrorDoesNotWaitForABackupThatHasDied(t *testing.T) {
	if address := os.Getenv("SERVER_ADDRESS"); address != "" {
		serve(t, lbgrpc.NewServer(), address, func(context.Context) error {
			fmt.Println("began")
			select {}
		})
		select {}
	}
	dying, failing := freeAddress(t), freeAddress(t)
	backup, nextLine := inAnotherProcess(t, dying)
	awaitServer(t, dying)
	serve(t, lbgrpc.NewServer(), failing, func(context.Context) error {
		nextLine()
		must(0, backup.Kill())
		return status.Error(codes.NotFound, "")
	})
	// The leg itself lasts for ten seconds.
	called := time.Now()
	if expect(t.Context(), t, over(t, lanebreak.At(failing).Or(dying)), codes.NotFound, ""); time.Since(called) > 20*time.Second {
		t.Error("it took", time.Since(called))
	}
	expectFailure(t, "bug-a-handlers-error-waits-for-a-dead-backup", time.Since(called) >= 8*time.Second)
}

func TestASlowMethodsBackupIsCalledAtOnceIfItsPeerIsDead(t *testing.T) {
	const slow = 4 * time.Second
	var length atomic.Int64
	healthy := freeAddress(t)
	serve(t, lbgrpc.NewServer(), healthy, func(context.Context) error {
		time.Sleep(time.Duration(length.Load()))
		return nil
	})
	client := over(t, lanebreak.At(strings.Replace(healthy, "127.0.0.1", "127.0.0.2", 1)).Or(healthy))
	length.Store(int64(slow))
	var calls sync.WaitGroup
	for range 300 {
		calls.Go(func() { expect(t.Context(), t, client, codes.OK, "") })
	}
	calls.Wait()

	length.Store(0)
	withDeadline, cancel := context.WithTimeout(t.Context(), slow)
	defer cancel()
	for _, ctx := range []context.Context{withDeadline, t.Context()} {
		began := time.Now()
		if expect(ctx, t, client, codes.OK, ""); time.Since(began) > slow*3/8 {
			t.Error("it took", time.Since(began))
		}
	}
}
