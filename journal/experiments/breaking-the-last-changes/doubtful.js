// doubtful.js SERVER PREFIX COUNT: sets so many watches, and makes a call at each disconnect. See doubtful.py.
const zookeeper = require('node-zookeeper-client');
const [server, prefix, count] = process.argv.slice(2);
const client = zookeeper.createClient(server, { sessionTimeout: 20000, spinDelay: 100 });
let calls = 0;
function call(then) {
  const id = calls++;
  console.log('call', id);
  const again = () => client.exists(prefix, (error) => (error ? setImmediate(again) : (console.log('done', id), then?.())));
  again();
}
client.on('expired', () => console.log('expired'));
client.connect();
call(() => {
  let left = count;
  for (let i = 0; i < count; i++) {
    client.getData(prefix + '/' + String(i).padStart(35 - prefix.length, '0'), () => console.log('event', i), (error) => {
      if (error) console.log('unset', i);
      if (--left === 0) { client.on('disconnected', () => call()); console.log('ready'); }
    });
  }
});
process.stdin.on('data', () => {}).on('end', () => { client.close(); setTimeout(process.exit, 500); });
