package lanebreak_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	. "lanebreak"
)

func metrics(t *testing.T, admin string) string {
	t.Helper()
	response, err := new(http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + admin + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

func TestAStepIsTimedWithTheCallsThatFillBuffers(t *testing.T) {
	const delay = 200 * time.Millisecond
	_, peer := open(t, func(context.Context, *Request) ([]byte, error) {
		time.Sleep(delay)
		return nil, nil
	})
	// No other test has this IP, and the port is not ephemeral.
	admin := fmt.Sprintf("127.%d.%d.1:17401", os.Getpid()>>8&255, os.Getpid()&255)
	caller, _ := openWith(t, Config{WithoutKeys: true, Admin: admin})
	metrics(t, admin)
	slow := func() Call { return Call{Peer: peer, Method: "work", Into: make([]byte, 1)} }
	caller.Step(t.Context(), Call{Peer: peer, Method: "echo"}, slow())
	caller.Step(t.Context(), slow(), slow())
	caller.Step(t.Context(), slow()) // A lone call is no step.

	page := metrics(t, admin)
	value := func(name string) float64 {
		found := regexp.MustCompile(`lanebreak_step_duration_seconds_` + name + ` (\S+)`).FindStringSubmatch(page)
		number, _ := strconv.ParseFloat(found[1], 64)
		return number
	}
	if count, sum := value("count"), value("sum"); count != 2 || sum < 2*delay.Seconds() {
		t.Fatalf("%v steps took %v s", count, sum)
	}
}
