"""Applications that an operator has to deal with: python3 kazoo_tenants.py ROLE SERVERS."""

import collections
import itertools
import logging
import sys
import threading

from kazoo.client import KazooClient
from kazoo.exceptions import SystemZookeeperError


def flood(client: KazooClient) -> None:
    """Sets its nodes as fast as it can, with 64 calls outstanding."""
    paths = [client.create("/apps/flood/n", sequence=True, makepath=True) for _ in range(64)]
    calls = collections.deque(client.set_async(path, b"v") for path in paths)
    for path in itertools.cycle(paths):
        calls.popleft().get()
        calls.append(client.set_async(path, b"v"))


def fill(client: KazooClient) -> None:
    """Creates large nodes, and goes on trying when the store is full."""
    client.ensure_path("/apps/spool")
    is_full = False
    while True:
        try:
            client.create("/apps/spool/n", bytes(500_000), sequence=True)
        except SystemZookeeperError:
            if not is_full:
                print("full", flush=True)
            is_full = True


def hold(client: KazooClient) -> None:
    """Takes the lock, which Curator uses too, and hangs."""
    client.add_listener(lambda state: print(state, flush=True))
    client.Lock("/locks/stuck", extra_lock_patterns=["-lock-"]).acquire()
    print("holds", flush=True)
    threading.Event().wait()


def main(role: str, servers: str) -> None:
    logging.disable()
    client = KazooClient(servers, timeout=4.0 if role == "hold" else 30.0, auth_data=[("digest", role + ":secret")])
    client.start()
    {"flood": flood, "fill": fill, "hold": hold}[role](client)


if __name__ == "__main__":
    main(*sys.argv[1:])
