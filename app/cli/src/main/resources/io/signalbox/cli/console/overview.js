// The cluster's health, layout and load.
import {
  age, badge, bar, busyPath, card, code, count, dim, element, empty, link, millis, notice, number, table, whoLink,
} from './elements.js';
import { charts } from './past.js';

const CHART_SECONDS = 900;
const MAX_HOT_PATHS = 6;

const SERVER_STATES = {
  SERVING: ['good', 'serving'],
  DRAINING: ['warn', 'draining'],
  LOADING: ['warn', 'waits for an import'],
  WITHOUT_STORE: ['bad', 'has lost the store'],
};

export async function overviewPage(ask) {
  const { verdict, overview, store } = await ask('overview');
  const past = await ask('past', { seconds: CHART_SECONDS });
  const { writes, reads } = overview;
  const live = overview.servers.length === 0 ? [] : [{
    atMillis: past.nowMillis, writes: writes.perSecond, reads: reads.perSecond,
    writeP50: writes.p50Millis, writeP99: writes.p99Millis, readP50: reads.p50Millis, readP99: reads.p99Millis,
  }];
  const troubles = past.events.filter((event) => event.tone === 'warn' || event.tone === 'bad').length;
  return [
    notice(verdict.tone.toLowerCase(), element('b', {}, `${verdict.headline} `), verdict.facts.join(' ')),
    ...tiles(overview),
    charts([...past.points, ...live], past.nowMillis, CHART_SECONDS),
    troubles > 0 && element('p', { class: 'dim' }, 'There was trouble in the last 15 minutes. See ',
      link('past', {}, 'what happened'), ', and ', link('slow', {}, 'what was slow'), '.'),
    serversCard(overview),
    element('div', { class: 'pair' }, storeCard(store), hotPathsCard(overview)),
  ];
}

function tiles({ servers, unanswered, missing, tree, reads, writes, delays }) {
  const isPartial = servers.length > 0 && (!tree || unanswered.length + missing.length > 0);
  const total = (field) => servers.reduce((all, server) => all + server[field], 0);
  const sum = (field) => number(total(field));
  const tail = (traffic) => (traffic.perSecond ? `p99 ${millis(traffic.p99Millis)}` : 'none lately');
  const tile = (name, value, note, isKnown = servers.length > 0) => element('div', { class: 'card tile' },
    element('h2', {}, name), element('strong', {}, isKnown ? value : '?'), dim(isKnown ? note : 'unknown'));
  const all = element('div', { class: 'tiles' },
    tile('Writes a second', number(writes.perSecond), tail(writes)),
    tile('Reads a second', number(reads.perSecond), tail(reads)),
    tile('Connections', sum('connections'), `${count(total('outstanding'), 'request')} waiting`),
    tile('Nodes', number(tree?.nodes), `${number(tree?.ephemerals)} ephemeral`, tree !== undefined),
    tile('Watches', sum('watches'), 'of connected clients'));
  const remarks = [
    isPartial && `These figures are only those of the ${count(servers.length, 'server')} that answered.`,
    delays.perSecond > 0 && ['Some requests wait for ', link('limits', {}, 'limits'), `: p99 ${millis(delays.p99Millis)}.`],
  ].filter(Boolean);
  return [all, remarks.length > 0 && element('p', { class: 'dim' }, remarks.map((remark) => [remark, ' ']))];
}

function serversCard({ servers, unanswered, missing }) {
  const tail = (traffic) => (traffic.perSecond ? millis(traffic.p99Millis) : dim('–'));
  const blank = Array(8).fill('');
  return card('Servers', table(
    ['Address', 'State', 'Version', '>Up for', '>Connections', '>Waiting', '>Writes/s', '>Write p99', '>Reads/s', '>Read p99'],
    [
      ...servers.map((server) => [
        code(server.name), badge(...SERVER_STATES[server.state] ?? ['warn', 'unknown']), dim(server.version),
        age(server.uptimeMillis), number(server.connections), number(server.outstanding),
        number(server.writes.perSecond), tail(server.writes), number(server.reads.perSecond), tail(server.reads),
      ]),
      ...unanswered.map((peer) => [[code(peer), dim(' (peer port)')], badge('bad', 'could not ask'), ...blank]),
      ...missing.map((name) => [code(name), badge('bad', 'missing'), ...blank]),
    ]),
    missing.length > 0 && element('p', { class: 'note plain' },
      'A missing server is down, or cut off from the store. If it is gone for good, run ', element('code', {}, 'signalbox forget ADDRESS'), '.'));
}

function storeCard({ verdict: summary, notes, nodes }) {
  const state = (node) => {
    if (node.hasCaughtUp) return badge('good', node.state);
    return element('span', { class: `trouble ${node.dataBytes === undefined ? 'bad' : 'warn'}` }, node.state);
  };
  return card('Store',
    nodes.length === 0 ? empty(summary) : table(
      ['Node', 'State', 'Role', '>Partitions', '>Data', '>Fsync'],
      nodes.map((node) => [
        [dim(`${node.number} `), code(node.address), node.zone !== '' && dim(` ${node.zone}`)], state(node),
        node.role === 'leader' ? element('b', {}, node.role) : node.role, number(node.partitions),
        node.dataBytes === undefined ? '' : `${number(node.dataBytes / 2 ** 20)} MB`,
        node.fsyncMicros === undefined ? '' : millis(node.fsyncMicros / 1000),
      ])),
    notes.map((note) => element('p', { class: `note ${note.startsWith('WARNING') ? 'warn' : 'plain'}` }, note)));
}

function hotPathsCard({ hotPaths: paths, tree }) {
  const share = (rate) => rate / (paths[0].reads + paths[0].writes);
  return card(['Hottest paths', link('top', {}, 'Who is busiest?')], paths.length === 0
    ? empty(tree ? 'No path was busy in the last second.' : 'Their ACLs cannot be read now.')
    : table(['Path', '~', '>Writes/s', '>Reads/s'], paths.slice(0, MAX_HOT_PATHS).map(({ path, isHidden, reads, writes }) => [
      [busyPath(path, isHidden), !isHidden && whoLink(path)], bar([share(writes), 'writes'], [share(reads), 'reads']),
      number(writes), number(reads),
    ])));
}
