// ClickHouse's own client, in chdb: rows that a KeeperMap took must be there, and others only if their insert failed.
const fs = require('fs'), dir = fs.mkdtempSync(process.env.STOCK + '/chdb-'), say = it => fs.writeSync(1, it + '\n');
const nodes = process.env.CONNECT.split(',').map(it => `<node><host>127.0.0.1</host><port>${it.split(':')[1]}</port></node>`).join('');
fs.writeFileSync(dir + '/c.xml', `<clickhouse><zookeeper>${nodes}</zookeeper><keeper_map_path_prefix>/maps</keeper_map_path_prefix></clickhouse>`);
const s = new (require(process.env.CHECKOUT + '/testing/system/target/chdb/node_modules/chdb').Session)(dir + '/d', {connectionArgs: [`--config-file=${dir}/c.xml`]});
const ask = q => { try { return s.query(q, 'TSV').trim(); } catch (e) { say('ERROR ' + e.message.replace(/\s+/g, ' ')); } };
while (ask("CREATE TABLE IF NOT EXISTS m (k UInt64, v UInt64) ENGINE = KeeperMap('/m') PRIMARY KEY k") === undefined);
for (let n = 1, known = 0; ; n++) {
  if (ask(`INSERT INTO m SELECT number, ${n} FROM numbers(20)`) !== undefined) known = n, say('EVENT');
  const got = ask('SELECT count(), min(v), max(v) FROM m')?.split('\t').map(Number);
  if (got && known && (got[0] != 20 || got[1] < known || got[2] > n)) say(`WRONG ${got} after ${known}`);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 700);
}
