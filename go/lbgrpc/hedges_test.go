package lbgrpc_test

import (
	"context"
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
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), slow)
	defer cancel()
	if expect(ctx, t, client, codes.OK, ""); time.Since(began) > slow*3/8 {
		t.Error("it took", time.Since(began))
	}
}
