"""A bare exchange of a write's messages, to set beside the service's latency.

relay.py DIR                  passes each message to the next host that it names, after a sync where it says so
relay.py - SERVERS STORES ME  times round trips and whole exchanges, and prints a line for each
"""
import os, random, socket, sys, threading, time

PORT, SIZE = 2999, 256

def connect(host):
    link = socket.create_connection((host, PORT))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link

links = {}

def send(words):
    host = words[0].rstrip('!')
    try:
        if host not in links:
            links[host] = connect(host)
        links[host].sendall(' '.join(words).encode().ljust(SIZE))
    except OSError:
        links.pop(host, None)

def serve(link, log):
    while message := link.recv(SIZE, socket.MSG_WAITALL):
        here, *rest = message.decode().split()
        if here.endswith('!'):
            os.pwrite(log, message, 0)
            os.fdatasync(log)
        if len(rest) > 2:
            send(rest)
        else:
            sys.stdout.write(f'{rest[1]} {rest[0]} {(time.time() - float(rest[1])) * 1000:.2f}\n')
            sys.stdout.flush()

def ask(servers, stores):
    me = sys.argv[4]
    while True:
        server, (a, b, c) = random.choice(servers), random.sample(stores, 3)
        send([server, me, 'trip', str(time.time())])
        time.sleep(0.02)
        send([server, c, server, a + '!', b, a + '!', server, me, 'write', str(time.time())])
        time.sleep(0.02)

listener = socket.create_server(('', PORT))
log = None
if sys.argv[1] == '-':
    threading.Thread(target=ask, args=[it.split(',') for it in sys.argv[2:4]], daemon=True).start()
else:
    log = os.open(sys.argv[1] + '/relay', os.O_CREAT | os.O_WRONLY)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0], log), daemon=True).start()
