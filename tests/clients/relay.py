"""Passes TCP connections on, for each FROM:TO pair of ports that is named. SIGSTOP cuts them.

Given FROM:TO:TO, it acts as a balancer, and takes the first port that accepts.
"""

import asyncio
import sys
from asyncio import StreamReader, StreamWriter
from contextlib import suppress
from functools import partial

HOST = "127.0.0.1"


async def pump(reader: StreamReader, writer: StreamWriter) -> None:
    with suppress(OSError):
        while chunk := await reader.read(1 << 16):
            writer.write(chunk)
            await writer.drain()
    writer.close()


async def relay(ports: list[int], reader: StreamReader, writer: StreamWriter) -> None:
    for port in ports:
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(HOST, port)
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))
            break
    writer.close()


async def main() -> None:
    for pair in sys.argv[1:]:
        near, *far = map(int, pair.split(":"))
        await asyncio.start_server(partial(relay, far), HOST, near)
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main())
