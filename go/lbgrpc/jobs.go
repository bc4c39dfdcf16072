package lbgrpc

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"lanebreak"
)

const (
	// A call waits for its handler for at most this long, and for half of the time that it has left. The rest is for the response.
	maxHold = 500 * time.Millisecond
	// A call with less time than this is its client's last, and waits to its end.
	minHold = 10 * time.Millisecond
	// An answer takes less than two seconds to reach its client, and the next request less than two more to come back.
	ticketLife = 4 * time.Second
)

// jobs lets a handler outlast the two seconds of the call that started it.
type jobs struct {
	// unfinished counts the jobs whose responses are wanted, and have not been sent once.
	unfinished sync.WaitGroup
	byTicket   sync.Map

	mutex    sync.RWMutex
	draining bool
}

// A job is one run of a handler. Its context ends when nobody wants its response any more.
type job struct {
	context.Context
	cancel context.CancelFunc
	// finish takes the job out of jobs.unfinished, once.
	finish func()

	done     chan struct{}
	response []byte
	// unasked counts the holds that have passed since the client last asked.
	unasked atomic.Int32
}

func (j *jobs) handler(work func(context.Context, *lanebreak.Request) []byte) lanebreak.Handler {
	return func(ctx context.Context, request *lanebreak.Request) ([]byte, error) {
		ticket, headers, _ := strings.Cut(string(request.Metadata), "\n")
		if headers == askVerb || headers == releaseVerb {
			return j.follow(ctx, ticket, headers), nil
		}
		job := j.admit(ticket)
		if job == nil {
			return failure(codes.Unavailable, "not-executed\n"+stoppingKey+":1", "lbgrpc: not executed: the server is stopping"), nil
		}
		request.Metadata = []byte(headers)
		go func() {
			job.response = work(job.Context, request)
			close(job.done)
		}()
		response, isLast := job.await(ctx)
		if isLast {
			j.forget(ticket, job)
		} else {
			go j.keep(ticket, job)
		}
		return response, nil
	}
}

// admit gives nil if the server is stopping.
func (j *jobs) admit(ticket string) *job {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	if j.draining {
		return nil
	}
	j.unfinished.Add(1)
	job := &job{finish: sync.OnceFunc(j.unfinished.Done), done: make(chan struct{})}
	job.Context, job.cancel = context.WithCancel(context.Background())
	j.byTicket.Store(ticket, job)
	return job
}

// follow answers a later call about a job.
func (j *jobs) follow(ctx context.Context, ticket, verb string) []byte {
	known, _ := j.byTicket.Load(ticket)
	job, ok := known.(*job)
	if !ok {
		return failure(codes.Unknown, "unknown", "lbgrpc: the server does not know the call: it restarted, or one end was silent for too long")
	}
	if job.unasked.Store(0); verb == releaseVerb {
		job.cancel()
		return nil
	}
	response, _ := job.await(ctx)
	return response
}

// await gives the job's response, or else tells the client to ask again. It reports whether the client is sure not to do so.
func (job *job) await(ctx context.Context) (response []byte, isLast bool) {
	until, _ := ctx.Deadline()
	var held <-chan time.Time
	if left := time.Until(until); left > 2*minHold {
		until = until.Add(min(maxHold, left/2) - left)
		held = time.After(time.Until(until))
	}
	select {
	case <-job.done:
		response = job.response
	case <-job.Done():
	case <-ctx.Done():
	case <-held:
	}
	// If this process was paused, the call may have timed out though its client still waits.
	isLast = held == nil || time.Now().Before(until)
	switch {
	case job.Err() != nil:
		return failure(codes.Unknown, "unknown", "lbgrpc: the server stopped"), true
	case response == nil && isLast:
		// Only a client whose deadline has come can still hear this.
		job.cancel()
		return failure(codes.DeadlineExceeded, "unknown", "lbgrpc: the call's time ran out"), true
	case response == nil:
		return encodeResponse(nil, []byte("\n"+pendingKey+":1")), false
	}
	job.finish()
	return response, isLast
}

// keep holds a job until its client releases it or stops asking. It counts ticks, so that a pause of this process counts as one.
func (j *jobs) keep(ticket string, job *job) {
	defer j.forget(ticket, job)
	for ticks := time.Tick(maxHold); time.Duration(job.unasked.Add(1))*maxHold <= ticketLife; {
		select {
		case <-job.Done():
			return
		case <-ticks:
		}
	}
}

func (j *jobs) forget(ticket string, job *job) {
	j.byTicket.CompareAndDelete(ticket, job)
	job.cancel()
	job.finish()
}

// refuseNew has every later call end as not executed.
func (j *jobs) refuseNew() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.draining = true
}

func (j *jobs) cancelAll() {
	for _, known := range j.byTicket.Range {
		known.(*job).cancel()
	}
}
