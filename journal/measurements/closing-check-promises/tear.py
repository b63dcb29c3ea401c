"""tear.py UNDO SEED STORE_DIR...: takes back some, or all, of the sectors that no sync had covered."""
import os, random, re, struct, sys

undo, rng = sys.argv[1], random.Random(sys.argv[2])
for path in (os.path.join(d, name) for d in sys.argv[3:] for name in sorted(os.listdir(d))):
    saved = os.path.join(undo, str(os.stat(path).st_ino))
    if not os.path.exists(saved):
        continue
    log, at, writes = open(saved, 'rb').read(), 0, []
    os.remove(saved)
    while at + 16 <= len(log):
        offset, count = struct.unpack_from('qq', log, at)
        if at + 16 + count <= len(log):  # Otherwise the kill came before the write.
            writes.append((offset, log[at + 16:at + 16 + count]))
        at += 16 + count
    share, lost, stale = rng.choice([0.1, 0.5, 0.9, 1]), 0, 0
    with open(path, 'r+b') as file:
        for offset, old in reversed(writes):
            for start in range(0, len(old), 512):
                if rng.random() < share:
                    file.seek(offset + start)
                    file.write(old[start:start + 512])
                    lost += 1
                    stale += start >= 4096 and any(old[start:start + 512])
        file.flush()
        os.fsync(file.fileno())
    print('torn', re.sub(r'[-.]?\d+', '', os.path.basename(path)), lost, 'sectors, of which', stale, 'show old contents')
