// The tour that ToursTest describes, with node-zookeeper-client: tour.js ROOT SERVER SERVER.

const { once } = require('events');
const { promisify } = require('util');
const zookeeper = require('node-zookeeper-client');
const { ACL, CreateMode, Event, Exception, Id, Permission } = zookeeper;

const HOLDER = 'holder:' + require('crypto').createHash('sha1').update('holder:secret').digest('base64');

async function connect(server) {
  const client = zookeeper.createClient(server, { sessionTimeout: 40000 });
  client.connect();
  await once(client, 'connected');
  client.call = (method, ...rest) => promisify(client[method]).call(client, ...rest);
  return client;
}

async function ask(request) {
  console.log(request);
  await once(process.stdin, 'data');
}

const codeOf = (call) => call.then(() => Exception.OK, (error) => error.getCode());

async function tour(root, first, second) {
  const holder = await connect(first);
  const other = await connect(second);
  holder.addAuthInfo('digest', Buffer.from('holder:secret'));
  await holder.call('create', root);
  const job = await holder.call('create', root + '/job-', CreateMode.PERSISTENT_SEQUENTIAL);
  console.log('numbered', job.split('/').pop());

  if (await codeOf(holder.call('setData', root, Buffer.from(''), 7)) === Exception.BAD_VERSION) {
    console.log('stale version refused');
  }

  await new Promise((done) => holder.transaction().create(root + '/half').check(root, 7).commit(done));
  console.log('failed multi left', (await holder.call('getChildren', root)).length - 1);

  await holder.call('create', root + '/private', Buffer.from('old'), [
    new ACL(Permission.ALL, new Id('digest', HOLDER)),
    new ACL(Permission.WRITE, Id.ANYONE_ID_UNSAFE),
  ]);
  if (await codeOf(other.call('getData', root + '/private')) === Exception.NO_AUTH) {
    console.log('stranger refused');
  }

  await holder.call('create', root + '/lock', CreateMode.EPHEMERAL);
  const changed = deferred();
  await holder.call('getData', root + '/private', changed.resolve);
  await ask('kill the first server');
  await other.call('setData', root + '/private', Buffer.from('new'));
  // A request that waits for the reconnect is sent ahead of the login and the watches.
  holder.exists(root, () => {});
  await ask('start the first server');
  await changed.promise;
  console.log('woken to read', String(await holder.call('getData', root + '/private')));
  if ((await holder.call('exists', root + '/lock')).ephemeralOwner.equals(holder.getSessionId())) {
    console.log('lock still held');
  }

  const released = deferred();
  await other.call('exists', root + '/lock', released.resolve);
  holder.close();
  if ((await released.promise).getType() === Event.NODE_DELETED) {
    console.log('lock released by close');
  }
  other.close();
  process.stdin.destroy();
}

function deferred() {
  let resolve;
  const promise = new Promise((settle) => (resolve = settle));
  return { promise, resolve };
}

tour(...process.argv.slice(2));
