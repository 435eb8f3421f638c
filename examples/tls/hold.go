// Holds a seat through a gateway with TLS, on redigo. Run it beside `cluster/`: go run hold.go HOST PORT
package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"net"
	"os"
	"strings"

	"github.com/gomodule/redigo/redis"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile("cluster/ca.pem")))
	password := strings.TrimSpace(string(must(os.ReadFile("cluster/password"))))
	client := must(redis.Dial("tcp", net.JoinHostPort(os.Args[1], os.Args[2]),
		redis.DialUseTLS(true), redis.DialTLSConfig(&tls.Config{RootCAs: roots}), redis.DialPassword(password)))
	defer client.Close()

	token := rand.Text()
	holder, err := redis.String(client.Do("SET", "{show:42}:seat:A2", token, "NX", "GET", "PX", 300_000))
	if err == redis.ErrNil || must(holder, err) == token {
		fmt.Println("OK")
	} else {
		fmt.Println("taken")
	}
}
