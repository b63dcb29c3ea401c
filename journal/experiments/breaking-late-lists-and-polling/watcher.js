// watcher.js SERVER SESSIONS PATHS
const zookeeper = require('node-zookeeper-client');
const [server, sessions, paths] = process.argv.slice(2);
const below = (n) => Math.floor(Math.random() * n);

for (let s = 0; s < sessions; s++) {
  const client = zookeeper.createClient(server, { sessionTimeout: 6000, spinDelay: 100 });
  const ignore = () => {};
  const watch = (i) => {
    const again = i < 40 ? ignore : () => setTimeout(watch, 1000, i);
    const method = below(2) ? 'exists' : i % 4 ? 'getData' : 'getChildren';
    client[method](`/w/${i % 4 ? 'd' : 'c'}${i}${i < 40 ? '' : 'x'.repeat(400)}`, again, (error) => error && again());
  };
  client.addAuthInfo('digest', Buffer.from('u:p'));
  client.once('connected', () => {
    for (let i = 40; i < paths; i++) watch(i);
    setInterval(() => watch((4 * s + below(Math.min(paths, 40))) % 40), [5, 20, 100, 1500][s % (paths < 40 ? 2 : 4)]);
  });
  client.connect();
}
