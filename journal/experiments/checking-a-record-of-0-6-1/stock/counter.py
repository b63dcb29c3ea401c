# See fleet.py. kazoo drops its watches, so it takes a lock instead.
import os, sys, threading, time
from kazoo.client import KazooClient
from kazoo.exceptions import BadVersionError, KazooException
def say(text): sys.stdout.write(text + "\n"); sys.stdout.flush()
def session(i):
    c, k = KazooClient(os.environ["CONNECT"], timeout=20, auth_data=[("digest", "u:p")]), "/s/k%d" % (i % 4)
    c.add_listener(lambda state: state == "LOST" and say("EXPIRED"))
    c.start(60)
    lock = c.Lock("/s/kazoo-lock")
    while not time.sleep(0.3 + 0.17 * i):
        try:
            with lock:
                say("HOLD kazoo %d" % i)
                try: say("ACK %s %d" % (k, c.set(k, b"x", c.get(k)[1].version).version))
                except BadVersionError: pass
                except KazooException as e: say("UNKNOWN %s %r" % (k, e))
                say("FREE kazoo %d" % i)
        except KazooException as e:
            say("ERROR %r" % e)
[threading.Thread(target=session, args=(i,)).start() for i in range(6)]
