"""Runs one of kazoo's recipes from two servers: kazoo_recipes.py lock|election SERVER SERVER."""

import queue
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from kazoo.client import KazooClient

PATIENCE_SECONDS = 60


def connect(server):
    client = KazooClient(hosts=server, timeout=30)
    client.start(timeout=PATIENCE_SECONDS)
    return client


def lock(servers):
    clients = [connect(server) for server in servers * 2]
    clients[0].create("/count", b"0")

    def add(client):
        mutex = client.Lock("/locks/count")
        for _ in range(25):
            with mutex:
                # No version is checked: only the lock keeps an update from being lost.
                value, _ = client.get("/count")
                client.set("/count", b"%d" % (int(value) + 1))

    with ThreadPoolExecutor(len(clients)) as threads:
        list(threads.map(add, clients))
    print("count", int(clients[1].get("/count")[0]))
    print("left", clients[0].get_children("/locks/count"))


def election(servers):
    leaders = queue.Queue()

    def stand(name, server):
        client = connect(server)
        ballot = client.Election("/elections/dispatcher", name)

        def lead():
            leaders.put(name)
            threading.Event().wait()

        threading.Thread(target=ballot.run, args=(lead,), daemon=True).start()
        return client, ballot

    first, ballot = stand("first", servers[0])
    print("leader", leaders.get(timeout=PATIENCE_SECONDS))

    both_stand = threading.Event()
    first.get_children("/elections/dispatcher", watch=lambda _: both_stand.set())
    stand("second", servers[1])
    both_stand.wait(PATIENCE_SECONDS)
    print("contenders", ballot.contenders(), "other leaders", leaders.qsize())

    first.stop()
    print("leader", leaders.get(timeout=PATIENCE_SECONDS))


if __name__ == "__main__":
    {"lock": lock, "election": election}[sys.argv[1]](sys.argv[2:])
