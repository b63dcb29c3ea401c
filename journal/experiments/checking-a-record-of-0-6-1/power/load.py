"""A load that checks its own answers."""
from rig import *


class Load:
    """Sessions that write and read, and check each answer against all that any of them had been told before it asked.

    A group is three znodes, which one session sets together to its next number. Each session also keeps a queue and an ephemeral.
    A shape is (groups, bytes of each znode, seconds between requests).
    """

    def __init__(self, servers, shapes, timeout=40, watched=False):
        self.servers, self.shapes, self.timeout, self.unheard, self.heard = servers, shapes, timeout, [], 0
        self.known = [[0] * it[0] for it in shapes]
        self.sent = [[0] * it[0] for it in shapes]
        self.wrong, self.gaps, self.expiries, self.prepared, self.stopped = [], [], 0, set(), False
        self.writes = self.reads = self.unknown = self.refusals = self.zxid = 0
        self.last_write = time.time()
        for i in range(len(shapes)):
            threading.Thread(target=self.work, args=(i,), daemon=True).start()
        need(until(lambda: len(self.prepared) == len(shapes), 150), "the load did not start")
        self.gaps.clear()
        if watched:
            threading.Thread(target=self.watch, daemon=True).start()

    def __str__(self): return f"{self.writes} writes, {self.reads} reads, {self.unknown} unknown, {self.refusals} refused, {self.heard} events, {self.expiries} expiries, {len(self.wrong)} wrong"

    def flag(self, what):
        self.wrong.append(what)
        if len(self.wrong) < 20:
            say("WRONG:", what)

    def flows(self, seconds):
        began = time.time()
        return until(lambda: self.last_write > began, seconds, 0.05)

    def take_gaps(self):
        gaps, self.gaps = self.gaps, []
        return [round(it, 1) for it in gaps]

    def paths(self, i, g): return [f"/w{i}/{g}{it}" for it in "abc"]

    def value(self, i, g, n):
        size = self.shapes[i][1]
        return (struct.pack(">iii", i, g, n) * (size // 12 + 1))[:max(12, size - zlib.crc32(b"%d %d" % (g, n)) % (size // 2 + 1))]

    def read(self, client, i, g):
        least, zxid = self.known[i][g], self.zxid
        found = client.get_all(self.paths(i, g))
        n = found[0][1] if found[0] else -1
        if found != [(self.value(i, g, n), n)] * 3 or not least <= n <= self.sent[i][g]:
            self.flag(f"server {client.server}, group {i}/{g}: read versions {[it and it[1] for it in found]}, known {least}, sent {self.sent[i][g]}")
        self.known[i][g] = max(self.known[i][g], n)
        self.reads += 1
        return n

    def written(self, client, zxid):
        if client.last <= zxid:
            self.flag(f"a write has zxid {client.last:x} after {zxid:x}")
        self.zxid, now = max(self.zxid, client.last), time.time()
        if now - self.last_write > 1:
            self.gaps.append(now - self.last_write)
        self.last_write = now
        self.writes += 1

    def verify(self, server, seconds=60):
        """Reads every group through one server."""
        client = Client([server], self.timeout).reconnect(seconds)
        todo, end = [(i, g) for i, it in enumerate(self.shapes) for g in range(it[0])], time.time() + seconds
        while client and todo and time.time() < end:
            try:
                self.read(client, *todo[-1])
                todo.pop()
            except OSError:
                client.reconnect(10)
        return not todo

    def watch(self):
        """A recursive watch must hear of each of the first session's sets, before any later reply."""
        client, since, heard, is_linked = None, None, set(), False
        while not self.stopped:
            try:
                client = client or Client(self.servers, self.timeout)
                if not is_linked:
                    client.connect()
                    if since:
                        client.link.sendall(field(i32(-8) + i32(105) + struct.pack(">q", client.zxid) + i32(0) * 4 + i32(1) + field("/w0")))
                        client.send(3, field("/") + b"\0")
                        client.reply(), client.reply()
                    is_linked = True
                if not since:
                    client.call(106, field("/w0") + i32(1))
                    since = client.last
                due = len(self.unheard)
                client.get("/w0")
                heard.update(struct.unpack_from(">q", it, 4)[0] for it in client.events)
                client.events.clear()
                for zxid in self.unheard[:due]:
                    if zxid > since and zxid not in heard:
                        self.flag(f"no event for the set at {zxid:x}, and a reply at {client.last:x}")
                    self.heard += 1
                del self.unheard[:due]
                time.sleep(0.3)
            except OSError:
                is_linked = False
                time.sleep(0.1)
            except Expired:
                self.expiries += 1
                say(f"EXPIRED: session {client.id:x} of the watcher")
                client, since, is_linked = None, None, False

    def prepare(self, client, i):
        todo = [[(1, field(it) + field(b"") + OPEN_ACL + i32(0)) for it in (f"/w{i}", f"/q{i}", f"/e{i}")]]
        todo += ([(1, field(it) + field(self.value(i, g, 0)) + OPEN_ACL + i32(0)) for it in self.paths(i, g)] for g in range(self.shapes[i][0]))
        for steps in todo:
            while True:
                try:
                    client.multi(steps)
                    break
                except OSError:
                    client.reconnect()
                except Refused as refusal:
                    if refusal.args[0] == NODEEXISTS:
                        break
                    time.sleep(0.5)
        self.prepared.add(i)

    def work(self, i):
        client, own, queue, doubt, last_name = Client(self.servers, self.timeout), [0] * self.shapes[i][0], [], None, ""
        client.reconnect(120)
        self.prepare(client, i)
        ephemeral = None
        while not self.stopped:
            time.sleep(self.shapes[i][2])
            try:
                dice, zxid = random.random(), self.zxid
                if doubt == "link":
                    client.connect()
                    doubt = unknown
                elif isinstance(doubt, int):
                    own[doubt], doubt = self.read(client, i, doubt), None
                elif doubt or dice < 0.01:
                    names = client.children(f"/q{i}")
                    if not (names == queue or doubt == "create" and names[:-1] == queue or doubt == "delete" and names == queue[1:]):
                        self.flag(f"queue {i} has {names[:2]}..{names[-2:]}, and should have {queue[:2]}..{queue[-2:]} ({doubt})")
                    queue, doubt = names, None
                elif not ephemeral:
                    ephemeral = client.create(f"/e{i}/n", flags=3)
                elif dice < 0.02:
                    client.get(ephemeral)
                elif dice < 0.12 and len(queue) > 20:
                    doubt = "delete"
                    client.delete(f"/q{i}/{queue[0]}")
                    queue, doubt = queue[1:], self.written(client, zxid)
                elif dice < 0.12:
                    doubt = "create"
                    name = client.create(f"/q{i}/n", flags=2).split("/")[-1]
                    if name <= last_name:
                        self.flag(f"{name} came after {last_name}")
                    queue, last_name, doubt = queue + [name], name, self.written(client, zxid)
                elif dice < 0.6 or self.shapes[i][1] > 5000:
                    doubt = g = random.randrange(len(own))
                    self.sent[i][g] = max(self.sent[i][g], own[g] + 1)
                    client.multi([(5, field(it) + field(self.value(i, g, own[g] + 1)) + i32(own[g])) for it in self.paths(i, g)])
                    own[g] += 1
                    if i == 0:
                        self.unheard.append(client.last)
                    self.known[i][g], doubt = own[g], self.written(client, zxid)
                elif len(self.prepared) == len(self.shapes):
                    j = random.randrange(len(self.shapes))
                    self.read(client, j, random.randrange(self.shapes[j][0]))
            except OSError:
                if doubt != "link":
                    unknown, doubt = doubt, "link"
                    self.unknown += unknown is not None
                time.sleep(0.1)
            except Expired:
                self.expiries += 1
                say(f"EXPIRED: session {client.id:x} of writer {i}")
                unknown, doubt = (unknown if doubt == "link" else doubt), "link"
                client, ephemeral = Client(self.servers, self.timeout), None
            except Refused as refusal:
                self.refusals += 1
                if refusal.args[0] == SYSTEMERROR:
                    time.sleep(0.1)
                else:
                    self.flag(f"writer {i} was refused with {refusal.args[0]} at {doubt}")
                    ephemeral = None
