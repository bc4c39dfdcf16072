package lbgrpc

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"lanebreak"
)

const (
	// A call waits for its handler for at most this long, and for half of the time that it has left. The rest is for the response.
	maxHold = 500 * time.Millisecond
	// A call with less time than this is its client's last, and waits to its end.
	minHold = 10 * time.Millisecond
	// A ticket takes less than two seconds to reach its client, and less than two more to come back.
	ticketLife = 4 * time.Second
)

// jobs lets a handler outlast the two seconds of the call that started it. What must stay true: at any moment, a job belongs
// either to one waiting call or to its ticket's timer.
type jobs struct {
	// unfinished counts the jobs whose responses may still be asked for.
	unfinished sync.WaitGroup
	tickets    sync.Map

	mutex    sync.RWMutex
	draining bool
}

type job struct {
	cancel   context.CancelFunc
	response chan []byte
}

func (j *jobs) handler(work func(context.Context, *lanebreak.Request) []byte) lanebreak.Handler {
	return func(ctx context.Context, request *lanebreak.Request) ([]byte, error) {
		if len(request.Metadata) == 0 {
			if known, ok := j.tickets.LoadAndDelete(string(request.Body)); ok {
				return j.await(ctx, known.(job))
			}
			return failure(codes.Unknown, "unknown", "lbgrpc: the server restarted, or gave up waiting for its client"), nil
		}
		if !j.admit() {
			return failure(codes.Unavailable, "not-executed\n"+stoppingKey+":1", "lbgrpc: not executed: the server is stopping"), nil
		}
		own, cancel := context.WithCancel(context.Background())
		job := job{cancel, make(chan []byte, 1)}
		go func() { job.response <- work(own, request) }()
		return j.await(ctx, job)
	}
}

func (j *jobs) admit() bool {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	if !j.draining {
		j.unfinished.Add(1)
	}
	return !j.draining
}

// await gives the job's response, or else a ticket for it.
func (j *jobs) await(ctx context.Context, job job) ([]byte, error) {
	finish := func() {
		job.cancel()
		j.unfinished.Done()
	}
	var held <-chan time.Time
	if deadline, _ := ctx.Deadline(); time.Until(deadline) > 2*minHold {
		held = time.After(min(maxHold, time.Until(deadline)/2))
	}
	select {
	case response := <-job.response:
		finish()
		return response, nil
	case <-ctx.Done():
		finish()
		return nil, ctx.Err()
	case <-held:
	}
	ticket := rand.Text()
	j.tickets.Store(ticket, job)
	time.AfterFunc(ticketLife, func() {
		if _, unclaimed := j.tickets.LoadAndDelete(ticket); unclaimed {
			finish()
		}
	})
	return encodeResponse(nil, []byte("\n"+ticketKey+":"+ticket)), nil
}

// drain refuses new jobs, and waits for the others.
func (j *jobs) drain() {
	j.mutex.Lock()
	j.draining = true
	j.mutex.Unlock()
	j.unfinished.Wait()
}
