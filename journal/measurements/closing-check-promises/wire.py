"""wire.py blobs|large|pages|edge SERVERS STOP_FILE SEED: bare clients that check their own answers.

blobs  writes large values, and expects the last acknowledged one or the one that got no answer.
large  pipelines sets and gets of up to a megabyte, and reads slowly. TLS_DIR names a client's certificates.
pages  lists 30,000 lasting children page by page among others that come and go, across reconnects.
edge   sessions with 20 ephemerals fall silent, and come back just before or after they are due.
"""
import asyncio, collections, os, random, ssl, struct, sys, time

mode, servers, stop_file, seed = sys.argv[1:]
rng, counts, root = random.Random(seed), collections.Counter(), f'/{mode}-{seed}'
BROKEN = (OSError, EOFError, asyncio.TimeoutError)
CONNECTIONLOSS, NONODE, now = -4, -101, time.monotonic
tls = None
if folder := os.environ.get('TLS_DIR'):
    tls = ssl.create_default_context(cafile=folder + '/ca.crt')
    tls.load_cert_chain(folder + '/tls.crt', folder + '/tls.key')


class Expired(Exception):
    pass


def text(value):
    value = value.encode() if isinstance(value, str) else value
    return struct.pack('>i', len(value)) + value


def create(path, flags=0):
    return text(path) + text('') + struct.pack('>ii', 1, 31) + text('world') + text('anyone') + struct.pack('>i', flags)


def multi_create(paths, flags=0):
    return b''.join(struct.pack('>i?i', 1, False, -1) + create(p, flags) for p in paths) + struct.pack('>i?i', -1, True, -1)


def names(body):
    at, found = 4, []
    for _ in range(struct.unpack_from('>i', body)[0]):
        end = at + 4 + struct.unpack_from('>i', body, at)[0]
        found.append(body[at + 4:end].decode())
        at = end
    return found, body[at:]


def expect(holds, *what):
    if not holds:
        counts['WRONG'] += 1
        print(time.strftime('%T'), 'WRONG', *what, flush=True)


def running():
    return not os.path.exists(stop_file)


class Session:
    """One call at a time. After a broken connection the next call resumes on any server."""

    def __init__(self, timeout=40):
        self.timeout, self.id, self.password, self.zxid, self.xid, self.out = timeout, 0, bytes(16), 0, 0, None

    async def exchange(self, frame):
        try:
            self.out.write(text(frame))
            async with asyncio.timeout(12):
                return await self.into.readexactly(struct.unpack('>i', await self.into.readexactly(4))[0])
        except BROKEN:
            self.drop()
            raise

    def drop(self):
        if self.out:
            self.out.close()
        self.out = None

    async def call(self, op, body=b''):
        if not self.out:
            self.into, self.out = await asyncio.open_connection(*rng.choice(servers.split(',')).split(':'), ssl=tls)
            reply = await self.exchange(struct.pack('>iqiq', 0, self.zxid, self.timeout * 1000, self.id) + text(self.password) + b'\0')
            if struct.unpack_from('>i', reply, 4)[0] <= 0:
                self.drop()
                raise Expired()
            self.id, self.password = struct.unpack_from('>q', reply, 8)[0], reply[20:36]
        self.xid += 1
        sent = now()
        reply = await self.exchange(struct.pack('>ii', self.xid, op) + body)
        xid, zxid, error = struct.unpack_from('>iqi', reply)
        if error == CONNECTIONLOSS:
            self.drop()
            raise EOFError()
        expect(xid == self.xid and zxid >= self.zxid, 'out of order', xid, zxid, self.zxid)
        self.zxid, self.answered_was_sent = zxid, sent
        counts['answered'] += 1
        return error, reply[16:]

    async def retry(self, op, body, renew=True):
        while True:
            try:
                return await self.call(op, body)
            except BROKEN:
                await asyncio.sleep(0.1)
            except Expired:
                if not renew:
                    raise
                counts['sessions renewed'] += 1
                self.id = 0

    async def children(self, path, renew=True):
        error, body = await self.retry(8, text(path) + b'\0', renew)
        expect(error in (0, NONODE), 'listing refused', error)
        return [] if error else names(body)[0]


async def blobs(number):
    session, paths = Session(), [f'{root}/{number}-{i}' for i in range(100)]
    await session.retry(14, multi_create(paths))
    held = {path: [b''] for path in paths}

    async def verify(path):
        error, body = await session.retry(4, text(path) + b'\0')
        expect(not error and body[4:-68] in held[path], 'lost or changed', path, error)
        held[path] = [body[4:-68]]

    while running():
        path, value = rng.choice(paths), rng.randbytes(rng.randrange(1, 40000))
        await verify(path)
        try:
            error, _ = await session.call(5, text(path) + text(value) + struct.pack('>i', -1))
            held[path] = held[path] if error else [value]
            counts[f'sets with error {error}' if error else 'sets'] += 1
        except BROKEN:
            held[path].append(value)
            counts['unanswered'] += 1
            for other in paths:
                await verify(other)
    for path in paths:
        await verify(path)


async def large(number):
    session, path, held = Session(), f'{root}/{number}', [b'']
    await session.retry(1, create(path))
    while running():
        error, body = await session.retry(4, text(path) + b'\0')
        expect(not error and body[4:-68] in held, 'lost or changed', path, error)
        held, expected = [body[4:-68]], []
        for _ in range(rng.randrange(1, 12)):
            session.xid += 1
            if rng.random() < 0.4:
                size = rng.choice([rng.randrange(1040000), rng.choice([16, 64, 96, 256, 320, 384, 512]) * 1024 + rng.randrange(-200, 50), 9])
                held.append(rng.randbytes(size))
                request = struct.pack('>ii', session.xid, 5) + text(path) + text(held[-1]) + struct.pack('>i', -1)
            else:
                request = struct.pack('>ii', session.xid, 4) + text(path) + b'\0'
            expected.append((session.xid, request[7] == 4, held[-1]))
            session.out.write(text(request))
        try:
            for xid, is_get, value in expected:
                await asyncio.sleep(rng.choice([0, 0, 0, 0.2]))
                async with asyncio.timeout(20):
                    reply = await session.into.readexactly(struct.unpack('>i', await session.into.readexactly(4))[0])
                got, _, error = struct.unpack_from('>iqi', reply)
                if error == CONNECTIONLOSS:
                    raise EOFError()
                expect((got, error) == (xid, 0) and (not is_get or reply[20:-68] == value), 'wrong reply', path, got, xid, error)
                held = held[next(i for i, it in enumerate(held) if it is value):]
                counts['gets' if is_get else 'sets'] += 1
                counts['bytes'] += len(value)
        except BROKEN:
            session.drop()
            counts['broken pipelines'] += 1


LASTING = [f'{i:06d}' for i in range(30000)]


async def churn():
    session = Session()
    while running():
        path = f'{root}/{rng.choice(LASTING)}+'
        await session.retry(1, create(path, 1))
        await asyncio.sleep(0.02)
        await session.retry(2, text(path) + struct.pack('>i', -1))


async def pages(by_name):
    session = Session()
    while running():
        listed, cursor, size, moved = [], 0, rng.choice([97, 1000, 7000]), False
        while cursor != -1:
            if not running():
                return
            before = session.out
            if rng.random() < 0.03:
                session.drop()
            request = text(root) + struct.pack('>iqi?', size, 0 if by_name else cursor, 0, False)
            error, body = await session.retry(71, request + (text(listed[-1]) if by_name and listed else b''))
            moved = session.out is not before
            if error:
                # A cursor may be refused after a reconnect, if its last child has gone.
                expect(error == -8 and not by_name and moved and listed[-1].endswith('+'), 'page refused', error, listed[-1:], moved)
                counts['cursors refused'] += 1
                break
            page, rest = names(body)
            expect(len(page) <= size, 'page too long')
            listed += page
            cursor = struct.unpack_from('>q', rest, 68)[0]
            counts['pages'] += 1
            counts['pages after a reconnect'] += moved
            await asyncio.sleep(0.01)
        else:
            expect(all(a < b for a, b in zip(listed, listed[1:])), 'names out of order, or twice')
            expect([n for n in listed if n[-1] != '+'] == LASTING, 'a lasting child is missing', len(listed))
            counts['listings'] += 1


async def edge(number):
    timeout, turn = 6, 0
    await asyncio.sleep(rng.uniform(0, timeout))
    while running():
        turn += 1
        session, parent = Session(timeout), f'{root}/{number}-{turn}'
        try:
            error, _ = await session.retry(1, create(parent), renew=False)
            expect(error in (0, -110), 'create refused', parent, error)
            await session.retry(14, multi_create([f'{parent}/{i}' for i in range(20)], 1), renew=False)
            while running():
                session.drop()
                await asyncio.sleep(timeout + rng.uniform(-0.5, 3.5))
                expect(len(await session.children(parent, False)) == 20, 'a live session lost ephemerals', parent)
                counts['came back in time'] += 1
            await session.retry(-11, b'', renew=False)
        except Expired:
            expect(now() - getattr(session, 'answered_was_sent', -timeout) >= timeout, 'expired early', parent)
            witness = Session()
            expect(await witness.children(parent) == [], 'told "expired" before its ephemerals went', parent)
            await witness.retry(-11, b'')
            witness.drop()
            counts['expired'] += 1


async def main():
    session = Session()
    await session.retry(1, create(root))
    if mode == 'pages':
        for start in range(0, len(LASTING), 3000):
            await session.retry(14, multi_create([f'{root}/{n}' for n in LASTING[start:start + 3000]]))
        await asyncio.gather(pages(False), pages(False), pages(True), pages(True), *(churn() for _ in range(6)))
    else:
        await asyncio.gather(*map(globals()[mode], range(300 if mode == 'edge' else 16)))
    print(mode, dict(counts))
    return counts['WRONG'] > 0 or not counts[{'pages': 'listings', 'blobs': 'sets', 'large': 'gets', 'edge': 'expired'}[mode]]


sys.exit(asyncio.run(main()))
