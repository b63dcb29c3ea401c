"""cleaner.py PID HOST:PORT STOP_FILE: pauses a server each time that it has begun to expire sessions."""
import os, random, re, signal, socket, sys, time

pid, address, stop_file = int(sys.argv[1]), tuple(sys.argv[2].split(':')), sys.argv[3]


def expired():
    with socket.create_connection(address, 20) as link:
        link.sendall(b'mntr')
        found = re.search(r'sessions_expired\S*\s+(\S+)', link.makefile().read())
        return float(found[1]) if found else 0  # Just after a pause it says that it is not serving.


known = expired()
while not os.path.exists(stop_file):
    time.sleep(0.005)
    if (count := expired()) > known:
        seconds = random.uniform(0.5, 4)
        os.kill(pid, signal.SIGSTOP)
        print(time.strftime('%T'), f'paused for {seconds:.1f} s, having expired {count:.0f} sessions', flush=True)
        time.sleep(seconds)
        os.kill(pid, signal.SIGCONT)
        known = count
