// stock.js SERVERS STOP_FILE: the Node.js client's share of the work that stock.py checks.
const { existsSync } = require('fs');
const { setTimeout: sleep } = require('timers/promises');
const { promisify } = require('util');
const zookeeper = require('node-zookeeper-client');

const now = process.hrtime.bigint;

async function work() {
  let client, expired;
  while (!existsSync(process.argv[3])) {
    if (!client) {
      client = zookeeper.createClient(process.argv[2], { sessionTimeout: 20000, spinDelay: 200 });
      expired = new Promise((end) => client.once('expired', () => end((client = null))));
      client.connect();
    }
    const [own, key] = [client, 'r' + Math.floor(3 * Math.random())];
    let [sent, written] = [now(), 'None'];
    const say = (what, key, value) => console.log(`node ${what} ${key} ${sent} ${now()} ${value}`);
    const within = (promise) => new Promise((resolve, reject) => {
      const timer = setTimeout(() => reject(new Error('silence')), 90000);
      Promise.race([promise, expired.then(() => Promise.reject(new Error('expired')))])
        .then(resolve, reject).finally(() => clearTimeout(timer));
    });
    try {
      let heard;
      const event = new Promise((resolve) => (heard = resolve));
      const stat = await within(new Promise((resolve, reject) =>
        own.getData('/stock/' + key, heard, (error, _, stat) => (error ? reject(error) : resolve(stat)))));
      say('get', key, stat.version);
      await sleep(50);
      [sent, written] = [now(), key];
      say('set', key, (await within(promisify(own.setData).call(own, '/stock/' + key, Buffer.from('node'), -1))).version);
      written = 'None';
      say((await within(event)).name, key, 0);
    } catch (failure) {
      say(failure.message === 'silence' ? 'WRONG' : 'failed', written, failure.code ?? failure.message);
      await sleep(100);
    }
  }
  client?.close();
}

Promise.all([work(), work(), work()]).then(() => setTimeout(() => process.exit(), 500));
