// late-login.js SERVER: stock Node.js loses a protected event when its login is behind a read that sets the watch.
// The proxy keeps the frames' order, and only delays them. Exits with 1 if an event was lost.
const net = require('net');
const { once } = require('events');
const { promisify } = require('util');
const { setTimeout: sleep } = require('timers/promises');
const zookeeper = require('node-zookeeper-client');

const [host, port] = process.argv[2].split(':');
const digest = 'u:' + require('crypto').createHash('sha1').update('u:p').digest('base64');
const SECRET = [new zookeeper.ACL(zookeeper.Permission.ALL, new zookeeper.Id('digest', digest))];
const LOGIN = 100, EXISTS = 3;

async function connect(server) {
  const client = zookeeper.createClient(server, { sessionTimeout: 4000, spinDelay: 50 });
  client.addAuthInfo('digest', Buffer.from('u:p'));
  client.connect();
  await once(client, 'connected');
  client.call = (method, ...rest) => promisify(client[method]).call(client, ...rest);
  return client;
}

/** Its `away` breaks the link, and `before` may delay each later frame. */
async function watcher() {
  const link = { before: () => {} };
  const proxy = net.createServer((down) => {
    const up = net.connect(port, host).setNoDelay();
    let input = Buffer.alloc(0), line = Promise.resolve(), frames = 0;
    link.cut = () => [down, up].forEach((it) => it.destroy());
    up.on('error', () => {}).pipe(down.setNoDelay().on('error', () => {}));
    down.on('data', (bytes) => {
      for (input = Buffer.concat([input, bytes]); input.length > 4 && input.length >= 4 + input.readInt32BE(); ) {
        const frame = input.subarray(0, 4 + input.readInt32BE()), isFirst = frames++ === 0;
        input = input.subarray(frame.length);
        line = line.then(() => isFirst || link.before(frame.readInt32BE(8))).then(() => up.write(frame));
      }
    });
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  link.client = await connect('127.0.0.1:' + proxy.address().port);
  link.away = (calls) => new Promise((done) => { link.client.once('disconnected', () => done(calls())); link.cut(); });
  return link;
}

/** The login is 0.3 s behind the read. */
async function creation(other, path, watch, { acl = SECRET, first = true }) {
  const link = await watcher();
  const create = () => other.call('create', path, Buffer.alloc(0), acl);
  await link.client.call('exists', '/');
  link.before = async (op) => op === LOGIN && (await sleep(300), first && (await create()), await sleep(20));
  await link.away(() => link.client.call('exists', path, watch));
  await sleep(1000);
  first || (await create());
  return link.client;
}

/** The login is behind 6 s of requests, and T is 4 s. */
async function deletion(other, path, watch, { again = true }) {
  const link = await watcher();
  await other.call('create', path, Buffer.alloc(0), SECRET);
  await link.client.call('getData', path, watch);
  let removed;
  link.before = async () => (await (removed ??= other.call('remove', path)), await sleep(100));
  await link.away(() => {
    for (let i = 0; i < 60; i++) link.client.getChildren('/zookeeper', () => {});
    return link.client.call('exists', path, ...(again ? [() => {}] : []));
  });
  return link.client;
}

(async () => {
  const other = await connect(process.argv[2]);
  const cases = [[creation, {}], [creation, { first: false }], [creation, { acl: zookeeper.ACL.OPEN_ACL_UNSAFE }], [deletion, {}], [deletion, { again: false }]];
  const lines = await Promise.all(cases.map(async ([run, options], i) => {
    const path = `/late-${process.pid}-${i}`;
    let heard = 'LOST';
    const client = await run(other, path, (event) => (heard = event.getName()), options);
    await sleep(2000);
    const stat = await client.call('exists', path);
    await sleep(8000);
    return `${run.name} ${Object.keys(options)}: ${heard}, and the client reads that the znode is ${stat ? 'there' : 'gone'}`;
  }));
  console.log(lines.join('\n'));
  process.exit(+lines.join().includes('LOST'));
})();
