#!/usr/bin/env python3
"""A roll's command stops a server and then fails. The operator mends the command, as the guide says, and rolls again.

That roll passes over the stopped server, restarts the others beside it, and succeeds. CONTROL=1 mends the script and keeps the --exec.
"""
from lab import *

with Lab() as lab:
    a = lab.cluster("a")
    a.store()
    with open(lab.path("restart"), "w") as script:
        script.write('''pid=$(cat $NODE_PORT.pid 2>/dev/null) && kill $pid && while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.1; done
rm -f $NODE_PORT.pid
test -x $1/signalbox || exit 127
$1/signalbox server --config a.properties --port $NODE_PORT >>$NODE_PORT.log 2>&1 &
echo $! >$NODE_PORT.pid
''')
    os.symlink(os.path.dirname(SIGNALBOX), lab.path("release"))
    ports = [a.port(n) for n in (1, 2, 3)]

    def serves(port):
        try:
            return word(port, "ruok") == "imok"
        except OSError:
            return False

    try:
        for port in ports:
            lab.start("start", "bash", "restart", "release", env={"NODE_PORT": str(port)}).wait()
        for port in ports:
            connect(port).close()
        roll = "roll", *a.config, "--only", "server", "--exec"
        code, _ = lab.run(*roll, "bash restart relaese", must=False, show=5)
        assert code == 1
        if CONTROL:
            os.symlink("release", lab.path("relaese"))
        code, _ = lab.run(*roll, "bash restart relaese" if CONTROL else "bash restart release", must=False, show=12)
        lab.run("status", *a.config, must=False)
        down = [port for port in ports if not serves(port)]
        say(f"The roll exited with {code}. Servers that are down: {down}")
        sys.exit(code == 0 and bool(down))
    finally:
        for file in glob.glob(lab.path("*.pid")):
            os.kill(int(open(file).read()), signal.SIGKILL)
