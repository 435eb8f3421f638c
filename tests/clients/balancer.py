"""Takes ports: it passes the first one's connections on to the first of the others that accepts."""

import socket
import sys
import threading
from contextlib import suppress

HOST = "127.0.0.1"


def has_ended(source: socket.socket) -> bool:
    with suppress(BlockingIOError):
        return not source.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    return False


def pump(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := source.recv(1 << 16):
            # The last bytes and the close stay together, as they do through a router.
            sink.sendall(chunk, socket.MSG_MORE if has_ended(source) else 0)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def serve(client: socket.socket, ports: list[int]) -> None:
    with client:
        for port in ports:
            with suppress(OSError), socket.create_connection((HOST, port)) as server:
                replies = threading.Thread(target=pump, args=(server, client))
                replies.start()
                pump(client, server)
                return replies.join()


def main() -> None:
    own, *others = map(int, sys.argv[1:])
    with socket.create_server((HOST, own)) as listener:
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0], others)).start()


if __name__ == "__main__":
    main()
