package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	"lanebreak"
)

func sendItems(ctx context.Context, stream *lanebreak.ServedStream) error {
	request := must(stream.Receive())
	length, count := binary.LittleEndian.Uint32(request), binary.LittleEndian.Uint32(request[4:])
	for nth := range count {
		if err := stream.Send(pattern[nth : nth+length]); err != nil {
			return err
		}
	}
	switch stream.Method {
	case "items-fail":
		return &lanebreak.Status{Code: 7, Message: "on purpose"}
	case "items-hang":
		fmt.Println("started")
		<-ctx.Done()
		fmt.Println("ended")
	}
	return nil
}

func readItems(words []string) string {
	length, count, nth := must(strconv.Atoi(words[3])), must(strconv.Atoi(words[4])), 0
	request := must(binary.Append(nil, binary.LittleEndian, []uint32{uint32(length), uint32(count)}))
	silence := lanebreak.WithSilence(must(time.ParseDuration(words[5] + "ms")))
	for item, err := range endpoint.Stream(context.Background(), lanebreak.At(words[1]), words[2], request, silence) {
		if err, ok := errors.AsType[*lanebreak.Error](err); ok {
			return describe(err)
		}
		if nth >= count || !bytes.Equal(item, pattern[nth:nth+length]) {
			return "wrong"
		}
		if nth++; nth == count {
			fmt.Println("all came")
		}
	}
	return "ok"
}

func upload(peer, way string) string {
	own, timeout := must(lanebreak.Open("127.0.0.1:0", lanebreak.Config{})), time.Hour
	defer own.Close()
	if way == "timeout" {
		timeout = 2500 * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	stream := must(own.OpenStream(ctx, lanebreak.At(peer), "sink"))
	must(0, stream.Send([]byte("first")))
	must(stream.Receive())
	fmt.Println("began")
	must(0, stream.Send([]byte("second")))
	switch way {
	case "cancel":
		cancel()
	case "leave":
		stream.Close()
	case "close":
		own.Close()
	case "timeout", "death":
		<-ctx.Done()
	}
	stream.Finish()
	for range stream.Responses() {
	}
	return "ended"
}
