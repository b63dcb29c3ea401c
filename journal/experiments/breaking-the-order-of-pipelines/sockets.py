#!/usr/bin/env python3
"""Looks for input that a server never reads: sockets.py PORT SECONDS [TLS_FOLDER]. Exits with 1 if it finds any.

After its last byte a client sends nothing, not even a ping, so no later edge hides a lost one.
"""
import collections, os, random, socket, ssl, struct, sys, threading, time

port, end, tally = int(sys.argv[1]), time.time() + float(sys.argv[2]), collections.Counter()
text = lambda b: struct.pack(">i", len(b)) + b
call = lambda xid, code, body: text(struct.pack(">ii", xid, code) + body)
put = lambda xid, path, n: call(xid, 5, text(path) + text(b"x" * n) + struct.pack(">i", -1))
get = lambda xid, path: call(xid, 4, text(path) + b"\0")
context = None
if len(sys.argv) > 3:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(sys.argv[3] + "/tls.crt", sys.argv[3] + "/tls.key")


class Link:
    """TLS goes through memory, so that a record can be cut anywhere."""

    def __init__(self):
        self.socket, self.rest = socket.create_connection(("127.0.0.1", port), 12), bytearray()
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context and context.wrap_bio(self.input, self.output)
        self.tls and self.again(self.tls.do_handshake)

    def again(self, step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                if self.output.pending:
                    self.socket.sendall(self.output.read())
                more = self.socket.recv(1 << 18)
                self.input.write(more) if more else self.input.write_eof()

    def seal(self, *parts):
        return b"".join((self.tls.write(it), self.output.read())[1] for it in parts) if self.tls else b"".join(parts)

    def frame(self):
        while len(self.rest) < 4 or len(self.rest) < 4 + struct.unpack_from(">i", self.rest)[0]:
            more = self.again(lambda: self.tls.read(1 << 18)) if self.tls else self.socket.recv(1 << 18)
            if not more:
                raise EOFError
            self.rest += more
        size = 4 + struct.unpack_from(">i", self.rest)[0]
        head = bytes(self.rest[4:20])
        del self.rest[:size]
        return head


def send(link, data, cuts):
    for start, stop in zip([0] + cuts, cuts + [len(data)]):
        link.socket.sendall(data[start:stop])
        time.sleep(random.choice([0, 0, 0.0002, 0.003]))


def session():
    link, path, kind = Link(), b"/s" + os.urandom(8).hex().encode(), "handshake"
    try:
        hello = text(struct.pack(">iqiq", 0, 0, 40000, 0) + text(bytes(16)) + b"\0")
        link.socket.sendall(link.seal(hello, call(1, 1, text(path) + text(b"") + struct.pack(">ii", 1, 31) + text(b"world") + text(b"anyone") + struct.pack(">i", 1))))
        link.frame(), link.frame()
        for _ in range(random.randrange(12)):
            kind = random.choice(["edge", "edge", "small", "small", "large", "flood", "unread"])
            if kind == "edge":  # The bytes end just at, before or after the size of a read.
                n = random.choice([1, 2, 40])
                size = random.choice([4096, 16384, 32768, 65536, 131072, 262144]) + random.choice([0, 0, -1, 1, 4, -22, -44, -88])
                calls = [get(i + 1, path) for i in range(n - 1)]
                calls.append(put(n, path, size - sum(map(len, calls)) - len(put(n, path, 0))))
            elif kind == "small":
                calls = [random.choice([get(i + 1, path), put(i + 1, path, 10)]) for i in range(random.randrange(1, 20))]
            elif kind == "large":
                calls = [put(i + 1, path, random.randrange(900000)) for i in range(random.randrange(1, 5))]
            elif kind == "flood":  # The server rests, or pauses its reading.
                calls = [put(i + 1, path, 8) for i in range(random.choice([300, 2000, 12000]))]
            else:  # The server waits to send while more comes.
                calls = [put(1, path, 200000)] + [get(i + 2, path) for i in range(40)] + [put(42, path, 100000)]
            data = link.seal(*(calls if random.randrange(2) else [b"".join(calls)]))
            cuts = sorted(random.choice([random.randrange(len(data)), len(data) - random.randint(1, 5)]) for _ in range(random.choice([0, 0, 1, 5])))
            sender = threading.Thread(target=send, args=(link, data, cuts))
            sender.start()
            time.sleep(0.3 if kind == "unread" else 0)
            for xid in range(1, len(calls) + 1):
                got, _, error = struct.unpack(">iqi", link.frame())
                assert (got, error) == (xid, 0), (got, xid, error)
            sender.join()
            tally[kind] += 1
        link.socket.sendall(link.seal(call(1, 2, text(path) + struct.pack(">i", -1))))
        link.frame()
        kind = random.choice(["close", "half-close", "half-close amid a frame"])
        last = {"close": call(1, -11, b""), "half-close": put(1, path, random.choice([5, 70000]))}.get(kind, put(1, path, 70000)[:random.randrange(1, 70000)])
        link.socket.sendall(link.seal(last))
        kind == "close" or link.socket.shutdown(socket.SHUT_WR)
        while link.socket.recv(1 << 18):
            pass
        tally[kind] += 1
    except Exception as failure:
        tally[f"BROKEN {kind} {failure!r}"] += 1
    link.socket.close()


def work():
    while time.time() < end:
        session()


threads = [threading.Thread(target=work) for _ in range(int(os.environ.get("CLIENTS", 12)))]
[t.start() for t in threads], [t.join() for t in threads]
print(dict(tally))
sys.exit(any("BROKEN" in kind for kind in tally))
