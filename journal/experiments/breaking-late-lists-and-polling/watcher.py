"""watcher.py SERVER SESSIONS PATHS"""
import random, sys, time
from kazoo.client import KazooClient

clients = [KazooClient(sys.argv[1], timeout=6, auth_data=[("digest", "u:p")]) for _ in range(int(sys.argv[2]))]
[client.start_async() for client in clients]
while not time.sleep(0.02):
    client, i = random.choice(clients), random.randrange(40)
    read = random.choice([client.exists_async, client.get_async if i % 4 else client.get_children_async])
    read(f"/w/{'dc'[i % 4 == 0]}{i}", watch=bool)
