// The seat-hold flow on redisc, redigo's cluster client, with one worker. See README.md.
// It takes the folder of the scripts, and then the host and port.
package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	mathrand "math/rand"
	"net"
	"os"
	"time"

	"github.com/gomodule/redigo/redis"
	"github.com/mna/redisc"
)

const (
	shows, seatsPerShow, holdMs = 64, 32, 600_000
	pause, timeout              = 10 * time.Millisecond, 1500 * time.Millisecond
)

type event map[string]string

func report(it event) {
	json.NewEncoder(os.Stdout).Encode(it)
}

func script(name string) string {
	text, err := os.ReadFile(os.Args[1] + "/" + name + ".lua")
	if err != nil {
		log.Fatal(err)
	}
	return string(text)
}

func sell(cluster *redisc.Cluster, hold, confirm string) error {
	show := fmt.Sprintf("%s{show:%d:%d}", os.Getenv("TAG"), time.Now().Unix(), mathrand.Intn(shows))
	first, token := mathrand.Intn(seatsPerShow), rand.Text()
	seats := []string{fmt.Sprint(show, ":seat:", first), fmt.Sprint(show, ":seat:", first+1)}[:1+mathrand.Intn(2)]
	plain := cluster.Get()
	defer plain.Close()
	// It would otherwise take a script's text for its key.
	if err := redisc.BindConn(plain, seats...); err != nil {
		return err
	}
	client, err := redisc.RetryConn(plain, 5, 100*time.Millisecond)
	if err != nil {
		return err
	}
	isHeld, err := redis.Bool(client.Do("EVAL", redis.Args{hold, len(seats)}.AddFlat(seats).Add(token, holdMs)...))
	if err != nil || !isHeld {
		return err
	}
	for _, key := range seats {
		report(event{"kind": "held", "key": key, "token": token})
	}
	order := show + ":order:" + token
	if _, err := client.Do("EVAL", redis.Args{confirm, len(seats) + 1, order}.AddFlat(seats).Add(token)...); err != nil {
		return err
	}
	reads := map[string][]any{"HGET": {order, "buyer"}, "GET": {seats[len(seats)-1]}, "PTTL": {seats[0]}}
	for command, words := range reads {
		reply, err := client.Do(command, words...)
		if err != nil {
			return err
		}
		if command == "PTTL" && reply != int64(-1) || command != "PTTL" && fmt.Sprintf("%s", reply) != token {
			report(event{"kind": "wrong", "detail": fmt.Sprint(command, words, " gave ", reply)})
		}
	}
	report(event{"kind": "sold", "key": order})
	return nil
}

func main() {
	hold, confirm := script("hold"), script("confirm")
	cluster := &redisc.Cluster{
		StartupNodes: []string{net.JoinHostPort(os.Args[2], os.Args[3])},
		DialOptions:  []redis.DialOption{redis.DialConnectTimeout(timeout), redis.DialReadTimeout(timeout)},
		CreatePool: func(address string, options ...redis.DialOption) (*redis.Pool, error) {
			dial := func() (redis.Conn, error) { return redis.Dial("tcp", address, options...) }
			return &redis.Pool{MaxIdle: 1, Dial: dial}, nil
		},
	}
	cluster.Refresh()
	ended := make(chan struct{})
	go func() {
		io.Copy(io.Discard, os.Stdin)
		close(ended)
	}()
	for {
		select {
		case <-ended:
			return
		case <-time.After(pause):
		}
		if err := sell(cluster, hold, confirm); err != nil {
			report(event{"kind": "error", "detail": err.Error()})
			// By itself, it fetches the slot map only after a MOVED.
			cluster.Refresh()
		}
	}
}
