// See fleet.py.
const zk = require('node-zookeeper-client');
function session(i) {
  const c = zk.createClient(process.env.CONNECT, {sessionTimeout: 20000}), k = '/s/k' + i % 4;
  let armed = -1, over = false;
  const fired = () => { armed = -1; console.log('EVENT'); }, again = () => over || setTimeout(step, 300 + 170 * i);
  const step = () => c.getData(k, fired, (e, _, s) => {
    if (e) return console.log('ERROR', e.code), again();
    if (armed >= 0 && s.version > armed) console.log('WRONG no event for', k, armed, s.version);
    c.setData(k, Buffer.from('x'), armed = s.version, (e, s) => {
      if (!e) console.log('ACK', k, s.version); else if (e.code != -103) console.log('UNKNOWN', k, e.code);
      again();
    });
  });
  c.on('expired', () => { over = true; console.log('EXPIRED'); session(i); });
  c.once('connected', () => { c.addAuthInfo('digest', Buffer.from('u:p')); c.create('/s/e/node', null, zk.CreateMode.EPHEMERAL_SEQUENTIAL, step); });
  c.connect();
}
for (let i = 0; i < 8; i++) session(i);
